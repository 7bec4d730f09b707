package hosts

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	announceEvery = 500 * time.Millisecond
	// A machine's volumes are out of reach after silentAfter, and it is not ready after unreadyAfter.
	silentAfter, unreadyAfter = 2 * time.Second, 50 * time.Second
	// A machine that said it was leaving has this long to return before its members are replaced.
	leaveOfAbsence       = 3 * time.Minute
	syncEvery, saveEvery = 250 * time.Millisecond, 2 * time.Second
	restoreEvery         = 15 * time.Second
	certifiedEvery       = time.Second
	callTimeout          = 10 * time.Second
	// portsEvery is how long gateways have to put back the ports that a ledger has lost.
	portsEvery = 20 * time.Second
)

// Config is what a Driver needs of its operator.
type Config struct {
	// State is the operator's own directory.
	State       string
	Credentials *pki.Credentials
	Authority   *pki.Authority
	// Operators and BackupURL are told to newcomers.
	Operators []string
	BackupURL string
	// Endpoint is each cluster's address for clients, in which {cluster} and {port} are filled in.
	Endpoint string
}

// Driver is an orchestrator.Scheduler of plain machines.
type Driver struct {
	Config
	*registry
	disks   *http.Client
	started time.Time
	// portless belongs to givePorts.
	portless map[fleet.ClusterName]bool

	seen sync.Mutex
	// heard is each machine's last announcement.
	heard map[fleet.MachineID]hearing
	// certified is when the newest certificate that each was seen with ends.
	certified map[fleet.MachineID]time.Time
	// shown has the volumes as they were last returned. Their versions are this driver's own, since a
	// status is this operator's view. They begin at the time, so that they rise across restarts.
	shown   map[fleet.VolumeID]shown
	version uint64
	routes  *routeCache
	feed    orchestrator.Feed
	// watched is what the volumes were last all shown for.
	watched basis
}

// basis is all that the volumes depend on: the count of the record's changes, and the machines out of reach.
type basis struct {
	changes int64
	away    []fleet.MachineID
}

type shown struct {
	scheduling.Volume
	record versioned[volumeRecord]
}

// NewDriver returns a driver that can list what it knew when it last ran. The rest needs Run.
func NewDriver(c Config) (*Driver, error) {
	c.Endpoint = cmp.Or(c.Endpoint, DefaultEndpoint)
	r, err := openRegistry(filepath.Join(c.State, "hosts.json"))
	return &Driver{
		Config: c, registry: r, disks: rpc.NewClient(c.Credentials, pki.Agent), started: time.Now(), routes: newRouteCache(),
		heard: map[fleet.MachineID]hearing{}, shown: map[fleet.VolumeID]shown{}, version: uint64(time.Now().UnixMicro()),
		certified: map[fleet.MachineID]time.Time{},
	}, err
}

// Mount serves the driver's calls on the operator's port.
func (d *Driver) Mount(mux *http.ServeMux) {
	IssueToken.Handle(mux, d.issueToken)
	Enrol.Handle(mux, d.enrol)
	ListMachines.Handle(mux, d.listMachines)
	RemoveMachine.Handle(mux, d.removeMachine)
	ListExpired.Handle(mux, func(context.Context, rpc.None) ([]fleet.MachineID, error) { return d.Expired(), nil })
	GetRoutes.Handle(mux, d.awaitRoutes)
	getRouteChanges.Handle(mux, d.awaitRouteChanges)
	putBackPorts.Handle(mux, d.putBackPorts)
	announce.Handle(mux, d.answerAnnouncement)
	d.mountMoves(mux)
}

// Run follows the ledger until ctx ends.
func (d *Driver) Run(ctx context.Context, table orchestrator.Table) {
	d.mu.Lock()
	d.table = table
	d.mu.Unlock()
	var loops sync.WaitGroup
	for period, step := range map[time.Duration]func(context.Context) error{
		syncEvery: d.sync, restoreEvery: d.restore, portsEvery: d.givePorts, saveEvery: func(context.Context) error { return d.save() },
		announceEvery: d.shareLeaves, certifiedEvery: d.shareCertified,
	} {
		loops.Go(func() { repeat(ctx, period, "the record of machines and volumes is not up to date", step) })
	}
	peers := rpc.NewClient(d.Credentials, pki.Operator)
	defer peers.CloseIdleConnections()
	FollowMoves(ctx, peers, d.Credentials, d.Operators, nil)
	loops.Wait()
	if err := d.save(); err != nil {
		slog.Warn("the record of machines and volumes was not saved", "error", err)
	}
}

// repeat logs the first failure of a row of them.
func repeat(ctx context.Context, period time.Duration, complaint string, step func(context.Context) error) {
	for tick, failing := time.Tick(period), false; ctx.Err() == nil; {
		call, cancel := context.WithTimeout(ctx, callTimeout)
		err := step(call)
		cancel()
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn(complaint, "error", err)
		}
		failing = err != nil
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
}

// quiet is how long a machine has not been heard for. It needs d.seen.
func (d *Driver) quiet(id fleet.MachineID) time.Duration {
	return time.Since(cmp.Or(d.heard[id].at, d.started))
}

// outOfReach needs d.seen.
func (d *Driver) outOfReach(id fleet.MachineID) bool {
	quiet := d.quiet(id)
	return quiet > leaveOfAbsence || quiet > silentAfter && !d.heard[id].leaving
}

// show returns a volume as it now is. A silent machine's are out of reach, and never gone: only a
// deletion, or a person's removal of the machine, ends one.
func (d *Driver) show(id fleet.VolumeID) shown {
	d.seen.Lock()
	defer d.seen.Unlock()
	now := shown{scheduling.Volume{ID: id, Status: scheduling.Gone}, d.volume(id)}
	record := now.record.value
	if m := d.machine(record.Machine).value; record.Stage != 0 && record.Stage != deleted && !m.Removed {
		now.Status, now.Zone, now.Machine, now.Local = scheduling.Available, m.Zone, record.Machine, true
		if record.Stage == inUse && m.Host != "" {
			now.Address = m.address(record.Port)
		}
		if d.outOfReach(record.Machine) {
			now.Status = scheduling.Unreachable
		}
	}
	before := d.shown[id]
	now.Version = before.Version
	if now != before {
		d.version++
		now.Version = d.version
		d.shown[id] = now
		d.feed.Note(orchestrator.Change{Volume: now.Volume, Unlisted: record.Stage == 0 || record.Stage == deleted})
	}
	return now
}

// Do implements orchestrator.Scheduler. Create also attaches and places, Start only makes up for a lost placement, and Detach does nothing.
func (d *Driver) Do(ctx context.Context, call scheduling.Call, begun func()) (scheduling.Volume, error) {
	if !validVolume(call.Volume) {
		return scheduling.Volume{}, fleet.Refuse(fleet.Invalid, "%.80q is not a volume's ID", call.Volume)
	}
	if begun != nil {
		begun()
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := d.sync(ctx); err != nil {
		return scheduling.Volume{}, err
	}
	var err error
	switch now := d.show(call.Volume); {
	case !call.Expects(now.Volume):
	case call.Verb == scheduling.Create && now.record.version == 0: // a name is never used twice
		err = d.create(ctx, call)
	case call.Verb == scheduling.Start && now.Status == scheduling.Available && now.record.value.Stage == inUse:
		_, err = placeVolume.Call(ctx, d.disks, d.machine(now.Machine).value.Disks(), placing{call.Volume, now.record.value.Port})
	case call.Verb == scheduling.Delete && now.Status == scheduling.Available:
		err = d.delete(ctx, call.Volume, call.Owner, now.record)
	}
	if fleet.ReasonOf(err) == fleet.Mismatch {
		err = nil // another operator was first, which the volume shows
	}
	return d.show(call.Volume).Volume, err
}

// create records the volume last. Of two operators that race, one leaves a blank directory, which hear removes.
func (d *Driver) create(ctx context.Context, call scheduling.Call) error {
	id, on := call.Volume, call.Machine
	m := d.machine(on)
	if m.version == 0 || m.value.Removed {
		return fleet.Refuse(fleet.Invalid, "there is no machine %.80q", on)
	}
	stable, err := d.Endpoint(ctx, id.Cluster())
	if err != nil {
		return err
	}
	port, err := makeVolume.Call(ctx, d.disks, m.value.Disks(), call)
	if err != nil {
		return fmt.Errorf("make %s on %s: %w", id, on, err)
	}
	if _, err := tellStable.Call(ctx, d.disks, m.value.Disks(), stableAddresses{id.Cluster(): stable}); err != nil {
		slog.Warn("a new volume's member may start without its stable address", "volume", id, "error", err)
	}
	return d.put(ctx, volumeRow+string(id), 0, volumeRecord{Machine: on, Port: port, Stage: inUse})
}

// delete records its intent first, so that a late call fails before it destroys anything.
func (d *Driver) delete(ctx context.Context, id fleet.VolumeID, owner fleet.ClusterUID, v versioned[volumeRecord]) error {
	if v.value.Stage == inUse {
		v.value.Stage = deleting
		if err := d.put(ctx, volumeRow+string(id), v.version, v.value); err != nil {
			return err
		}
		v = d.volume(id)
	}
	disks := d.machine(v.value.Machine).value.Disks()
	_, err := dropOwned.Call(ctx, d.disks, disks, drop{Volume: id, Owner: owner})
	if err != nil {
		return fmt.Errorf("delete %s on %s: %w", id, v.value.Machine, err)
	}
	v.value.Stage = deleted
	return d.put(ctx, volumeRow+string(id), v.version, v.value)
}

// VoidCalls implements orchestrator.Scheduler. A call here needs the ledger, and is over within callTimeout, so
// none outlasts the wait before a rebuild.
func (d *Driver) VoidCalls(context.Context) error { return nil }

// Volume implements orchestrator.Scheduler.
func (d *Driver) Volume(ctx context.Context, id fleet.VolumeID) (scheduling.Volume, error) {
	if err := d.sync(ctx); err != nil {
		return scheduling.Volume{}, err
	}
	return d.show(id).Volume, nil
}

// Volumes implements orchestrator.Scheduler, from memory.
func (d *Driver) Volumes(context.Context) (all []scheduling.Volume, _ error) {
	d.mu.RLock()
	ids := make([]fleet.VolumeID, 0, len(d.volumes))
	for id, v := range d.volumes {
		if v.value.Stage != deleted {
			ids = append(ids, id)
		}
	}
	d.mu.RUnlock()
	for _, id := range ids {
		all = append(all, d.show(id).Volume)
	}
	return all, nil
}

// CatchUp implements orchestrator.Lagging.
func (d *Driver) CatchUp(ctx context.Context) error { return d.sync(ctx) }

// Machines implements orchestrator.Scheduler, from memory.
func (d *Driver) Machines(context.Context) (all []scheduling.Machine, _ error) {
	d.seen.Lock()
	defer d.seen.Unlock()
	d.mu.RLock()
	defer d.mu.RUnlock()
	// An address passes to another machine when a host gets a new disk, or a pod's is used again.
	lastHeard := map[string]time.Time{}
	for id, record := range d.machines {
		if at := record.value.Agent(); d.heard[id].at.After(lastHeard[at]) {
			lastHeard[at] = d.heard[id].at
		}
	}
	for id, record := range d.machines {
		if m := record.value; !m.Removed {
			listed := m.listing(d.quiet(id) < unreadyAfter)
			if lastHeard[listed.Agent].After(d.heard[id].at) {
				listed.Agent = "" // whoever answers there can't speak for it
			}
			listed.Leaving = d.heard[id].leaving
			all = append(all, listed)
		}
	}
	slices.SortFunc(all, func(a, b scheduling.Machine) int { return cmp.Compare(a.ID, b.ID) })
	return all, nil
}
