package hosts

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"strconv"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/rpc"
)

// hearing is what a machine has said of itself.
type hearing struct {
	at      time.Time
	release string
	leaving bool
	// listed is its last announcement that had a record and volumes, and listedAt is when that came.
	listed   announcement
	listedAt time.Time
}

// hear notes that a machine is alive, and squares what it has with the record.
func (d *Driver) hear(ctx context.Context, a announcement) error {
	id := fleet.MachineID(rpc.Caller(ctx).Name)
	if r := a.Record; r != nil && (r.ID != id || r.Removed || r.Check() != nil || !slices.Contains(rpc.CallerHosts(ctx), r.certifiedHost())) {
		return fleet.Refuse(fleet.Denied, "the certificate of %s is not for the machine that it describes", id)
	}
	d.noteCertified(id, rpc.CallerCertificate(ctx).NotAfter)
	d.seen.Lock()
	heard := d.heard[id]
	heard.at, heard.release, heard.leaving = time.Now(), a.Release, a.Leaving
	if a.Record != nil {
		heard.listed, heard.listedAt = a, heard.at
	}
	d.heard[id] = heard
	d.seen.Unlock()
	if a.Record == nil {
		return nil
	}
	if d.machine(id).version == 0 { // the ledger has lost it, or this copy is behind
		if err := d.put(ctx, machineRow+string(id), 0, a.Record.after(machineRecord{})); err != nil && fleet.ReasonOf(err) != fleet.Mismatch {
			return err
		}
	}
	for volume, port := range a.Volumes {
		var err error
		switch v := d.volume(volume); {
		case !validVolume(volume):
			err = fleet.Refuse(fleet.Invalid, "%.80q is not a volume's ID", volume)
		case v.version == 0: // its maker died, or the ledger has lost it
			err = d.put(ctx, volumeRow+string(volume), 0, volumeRecord{Machine: id, Port: port, Stage: inUse})
		case v.value == (volumeRecord{Machine: id, Port: leftOut, Stage: deleted}): // its machine was on an old disk
			err = d.put(ctx, volumeRow+string(volume), v.version, volumeRecord{Machine: id, Port: port, Stage: inUse})
		case v.value.Machine != id, v.value.Stage == deleted: // a late or second Create
			_, err = dropVolume.Call(ctx, d.disks, a.Record.Disks(), drop{Volume: volume, IfBlank: true})
		case v.value.Stage == inUse && v.value.Port != port: // it was placed again, and its port had been taken
			v.value.Port = port
			err = d.put(ctx, volumeRow+string(volume), v.version, v.value)
		}
		if err != nil && fleet.ReasonOf(err) != fleet.Mismatch {
			return err
		}
	}
	return nil
}

// Census implements orchestrator.Unrecorded. It adds what the machines say to this operator's copy
// of the record, which may be old or empty.
func (d *Driver) Census(ctx context.Context) (c orchestrator.Census, _ error) {
	// Every machine that runs lists its volumes within this time.
	const round = listEvery + silentAfter
	select {
	case <-time.After(time.Until(d.started.Add(round))):
	case <-ctx.Done():
		return c, ctx.Err()
	}
	c.Machines, _ = d.Machines(ctx) // neither can fail
	c.Volumes, _ = d.Volumes(ctx)
	c.Known, c.RowOf, c.Absent = map[fleet.MachineID]bool{}, rowOf, map[fleet.VolumeID]bool{}
	d.mu.RLock()
	for id := range d.machines {
		c.Known[id] = true
	}
	d.mu.RUnlock()
	d.seen.Lock()
	defer d.seen.Unlock()
	for _, m := range c.Machines {
		if time.Since(d.heard[m.ID].listedAt) > round {
			c.Unlisted++
		}
	}
	for _, v := range c.Volumes {
		heard := d.heard[v.Machine]
		if _, listed := heard.listed.Volumes[v.ID]; !listed && time.Since(heard.listedAt) <= round {
			c.Absent[v.ID] = true
		}
	}
	for id, heard := range d.heard {
		m := heard.listed.Record
		if m == nil || d.machine(id).value.Removed {
			continue
		}
		c.Known[id] = true
		if d.machine(id).version == 0 {
			c.Machines = append(c.Machines, m.listing(true))
		}
		for volume, port := range heard.listed.Volumes {
			if d.volume(volume).version == 0 {
				c.Volumes = append(c.Volumes, scheduling.Volume{ID: volume, Status: scheduling.Available, Zone: m.Zone, Machine: id, Address: m.address(port)})
			}
		}
	}
	return c, nil
}

// leftOut is the port of a volume that counts as deleted only since its machine left it out. It is listed again if it returns.
const leftOut = -1

func rowOf(v scheduling.Volume) orchestrator.Row {
	_, number, _ := net.SplitHostPort(v.Address.Client) // Machine.address made it
	port, _ := strconv.Atoi(number)
	record := volumeRecord{Machine: v.Machine, Port: port, Stage: inUse}
	if v.Status == scheduling.Gone {
		record.Stage, record.Port = deleted, leftOut
	}
	value, _ := json.Marshal(record) // it has only strings and numbers
	return orchestrator.Row{Key: volumeRow + string(v.ID), Value: value}
}
