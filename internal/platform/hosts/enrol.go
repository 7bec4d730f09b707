package hosts

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func (d *Driver) issueToken(ctx context.Context, req TokenRequest) (Token, error) {
	slog.Info("a token was issued", "by", rpc.Caller(ctx), "life", req.Life)
	return tokenParts{Operators: d.Operators, Moves: rpc.MovesOf(d.Credentials.Dir)}.sign(d.Authority, rpc.Caller(ctx).Name, req.Life)
}

func (d *Driver) enrol(ctx context.Context, e Enrolment) (out Enrolled, err error) {
	slog.Info("asked to enrol", "token", rpc.Caller(ctx), "machine", e.Machine, "gateway", e.Gateway, "confirmedStopped", e.ConfirmedStopped)
	if e.Machine == nil {
		if err := CheckName("the name", e.Gateway); err != nil {
			return out, err
		}
		id := pki.Identity{Role: pki.Platform, Name: e.Gateway}
		if d.Credentials.Revoked().Has(id.String()) {
			return out, fleet.Refuse(fleet.Duplicate, "%s was revoked, and a name is not used twice: give another --name", id)
		}
		out.Signed, err = d.Authority.Sign(e.PublicKey, id)
		return out, err
	}
	if err := e.Machine.Check(); err != nil {
		return out, err
	}
	if err := d.sync(ctx); err != nil {
		return out, err
	}
	next, was := recordOf(*e.Machine, e.PublicKey), d.machine(e.Machine.ID)
	switch forgotten, err := d.forgotten(ctx, next.ID); {
	case err != nil:
		return out, err
	case forgotten && !e.Again:
		return out, anotherDisk(next.ID)
	case forgotten && !e.ConfirmedStopped:
		return out, fleet.Refuse(fleet.Unsealed, "the ledger has lost the address of %s, and this disk may be a copy. Once you know that its members run on no other host, add --confirm-stopped", next.ID)
	}
	if err := d.mayEnrol(next, was, e.ConfirmedStopped); err != nil {
		return out, err
	}
	if err := d.mayEnterPool(ctx, next.Machine, was.value.Pool); err != nil {
		return out, err
	}
	if out.Signed, err = d.Authority.Sign(e.PublicKey, pki.Identity{Role: pki.Agent, Name: string(next.ID)}, next.Host); err != nil {
		return out, err
	}
	d.NoteSigned(out.Signed)
	if next.Machine != was.value.Machine {
		err = d.put(ctx, machineRow+string(next.ID), was.version, next.after(was.value))
	}
	out.BackupURL = d.BackupURL
	return out, err
}

// forgotten reports whether a machine has no row, and yet has volumes or mirrors on record. A rebuild with no
// operator's disk leaves those that were silent so.
func (d *Driver) forgotten(ctx context.Context, id fleet.MachineID) (bool, error) {
	if d.machine(id).version != 0 {
		return false, nil
	}
	volumes, _ := d.Volumes(ctx) // it can't fail
	mirrored, err := d.mirrored(ctx)
	return len(mirrored[id]) > 0 || slices.ContainsFunc(volumes, func(v scheduling.Volume) bool { return v.Machine == id }), err
}

// mayEnterPool lets only an empty machine change its pool. A drain has then shown that its clusters can do without it.
func (d *Driver) mayEnterPool(ctx context.Context, m Machine, was fleet.Pool) error {
	if m.Pool == was {
		return nil
	}
	table, err := d.ledger()
	if err != nil {
		return err
	}
	mirrored, err := table.Mirrored(ctx)
	volumes, _ := d.Volumes(ctx) // it can't fail
	switch holds := len(mirrored[m.ID]) > 0 || slices.ContainsFunc(volumes, func(v scheduling.Volume) bool { return v.Machine == m.ID }); {
	case err != nil:
		return err
	case table.FleetVersion() < fleet.Version02:
		return fleet.Refuse(fleet.Mismatch, "release 0.1 knows no pools: run `requorum upgrade finish` first")
	case holds && d.machine(m.ID).version != 0:
		return fleet.Refuse(fleet.Mismatch, "%s is in %s, and has volumes or mirrors: run `requorum drain %[1]s`, and wait until it has none", m.ID, was.Phrase())
	}
	return nil
}

func anotherDisk(id fleet.MachineID) error {
	return fleet.Refuse(fleet.Duplicate, "the fleet has a machine named %s, with another disk: give another --name", id)
}

// mayEnrol keeps a machine's name tied to one disk, which is where its key is. An empty disk under an
// old name would have forgotten that machine's seals and mirrors. A copy of the disk has the key too, and
// its seals would not stop the original's members, so a new address takes a person's word.
func (d *Driver) mayEnrol(next machineRecord, was versioned[machineRecord], confirmedStopped bool) error {
	switch old := was.value; {
	case was.version == 0:
	case old.Removed:
		return fleet.Refuse(WasRemoved, "%s was removed from the fleet, and a name is not used twice: empty its directory, and give another --name", next.ID)
	case !bytes.Equal(old.Key, next.Key):
		return anotherDisk(next.ID)
	case old.Zone != next.Zone || old.Port != next.Port || old.Capacity > next.Capacity:
		return fleet.Refuse(fleet.Invalid, "%s is in zone %s, with port %d and a capacity of %d. The first two can't change, and the last can only rise", next.ID, old.Zone, old.Port, old.Capacity)
	case old.Host != next.Host && !confirmedStopped:
		return fleet.Refuse(fleet.Unsealed, "%s was at %s, and its members may still run there: if this disk is a copy, two copies of a cluster could take writes. Once that host is off, and not just cut off or paused, or has stopped them, add --confirm-stopped", next.ID, old.Host)
	}
	d.seen.Lock()
	defer d.seen.Unlock()
	d.mu.RLock()
	defer d.mu.RUnlock()
	for id, other := range d.machines {
		switch m := other.value; {
		case id == next.ID || m.Removed:
		case m.Rack == next.Rack && m.Zone != next.Zone:
			return fleet.Refuse(fleet.Invalid, "rack %s is in zone %s: give each zone's racks names of their own", m.Rack, m.Zone)
		case m.Host == next.Host && m.Port <= next.lastPort() && next.Port <= m.lastPort() && d.quiet(id) < silentAfter:
			return fleet.Refuse(fleet.Duplicate, "%s uses the ports from %d to %d of %s", id, m.Port, m.lastPort(), m.Host)
		}
	}
	return nil
}

func (d *Driver) listMachines(ctx context.Context, _ rpc.None) ([]MachineState, error) {
	if err := d.sync(ctx); err != nil {
		return nil, err
	}
	mirrored, err := d.mirrored(ctx)
	if err != nil {
		return nil, err
	}
	machines, _ := d.Machines(ctx) // neither can fail
	volumes, _ := d.Volumes(ctx)
	count, all := map[fleet.MachineID]int{}, []MachineState{}
	for _, v := range volumes {
		count[v.Machine]++
	}
	expired := d.Expired()
	d.seen.Lock()
	defer d.seen.Unlock()
	for _, m := range machines {
		heard := d.heard[m.ID]
		_, ranOut := slices.BinarySearch(expired, m.ID)
		all = append(all, MachineState{d.machine(m.ID).value.Machine, count[m.ID], len(mirrored[m.ID]), time.Since(heard.at) > silentAfter, heard.release, ranOut})
	}
	return all, nil
}

func (d *Driver) mirrored(ctx context.Context) (map[fleet.MachineID][]fleet.ClusterName, error) {
	table, err := d.ledger()
	if err != nil {
		return nil, err
	}
	return table.Mirrored(ctx)
}

// answers is false for a machine that has shut down, though its volumes are not yet out of reach.
func (d *Driver) answers(id fleet.MachineID) bool {
	d.seen.Lock()
	defer d.seen.Unlock()
	return d.quiet(id) <= silentAfter
}

// keepsNoMirror refuses the removal of a keeper. A mirror may be the only copy of its cluster's last writes.
func (d *Driver) keepsNoMirror(ctx context.Context, req Removal) error {
	mirrored, err := d.mirrored(ctx)
	clusters := mirrored[req.Machine]
	switch {
	case err != nil || len(clusters) == 0:
		return err
	case d.answers(req.Machine):
		return fleet.Refuse(fleet.Busy, "%s answers, and keeps mirrors, such as one of %s: run `requorum drain %s`, and wait until it has none", req.Machine, clusters[0], req.Machine)
	case !req.Destroyed:
		return fleet.Refuse(fleet.OutOfReach, "%s is silent, and its mirrors, such as one of %s, may hold writes that no others do. If its disk will never run again, add --destroyed", req.Machine, clusters[0])
	}
	return nil
}

// canBeSpared refuses the removal of a machine that the ledger would wait for. A removed one can never answer again.
func (d *Driver) canBeSpared(ctx context.Context, req Removal) error {
	table, err := d.ledger()
	if err != nil || req.Destroyed {
		return err
	}
	duty, err := table.Needs(ctx, req.Machine, func(id fleet.MachineID) bool {
		return id != req.Machine && !d.machine(id).value.Removed && d.answers(id)
	})
	if err != nil || duty == "" {
		return err
	}
	return fleet.Refuse(fleet.Busy, "too few other machines answer for %s. Start %s if it is off, run `requorum drain %[2]s`, and try again once others have taken its place. "+
		"If its disk will never run again, add --destroyed", duty, req.Machine)
}

func (d *Driver) removeMachine(ctx context.Context, req Removal) (none rpc.None, _ error) {
	if err := d.sync(ctx); err != nil {
		return none, err
	}
	m := d.machine(req.Machine)
	if forgotten, err := d.forgotten(ctx, req.Machine); err != nil {
		return none, err
	} else if m.version == 0 && !forgotten {
		return none, fleet.Refuse(fleet.NotFound, "this fleet has no machine named %.80q", req.Machine)
	}
	volumes, _ := d.Volumes(ctx) // it can't fail
	for _, v := range volumes {
		switch {
		case v.Machine != req.Machine:
		case d.answers(req.Machine):
			return none, fleet.Refuse(fleet.Busy, "%s answers, and has volumes: run `requorum drain %s`, and wait until it has none", req.Machine, req.Machine)
		case !req.Destroyed:
			return none, fleet.Refuse(fleet.OutOfReach, "%s is silent, and its volumes may hold writes that no others do. If its disk will never run again, add --destroyed", req.Machine)
		}
	}
	if m.value.Removed {
		return none, nil
	}
	if err := d.keepsNoMirror(ctx, req); err != nil {
		return none, err
	}
	if err := d.canBeSpared(ctx, req); err != nil {
		return none, err
	}
	slog.Warn("a machine is removed", "machine", req.Machine, "by", rpc.Caller(ctx), "destroyed", req.Destroyed)
	m.value.ID, m.value.Removed = req.Machine, true
	table, err := d.ledger()
	if err == nil {
		err = d.put(ctx, machineRow+string(req.Machine), m.version, m.value)
	}
	if err == nil {
		table.ListChange(ctx, "", "removed the machine "+string(req.Machine)+map[bool]string{true: ", as destroyed"}[req.Destroyed])
	}
	return none, err
}

// Removed lists the agents of the machines that were removed.
func (d *Driver) Removed() (all pki.Revoked) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for id, m := range d.machines {
		if m.value.Removed {
			all = append(all, pki.Identity{Role: pki.Agent, Name: string(id)}.String())
		}
	}
	return all
}

// Guard turns a removed machine away from all of an operator's calls. It gets no lease or certificate again.
func (d *Driver) Guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if caller, _ := pki.IdentityOf(r.TLS.PeerCertificates[0]); caller.Role == pki.Agent && d.machine(fleet.MachineID(caller.Name)).value.Removed {
			http.Error(w, caller.Name+" was removed from the fleet", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
