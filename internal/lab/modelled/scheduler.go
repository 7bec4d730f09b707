package modelled

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/world"
	"requorum/internal/platform/orchestrator"
)

// scheduler moves modelled volumes, with the simulated scheduler's own queues and latencies.
type scheduler struct {
	*model
	seed            uint64
	limits          world.Limits
	buckets         map[scheduling.Verb]*world.Bucket
	reads           *rate.Limiter
	version         atomic.Uint64
	calls, refusals atomic.Int64

	mu sync.Mutex
	// busy makes the calls on a volume run one after another, and attempts counts them.
	busy     map[fleet.VolumeID]*sync.Mutex
	attempts map[callKind]int
	// listed is what readers see, by ID. It is ReadAge behind.
	listed []scheduling.Volume
	feed   orchestrator.Feed
}

type callKind struct {
	verb   scheduling.Verb
	volume fleet.VolumeID
}

func newScheduler(m *model, seed uint64, limits world.Limits) *scheduler {
	s := &scheduler{
		model: m, seed: seed, limits: limits, reads: rate.NewLimiter(rate.Limit(limits.ReadsPerSecond), 1),
		buckets: map[scheduling.Verb]*world.Bucket{}, busy: map[fleet.VolumeID]*sync.Mutex{}, attempts: map[callKind]int{},
	}
	for _, verb := range []scheduling.Verb{scheduling.Create, scheduling.Detach, scheduling.Attach, scheduling.Start} {
		s.buckets[verb] = new(world.Bucket)
		s.buckets[verb].Set(limits.OpsPerSecond, limits.Burst)
	}
	s.buckets[scheduling.Delete] = s.buckets[scheduling.Detach]
	for _, c := range m.clusters {
		for _, v := range c.volumes {
			s.listed = append(s.listed, v.where)
		}
	}
	slices.SortFunc(s.listed, func(a, b scheduling.Volume) int { return cmp.Compare(a.ID, b.ID) })
	s.version.Store(1)
	return s
}

func (s *scheduler) handler() http.Handler {
	mux := http.NewServeMux()
	orchestrator.DoCall.HandleStream(mux, func(_ context.Context, call scheduling.Call, w http.ResponseWriter) error {
		s.calls.Add(1)
		turn, admitted := s.buckets[call.Verb].Join()
		if !admitted {
			s.refusals.Add(1)
			return fleet.Refuse(fleet.Busy, "the %s queue is full; retry after 1 s", call.Verb)
		}
		<-turn
		out := json.NewEncoder(w)
		_, _ = out.Encode(orchestrator.Progress{}), http.NewResponseController(w).Flush() // the caller may have gone
		return out.Encode(orchestrator.Progress{Volume: new(s.do(call))})
	})
	orchestrator.GetVolume.Handle(mux, func(ctx context.Context, id fleet.VolumeID) (now scheduling.Volume, _ error) {
		err, v := s.reads.Wait(ctx), s.clusters[id.Cluster()].volume(id)
		v.locked(func() { now = v.where })
		return now, err
	})
	orchestrator.ListVolumes.Handle(mux, func(ctx context.Context, from orchestrator.Cursor) (page orchestrator.Page[scheduling.Volume], err error) {
		err = s.reads.Wait(ctx)
		s.mu.Lock()
		defer s.mu.Unlock()
		first, _ := s.find(fleet.VolumeID(from))
		if page.Items = slices.Clone(s.listed[first:min(first+world.PageSize, len(s.listed))]); first+world.PageSize < len(s.listed) {
			page.Next = orchestrator.Cursor(s.listed[first+world.PageSize].ID)
		}
		return page, err
	})
	orchestrator.ListMachines.Handle(mux, func(ctx context.Context, from orchestrator.Cursor) (page orchestrator.Page[scheduling.Machine], _ error) {
		first, _ := strconv.Atoi(string(from)) // the empty cursor is zero
		page.Items = s.asListed(s.machines[first:min(first+world.PageSize, len(s.machines))])
		if first+world.PageSize < len(s.machines) {
			page.Next = orchestrator.Cursor(strconv.Itoa(first + world.PageSize))
		}
		return page, s.reads.Wait(ctx)
	})
	orchestrator.WatchCall.Handle(mux, func(ctx context.Context, after orchestrator.Mark) (orchestrator.Changes, error) {
		err := s.reads.Wait(ctx)
		s.feed.SeeMachines(s.asListed(s.machines))
		return s.feed.After(ctx, after, world.PageSize, orchestrator.WatchWait), err
	})
	return mux
}

func (s *scheduler) asListed(machines []*machine) (all []scheduling.Machine) {
	for _, m := range machines {
		listed := m.Machine
		listed.Ready = !m.dead() || time.Since(*s.fault.Load()) < world.NotReadyAfter
		all = append(all, listed)
	}
	return all
}

func (s *scheduler) find(id fleet.VolumeID) (int, bool) {
	return slices.BinarySearchFunc(s.listed, id, func(v scheduling.Volume, id fleet.VolumeID) int { return cmp.Compare(v.ID, id) })
}

// do carries out a call that has left its queue, if the volume is as it expects.
func (s *scheduler) do(call scheduling.Call) (after scheduling.Volume) {
	s.mu.Lock()
	kind := callKind{call.Verb, call.Volume}
	busy, attempt := cmp.Or(s.busy[call.Volume], new(sync.Mutex)), s.attempts[kind]
	s.busy[call.Volume], s.attempts[kind] = busy, attempt+1
	s.mu.Unlock()
	busy.Lock()
	defer busy.Unlock()

	v, to := s.clusters[call.Volume.Cluster()].volume(call.Volume), s.byID[call.Machine]
	var applies bool
	v.locked(func() {
		exists, here := v.where.Status == scheduling.Available, v.machine == to
		after, applies = v.where, map[scheduling.Verb]bool{
			scheduling.Create: !exists, scheduling.Delete: exists, scheduling.Detach: here,
			scheduling.Attach: exists && v.machine == nil, scheduling.Start: here && v.where.Address.Peer == "",
		}[call.Verb]
	})
	if !applies || !call.Expects(after) || call.Verb == scheduling.Attach && !to.reserve() {
		return after
	}
	time.Sleep(world.Latency(s.seed, call.Volume, call.Verb, attempt))
	v.locked(func() {
		switch call.Verb {
		case scheduling.Create:
			v.where.Status = scheduling.Available
		case scheduling.Delete:
			v.detach()
			v.where.Status = scheduling.Gone
		case scheduling.Detach:
			v.detach()
		case scheduling.Attach:
			v.attach(to)
		case scheduling.Start:
			v.place()
		}
		v.where.Version = s.version.Add(1)
		after = v.where
	})
	time.AfterFunc(s.limits.ReadAge, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if i, found := s.find(after.ID); !found {
			s.listed = slices.Insert(s.listed, i, after)
		} else if after.Version > s.listed[i].Version {
			s.listed[i] = after
		}
		s.feed.Note(orchestrator.Change{Volume: after})
	})
	return after
}

// volume returns the named volume, as Gone if it has never been created.
func (c *cluster) volume(id fleet.VolumeID) *volume {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.volumes, func(v *volume) bool { return v.where.ID == id }); i >= 0 {
		return c.volumes[i]
	}
	v := &volume{cluster: c, where: scheduling.Volume{ID: id, Version: 1, Status: scheduling.Gone}}
	c.volumes = append(c.volumes, v)
	return v
}

func (m *machine) reserve() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.room == 0 {
		return false
	}
	m.room--
	return true
}

func (v *volume) attach(m *machine) {
	v.machine, v.where.Machine = m, m.ID
	m.mu.Lock()
	defer m.mu.Unlock()
	m.volumes[v.where.ID] = v
}

func (v *volume) place() {
	v.where.Address = fleet.Address{Peer: string(v.machine.ID) + "/" + string(v.where.ID), Client: v.machine.control, Control: v.machine.control}
}

func (v *volume) detach() {
	if m := v.machine; m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.volumes, v.where.ID)
		m.room++
	}
	v.stop()
	v.machine, v.where.Machine, v.where.Address = nil, "", fleet.Address{}
}
