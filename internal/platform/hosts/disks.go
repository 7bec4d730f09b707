package hosts

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/durable"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// listEvery is how often an announcement has the machine's volumes.
const listEvery = 5 * time.Second

var volumeName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]*$`)

func validVolume(id fleet.VolumeID) bool {
	const maxBytes = 200
	return volumeName.MatchString(string(id)) && len(id) <= maxBytes && id.Cluster() != ""
}

// Disks makes and deletes the volumes of one machine, as directories where its agent looks for them.
type Disks struct {
	// Lost is given to FollowMoves.
	Lost func(context.Context)
	// CheckOwner returns an error unless an order to destroy one cluster's data covers a directory.
	CheckOwner func(dir string, order message.VolumeRef) error

	machine Machine
	dir     orchestrator.MachineDir

	// working orders the changes on the disk. mu guards the maps, and is never held during I/O.
	working, mu sync.Mutex
	ports       map[fleet.VolumeID]int
	// stable has the stable address that each placement names.
	stable map[fleet.VolumeID]string
	// next is the slot to try first.
	next    int
	leaving atomic.Bool
}

// OpenDisks reads the placements, and points them at the machine's present address.
func OpenDisks(m Machine, dir orchestrator.MachineDir) (*Disks, error) {
	d := &Disks{machine: m, dir: dir, ports: map[fleet.VolumeID]int{}, stable: map[fleet.VolumeID]string{}}
	if err := errors.Join(os.RemoveAll(d.trash()), os.MkdirAll(d.trash(), 0o700), os.MkdirAll(dir.Volumes(), 0o700), os.MkdirAll(d.placements(), 0o700)); err != nil {
		return nil, err
	}
	if err := d.checkMounted(); err != nil {
		return nil, err
	}
	if err := d.putBackUnchecked(); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(d.placements())
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name, isPlacement := strings.CutSuffix(entry.Name(), ".json")
		id := fleet.VolumeID(name)
		if !isPlacement || !validVolume(id) {
			continue
		}
		var placed orchestrator.Placement
		text, err := os.ReadFile(dir.Placement(id))
		if err != nil {
			return nil, err
		}
		_ = json.Unmarshal(text, &placed) // one that is damaged has no port
		_, number, _ := net.SplitHostPort(placed.Client)
		port, err := strconv.Atoi(number)
		if err != nil {
			continue // its agent reports it, and the member is replaced
		}
		d.ports[id], d.stable[id] = port, placed.Stable
		if placed.Address != m.address(port) {
			if err := d.place(id, port, placed.Stable); err != nil {
				return nil, err
			}
		}
	}
	return d, durable.Sync(string(dir))
}

// checkMounted refuses placements that lack the mark which an earlier start left in them. The machine
// would say that it has no volume, and a rebuild of the ledger takes that to mean destroyed.
func (d *Disks) checkMounted() error {
	mark, marked := filepath.Join(d.placements(), "mounted.txt"), filepath.Join(string(d.dir), "placements-marked.txt")
	switch _, err := os.Stat(marked); {
	case errors.Is(err, fs.ErrNotExist):
		if err := durable.WriteFile(mark, nil, 0o600); err != nil {
			return err
		}
		return durable.WriteFile(marked, nil, 0o600)
	case err != nil:
		return err
	}
	_, err := os.Stat(mark)
	if errors.Is(err, fs.ErrNotExist) {
		return fleet.Refuse(fleet.OutOfReach, "%s is missing, so the list of this machine's volumes may be on a disk that is not mounted. If that list is lost for good, make an empty file of that name", mark)
	}
	return err
}

func (d *Disks) placements() string { return filepath.Dir(d.dir.Placement("any")) }
func (d *Disks) trash() string      { return filepath.Join(string(d.dir), "trash") }

// place writes a volume's placement, and lists the volume from then on. It needs d.working.
func (d *Disks) place(id fleet.VolumeID, port int, stable string) error {
	text, err := json.Marshal(orchestrator.Placement{Address: d.machine.address(port), Stable: stable})
	if err != nil {
		return err
	}
	if err := durable.WriteFile(d.dir.Placement(id), text, 0o600); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ports[id], d.stable[id] = port, stable
	return nil
}

// learn corrects the placements that name no stable address, or another. A member takes it up at its next start.
func (d *Disks) learn(known stableAddresses) error {
	if len(d.misaddressed(known)) == 0 {
		return nil // without waiting for a disk that may hang
	}
	d.working.Lock()
	defer d.working.Unlock()
	for _, id := range d.misaddressed(known) {
		if err := d.place(id, d.ports[id], known[id.Cluster()]); err != nil {
			return err
		}
	}
	return nil
}

func (d *Disks) stableOf(_ context.Context, cluster fleet.ClusterName) (string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, named := range d.stable {
		if named != "" && id.Cluster() == cluster {
			return named, nil
		}
	}
	return "", nil
}

func (d *Disks) misaddressed(known stableAddresses) (ids []fleet.VolumeID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, named := range d.stable {
		if stable, told := known[id.Cluster()]; told && stable != named {
			ids = append(ids, id)
		}
	}
	return ids
}

// Serve answers the operators, and tells each that the machine is alive, until ctx ends.
func (d *Disks) Serve(ctx context.Context, l net.Listener, creds *pki.Credentials, operators []string) error {
	ctx, stop := context.WithCancel(ctx)
	var announcers sync.WaitGroup
	defer announcers.Wait()
	defer stop()
	public, err := creds.Dir.PublicKey()
	if err != nil {
		return err
	}
	record := recordOf(d.machine, public)
	client := rpc.NewClient(creds, pki.Operator)
	defer client.CloseIdleConnections()
	announcers.Go(func() { FollowMoves(ctx, client, creds, operators, d.Lost) })
	for _, operator := range operators {
		// The list has its own turn, since the operator may need the ledger to answer that.
		for period, list := range map[time.Duration]bool{announceEvery: false, listEvery: true} {
			announcers.Go(func() {
				repeat(ctx, period, "an operator does not hear this machine", func(ctx context.Context) error {
					ctx, cancel := context.WithTimeout(ctx, max(period, silentAfter))
					defer cancel()
					known, err := announce.Call(ctx, client, operator, d.announcement(record, list))
					if err != nil {
						return err
					}
					return d.learn(known)
				})
			})
		}
	}
	mux := http.NewServeMux()
	makeVolume.Handle(mux, d.make)
	dropVolume.Handle(mux, d.drop)
	dropOwned.Handle(mux, d.drop)
	placeVolume.Handle(mux, d.placeAgain)
	askStable.Handle(mux, d.stableOf)
	tellStable.Handle(mux, func(_ context.Context, known stableAddresses) (rpc.None, error) { return rpc.None{}, d.learn(known) })
	return rpc.Serve(ctx, l, creds, mux)
}

// Leave tells the operators that the machine is about to stop, and should be back soon.
func (d *Disks) Leave(creds *pki.Credentials, operators []string) {
	d.leaving.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), announceEvery)
	defer cancel()
	var calls sync.WaitGroup
	client := rpc.NewClient(creds, pki.Operator)
	for _, operator := range operators {
		// An operator that misses it only replaces the members sooner.
		calls.Go(func() { _, _ = announce.Call(ctx, client, operator, d.announcement(machineRecord{}, false)) })
	}
	calls.Wait()
}

func (d *Disks) announcement(record machineRecord, list bool) announcement {
	a := announcement{Release: api.Release(), Leaving: d.leaving.Load()}
	if list {
		d.mu.Lock()
		defer d.mu.Unlock()
		a.Record, a.Volumes = &record, maps.Clone(d.ports)
	}
	return a
}

// make is where the operators' calls for one machine are put in order, so it is what keeps volumes apart.
func (d *Disks) make(_ context.Context, call scheduling.Call) (int, error) {
	id := call.Volume
	if !validVolume(id) {
		return 0, fleet.Refuse(fleet.Invalid, "%.80q is not a volume's ID", id)
	}
	d.working.Lock()
	defer d.working.Unlock()
	if port := d.ports[id]; port != 0 {
		return port, nil
	}
	for _, other := range call.Apart {
		if d.ports[other] != 0 {
			return 0, fmt.Errorf("%s has %s, of the same cluster", d.machine.ID, other)
		}
	}
	port, err := d.freePort()
	if err != nil {
		return 0, err
	}
	if err := os.Mkdir(d.dir.Volume(id), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return 0, err
	}
	if err := durable.Sync(d.dir.Volumes()); err != nil {
		return 0, err
	}
	return port, d.place(id, port, "")
}

// placeAgain makes no directory, so a late call can't bring back a volume that was dropped.
func (d *Disks) placeAgain(_ context.Context, req placing) (none rpc.None, err error) {
	id := req.Volume
	if !validVolume(id) {
		return none, fleet.Refuse(fleet.Invalid, "%.80q is not a volume's ID", id)
	}
	d.working.Lock()
	defer d.working.Unlock()
	if _, err := os.Stat(d.dir.Placement(id)); !errors.Is(err, fs.ErrNotExist) {
		return none, err
	}
	if _, err := os.Stat(d.dir.Volume(id)); errors.Is(err, fs.ErrNotExist) {
		return none, nil
	} else if err != nil {
		return none, err
	}
	port := d.ports[id]
	if port == 0 && !slices.Contains(slices.Collect(maps.Values(d.ports)), req.Port) {
		port = req.Port
	}
	if port == 0 { // a newer volume has taken it
		if port, err = d.freePort(); err != nil {
			return none, err
		}
	}
	return none, d.place(id, port, d.stable[id])
}

func (d *Disks) freePort() (int, error) {
	used := slices.Collect(maps.Values(d.ports))
	for slots, try := slotsPerVolume*d.machine.Capacity, 0; try < slots && len(used) < d.machine.Capacity; try++ {
		port := d.machine.Port + firstMemberPort + portsPerMember*(d.next%slots)
		d.next++
		if !slices.Contains(used, port) {
			return port, nil
		}
	}
	return 0, fmt.Errorf("%s has its %d volumes already", d.machine.ID, d.machine.Capacity)
}
