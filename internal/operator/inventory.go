package operator

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
	"requorum/internal/plan"
)

const (
	// listEvery is the pause between two listings, and listTimeout bounds one.
	listEvery, listTimeout = time.Second, time.Minute
	// listRest is how many times as long as a listing took the next one waits, in a large fleet.
	listRest = 3
	// listTrusted is how long a listing shows that the scheduler is in reach.
	listTrusted = 30 * time.Second
	// listLag is well over the age of the scheduler's reads, which may lack a volume just made.
	listLag = 10 * time.Second
)

// inventory is the scheduler's word on volumes and machines, from its listings and its replies.
type inventory struct {
	scheduler orchestrator.Scheduler
	changed   func(fleet.ClusterName)

	mu        sync.RWMutex
	volumes   map[fleet.VolumeID]orchestrator.Volume
	named     map[fleet.VolumeID]time.Time // when the scheduler last did
	machines  []orchestrator.Machine
	attached  map[fleet.MachineID]int
	arriving  map[fleet.VolumeID]fleet.MachineID
	endpoints map[fleet.ClusterName]string
	listed    time.Time
	// renewing is set while a listing that began in good time is under way. A large fleet's takes long.
	renewing bool
}

func newInventory(s orchestrator.Scheduler, changed func(fleet.ClusterName)) *inventory {
	return &inventory{
		scheduler: s, changed: changed, volumes: map[fleet.VolumeID]orchestrator.Volume{}, attached: map[fleet.MachineID]int{},
		arriving: map[fleet.VolumeID]fleet.MachineID{}, endpoints: map[fleet.ClusterName]string{}, named: map[fleet.VolumeID]time.Time{},
	}
}

// run lists again and again. While the operator is behind, the replies to its own calls must do for longer.
func (in *inventory) run(ctx context.Context, behind func() bool) {
	var next time.Time
	every(ctx, listEvery, func() {
		began := time.Now()
		if began.Before(next) || behind() && began.Before(next.Add(listTrusted/3)) {
			return
		}
		if err := in.list(ctx); err != nil {
			slog.Warn("the scheduler could not be listed", "error", err)
			return
		}
		next = time.Now().Add(min(listRest*time.Since(began), listTrusted/3))
	})
}

func (in *inventory) list(ctx context.Context) error {
	began := time.Now()
	machines, err := within(ctx, listTimeout, in.scheduler.Machines)
	if err != nil {
		return err
	}
	in.setRenewing(true)
	defer in.setRenewing(false)
	volumes, err := within(ctx, listTimeout, in.scheduler.Volumes)
	if err != nil {
		return err
	}
	for _, v := range volumes {
		in.learn(v)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	// A volume that another replica deleted just leaves the listing, and must stop taking up room.
	for id, at := range in.named {
		if began.Sub(at) > listLag {
			in.drop(id)
		}
	}
	in.machines, in.listed = machines, time.Now()
	return nil
}

func (in *inventory) setRenewing(on bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.renewing = on && time.Since(in.listed) < listTrusted
}

// learn keeps the newer of two records of a volume, whichever arrives first.
func (in *inventory) learn(v orchestrator.Volume) {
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
	in.attached[in.volumes[v].Machine]--
	delete(in.volumes, v)
	delete(in.named, v)
}

// call makes a scheduler call and learns from the reply.
func (in *inventory) call(ctx context.Context, call orchestrator.Call, begun func()) (orchestrator.Volume, error) {
	if call.Verb == orchestrator.Attach {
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
	return v, err
}

func (in *inventory) fresh() bool {
	in.mu.RLock()
	defer in.mu.RUnlock()
	return in.renewing || time.Since(in.listed) < listTrusted
}

func (in *inventory) volume(id fleet.VolumeID) orchestrator.Volume {
	in.mu.RLock()
	defer in.mu.RUnlock()
	v, known := in.volumes[id]
	if !known && time.Since(in.listed) < listTrusted {
		v.Status = orchestrator.Gone
	}
	return v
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
