package operator

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/platform/orchestrator"
)

const (
	// gatherChanges lets a storm of them arrive in batches. listTimeout bounds a batch, or a whole listing.
	gatherChanges, listTimeout = 200 * time.Millisecond, time.Minute
	// squareEvery is the pause between two comparisons with the records. In a large fleet it is squareRest times as long as the last took.
	squareEvery, squareRest = time.Second, 100
	// listTrusted is how long a listing shows that the scheduler is in reach.
	listTrusted = 30 * time.Second
	// listSettled is well over the time of a listing, and what a scheduler that is back needs to finish its moves.
	listSettled = 4 * time.Second
	// firstListing is how long a new operator's leases wait for the scheduler, which may be down.
	firstListing = 5 * time.Second
	// listLag is well over the age of the scheduler's reads, which may lack a volume just made.
	listLag = 10 * time.Second
	// A volume on record is asked for by name once the listings have lacked it for askAfter. Those
	// questions hold up the next listing for askingFor at most.
	askAfter, askingFor = 3 * time.Second, 5 * time.Second
	asksAtOnce          = 16
)

// inventory is the scheduler's word on volumes and machines, from its listings and its replies.
type inventory struct {
	scheduler orchestrator.Scheduler
	changed   func(fleet.ClusterName)
	// shown, if set, is given the listed volumes, again and again, and each change before anything acts on it.
	shown func([]scheduling.Volume)
	// first ends with the first listing, or after firstListing.
	first    context.Context
	endFirst context.CancelFunc
	// listings is only for the goroutine that runs it.
	listings orchestrator.Copy
	// records visits the ledger's.
	records iter.Seq[*ledger.Record]
	rooms   *rooms

	mu       sync.RWMutex
	volumes  map[fleet.VolumeID]scheduling.Volume
	named    map[fleet.VolumeID]time.Time // when the scheduler last did, or was first expected to
	machines []scheduling.Machine
	// agents has the machine at each address. It is replaced, never changed.
	agents    atomic.Pointer[map[string]fleet.MachineID]
	attached  map[fleet.MachineID]int
	arriving  map[fleet.VolumeID]fleet.MachineID
	endpoints map[fleet.ClusterName]string
	listed    time.Time
	// asked is when the last listing that succeeded began. The operator may have been paused before it read the reply.
	asked time.Time
	// broken is when a listing last failed, or came late.
	broken time.Time
	// renewing is set while a listing that began in good time is under way. A large fleet's takes long.
	renewing bool
}

func newInventory(s orchestrator.Scheduler, records iter.Seq[*ledger.Record], changed func(fleet.ClusterName)) *inventory {
	first, endFirst := context.WithTimeout(context.Background(), firstListing)
	return &inventory{
		first: first, endFirst: endFirst, rooms: newRooms(),
		scheduler: s, records: records, changed: changed, volumes: map[fleet.VolumeID]scheduling.Volume{}, attached: map[fleet.MachineID]int{},
		arriving: map[fleet.VolumeID]fleet.MachineID{}, endpoints: map[fleet.ClusterName]string{}, named: map[fleet.VolumeID]time.Time{},
	}
}

// run follows the scheduler. While recoveries are in a hurry, the replies to its own calls must do for a while.
func (in *inventory) run(ctx context.Context, hurrying func() bool) {
	var next time.Time
	every(ctx, gatherChanges, func() {
		err := in.follow(ctx, func() {
			for until := time.Now().Add(listTrusted / 3); hurrying() && time.Now().Before(until) && ctx.Err() == nil; {
				time.Sleep(gatherChanges)
			}
		})
		if began := time.Now(); err == nil && !began.Before(next) {
			err = in.square(ctx)
			next = time.Now().Add(min(max(squareEvery, squareRest*time.Since(began)), listTrusted/3))
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("the scheduler could not be listed", "error", err)
			select {
			case <-time.After(squareEvery):
			case <-ctx.Done():
			}
		}
	})
}

// follow takes the scheduler's next changes, once yield has returned.
func (in *inventory) follow(ctx context.Context, yield func()) error {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	defer in.setRenewing(false)
	asked := time.Now()
	changed, err := in.listings.Update(ctx, in.scheduler, func() {
		in.noteAgents(in.listings.Machines)
		in.setRenewing(true)
	})
	if err != nil || time.Since(asked) > listSettled {
		in.mu.Lock()
		in.broken = time.Now()
		in.mu.Unlock()
	}
	if in.first.Err() != nil {
		yield()
	}
	if in.shown != nil {
		in.shown(changed)
	}
	for _, v := range changed {
		in.learn(v)
	}
	if err != nil {
		return err
	}
	in.endFirst()
	in.mu.Lock()
	same := slices.Equal(in.machines, in.listings.Machines)
	in.machines, in.listed, in.asked = in.listings.Machines, time.Now(), asked
	in.mu.Unlock()
	if !same {
		in.noteAgents(in.listings.Machines)
	}
	return nil
}

// square compares the whole listing with the records, which change too.
func (in *inventory) square(ctx context.Context) error {
	began, volumes := time.Now(), in.listings.Volumes()
	if in.shown != nil {
		in.shown(volumes)
	}
	for _, v := range volumes {
		in.learn(v)
	}
	missing := in.endListing(began)
	ctx, cancel := context.WithTimeout(ctx, askingFor)
	defer cancel()
	var asks errgroup.Group
	var short atomic.Bool
	asks.SetLimit(asksAtOnce)
	for _, id := range missing {
		asks.Go(func() error {
			v, err := in.scheduler.Volume(ctx, id)
			if err == nil {
				in.learn(v)
				short.CompareAndSwap(false, v.Status != scheduling.Gone)
			}
			return err
		})
	}
	err := asks.Wait()
	if short.Load() {
		in.listings.Distrust()
	}
	return err
}

// endListing returns the volumes on record that the listings lack. A listing may be short for many
// reasons, so what was last known of those stands until the scheduler says otherwise.
func (in *inventory) endListing(began time.Time) (missing []fleet.VolumeID) {
	// mayLack is set for a volume that has perhaps yet to be created.
	mayLack := map[fleet.VolumeID]bool{}
	for r := range in.records {
		for _, m := range r.Members {
			mayLack[m.Volume] = m.Fresh
		}
		for _, retired := range r.Retired {
			mayLack[retired.Volume] = false
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for id, fresh := range mayLack {
		v, known := in.volumes[id]
		switch at, expected := in.named[id]; {
		case fresh && !known:
		case !expected:
			in.named[id] = began
		case began.Sub(at) > askAfter && v.Status != scheduling.Gone:
			missing = append(missing, id)
		}
	}
	// A volume that another replica deleted just leaves the listing, and must stop taking up room.
	for id, at := range in.named {
		if _, onRecord := mayLack[id]; !onRecord && began.Sub(at) > listLag {
			in.drop(id)
		}
	}
	return missing
}

func (in *inventory) awaitFirst(ctx context.Context) {
	select {
	case <-in.first.Done():
	case <-ctx.Done():
	}
}

func (in *inventory) noteAgents(machines []scheduling.Machine) {
	agents := make(map[string]fleet.MachineID, len(machines))
	for _, m := range machines {
		agents[m.Agent] = m.ID
	}
	delete(agents, "") // those whose address has passed to another
	in.agents.Store(&agents)
}

// machineAt returns the name of the machine whose agent has that address, or "". It is the scheduler's
// word, so no agent can draw another's commands to its own line.
func (in *inventory) machineAt(addr string) string {
	if agents := in.agents.Load(); agents != nil {
		return string((*agents)[addr])
	}
	return ""
}

func (in *inventory) setRenewing(on bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.renewing = on && time.Since(in.listed) < listTrusted
}

// learn keeps the newer of two records of a volume, whichever arrives first.
func (in *inventory) learn(v scheduling.Volume) {
	in.mu.Lock()
	old := in.volumes[v.ID]
	in.named[v.ID] = time.Now()
	newer := v.Version > old.Version
	if newer {
		in.volumes[v.ID] = v
		in.attached[old.Machine]--
		in.attached[v.Machine]++
	}
	in.mu.Unlock()
	if newer {
		in.changed(v.ID.Cluster())
	}
}

// forget drops a volume that is no longer on any record.
func (in *inventory) forget(v fleet.VolumeID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.drop(v)
}

func (in *inventory) drop(v fleet.VolumeID) {
	if was, known := in.volumes[v]; known {
		in.attached[was.Machine]--
	}
	delete(in.volumes, v)
	delete(in.named, v)
}

// call makes a scheduler call and learns from the reply.
func (in *inventory) call(ctx context.Context, call scheduling.Call, begun func()) (scheduling.Volume, error) {
	if call.Verb == scheduling.Attach {
		in.mu.Lock()
		in.arriving[call.Volume] = call.Machine
		in.mu.Unlock()
		defer func() {
			in.mu.Lock()
			defer in.mu.Unlock()
			delete(in.arriving, call.Volume)
		}()
	}
	v, err := in.scheduler.Do(ctx, call, begun)
	if err == nil {
		in.learn(v)
	}
	if _, doubted := in.age(); !errors.Is(err, context.Canceled) {
		in.rooms.called(call, err, doubted)
	}
	return v, err
}

func (in *inventory) fresh() bool {
	in.mu.RLock()
	defer in.mu.RUnlock()
	return in.renewing || time.Since(in.listed) < listTrusted
}

// age is how old the listings may be, and whether they are in doubt because the scheduler is away, or was just before.
func (in *inventory) age() (_ time.Duration, doubted bool) {
	in.mu.RLock()
	defer in.mu.RUnlock()
	// Before the first, the age is too large to add to.
	return min(time.Since(in.asked), time.Hour), in.asked.Before(in.broken.Add(listSettled))
}

// volume returns the zero value for one that the scheduler has said nothing of.
func (in *inventory) volume(id fleet.VolumeID) scheduling.Volume {
	in.mu.RLock()
	defer in.mu.RUnlock()
	return in.volumes[id]
}

// holds reports whether a volume is on a machine, or on its way there.
func (in *inventory) holds(m fleet.MachineID, v fleet.VolumeID) bool {
	in.mu.RLock()
	defer in.mu.RUnlock()
	return in.volumes[v].Machine == m || in.arriving[v] == m
}

// loads returns every machine, with the number of volumes on it or on their way.
func (in *inventory) loads() []plan.Machine {
	in.mu.RLock()
	defer in.mu.RUnlock()
	coming := map[fleet.MachineID]int{}
	for _, m := range in.arriving {
		coming[m]++
	}
	all := make([]plan.Machine, len(in.machines))
	for i, m := range in.machines {
		all[i] = plan.Machine{Machine: m, Volumes: in.attached[m.ID] + coming[m.ID]}
	}
	in.rooms.describe(all)
	return all
}

// endpoint returns a cluster's stable address, which never changes.
func (in *inventory) endpoint(ctx context.Context, name fleet.ClusterName) (string, error) {
	in.mu.RLock()
	addr, known := in.endpoints[name]
	in.mu.RUnlock()
	if known {
		return addr, nil
	}
	addr, err := in.scheduler.Endpoint(ctx, name)
	if err == nil {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.endpoints[name] = addr
	}
	return addr, err
}
