// Package scheduler is the simulated orchestrator. It keeps the record of where each volume is, has
// the disk hosts move them, and makes its callers wait as the world's limits say.
package scheduler

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/wire"
	"requorum/internal/lab/world"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

type scheduler struct {
	*layout.Layout
	journal  *journal
	client   *http.Client
	machines map[fleet.MachineID]layout.Machine
	hosts    map[string]*hostView
	buckets  map[scheduling.Verb]*world.Bucket
	reads    *rate.Limiter

	mu sync.Mutex // guards the rest, and the journal's contents
	// version rises with every change and request. Its upper half counts the scheduler's starts.
	version  uint64
	limits   world.Limits
	slowness float64
	slowOver *time.Timer
	counters wire.Counters
	busy     map[fleet.VolumeID][]chan struct{}
	attached map[fleet.MachineID]int
	arriving map[fleet.VolumeID]fleet.MachineID // attaches in flight, which have their room
	// destroying has the volumes whose deletion has begun, and checks no version again.
	destroying map[fleet.VolumeID]bool
	health     health
	listing    listing
	routes     routes
}

// Run serves as the site's scheduler until ctx ends.
func Run(ctx context.Context, site layout.Site) error {
	creds, err := site.Dir.Platform()
	if err != nil {
		return err
	}
	s, err := open(site, rpc.NewClient(creds, pki.Platform))
	if err != nil {
		return err
	}
	defer s.journal.close()
	listener, err := net.Listen("tcp", site.Scheduler.Addr())
	if err != nil {
		return err
	}
	s.start(ctx)
	return rpc.Serve(ctx, listener, creds, s.handler())
}

func open(site layout.Site, client *http.Client) (*scheduler, error) {
	s := &scheduler{
		Layout: site.Layout, client: client, machines: map[fleet.MachineID]layout.Machine{}, hosts: map[string]*hostView{},
		reads: rate.NewLimiter(rate.Inf, 1), slowness: 1, busy: map[fleet.VolumeID][]chan struct{}{},
		attached: map[fleet.MachineID]int{}, arriving: map[fleet.VolumeID]fleet.MachineID{}, destroying: map[fleet.VolumeID]bool{},
		counters: wire.Counters{Calls: map[scheduling.Verb]int64{}, Refusals: map[scheduling.Verb]int64{}},
		health:   health{machines: map[fleet.MachineID]machineView{}},
		routes:   routes{clusters: map[fleet.ClusterName]*route{}, changed: make(chan struct{})},
	}
	detach := &world.Bucket{}
	s.buckets = map[scheduling.Verb]*world.Bucket{
		scheduling.Create: {}, scheduling.Attach: {}, scheduling.Start: {}, scheduling.Detach: detach, scheduling.Delete: detach,
	}
	for _, m := range site.Machines {
		s.machines[m.ID], s.hosts[m.Host] = m, &hostView{name: m.Host, addr: site.HostAddr(m.Host), heard: time.Now()}
	}
	var err error
	if s.journal, err = openJournal(site.Dir.Path("sim", "scheduler.jsonl"), &s.mu, site.Durable()); err != nil {
		return nil, err
	}
	s.version = s.journal.meta.Starts << 32
	for _, r := range s.journal.volumes {
		s.publish(r)
	}
	for cluster := range s.journal.endpoints {
		s.reroute(cluster)
	}
	s.listing.catchUp(0)
	s.setLimits()
	return s, nil
}

// start hears from the hosts once, and keeps doing so until ctx ends.
func (s *scheduler) start(ctx context.Context) {
	var first sync.WaitGroup
	for _, h := range s.hosts {
		first.Go(func() { s.poll(ctx, h) })
		go every(ctx, pollEvery, func() { s.poll(ctx, h) })
	}
	first.Wait()
	go every(ctx, tidyEvery, func() { s.tidy(ctx) })
	go every(ctx, tidyEvery, func() {
		if err := s.journal.flush(); err != nil {
			slog.Error("the journal is not on disk", "error", err)
		}
	})
}

func every(ctx context.Context, period time.Duration, do func()) {
	for tick := time.Tick(period); ; do() {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}

func (s *scheduler) handler() http.Handler {
	mux := http.NewServeMux()
	orchestrator.DoCall.HandleStream(mux, func(ctx context.Context, call scheduling.Call, w http.ResponseWriter) error {
		out, begun := json.NewEncoder(w), false
		volume, err := s.do(ctx, call, func() {
			begun = true
			_, _ = out.Encode(orchestrator.Progress{}), http.NewResponseController(w).Flush() // the caller may have gone
		})
		switch {
		case err == nil:
			return out.Encode(orchestrator.Progress{Volume: &volume})
		case begun:
			return out.Encode(orchestrator.Progress{Error: err.Error()})
		}
		return err
	})
	orchestrator.VoidCall.Handle(mux, s.voidCalls)
	orchestrator.GetVolume.Handle(mux, s.getVolume)
	orchestrator.ListVolumes.Handle(mux, s.listVolumes)
	orchestrator.ListMachines.Handle(mux, s.listMachines)
	orchestrator.WatchCall.Handle(mux, s.watch)
	orchestrator.MakeEndpoint.Handle(mux, s.endpoint)
	orchestrator.Routes.Handle(mux, s.routesAfter)
	wire.Refresh.Handle(mux, s.refresh)
	wire.Enforce.Handle(mux, s.enforce)
	wire.Slow.Handle(mux, s.slow)
	wire.Count.Handle(mux, s.count)
	return mux
}

func (s *scheduler) enforce(context.Context, rpc.None) (rpc.None, error) {
	s.mu.Lock()
	s.journal.meta.Enforced = true
	s.setLimits()
	s.mu.Unlock()
	return rpc.None{}, s.journal.saveMeta()
}

// slow replaces any earlier slowdown.
func (s *scheduler) slow(_ context.Context, by wire.Slowdown) (rpc.None, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slowOver != nil {
		s.slowOver.Stop()
	}
	s.slowness = max(1, by.Factor)
	if s.slowness > 1 {
		s.slowOver = time.AfterFunc(by.For, func() { _, _ = s.slow(context.Background(), wire.Slowdown{}) })
	}
	s.setLimits()
	return rpc.None{}, nil
}

func (s *scheduler) setLimits() {
	if s.journal.meta.Enforced {
		s.limits = world.Of(s.File.World)
	}
	for _, b := range s.buckets {
		b.Set(s.limits.OpsPerSecond/s.slowness, s.limits.Burst)
	}
	if s.limits.ReadsPerSecond > 0 {
		s.reads.SetLimit(rate.Limit(s.limits.ReadsPerSecond / s.slowness))
	}
}

func (s *scheduler) count(context.Context, rpc.None) (wire.SchedulerState, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.counters
	c.Calls, c.Refusals, c.FirstCalls = maps.Clone(c.Calls), maps.Clone(c.Refusals), maps.Clone(c.FirstCalls)
	return wire.SchedulerState{Enforced: s.journal.meta.Enforced, Counters: c}, nil
}

func (s *scheduler) zonal() bool { return s.File.World.Volumes == fleetfile.Zonal || s.local() }

// local volumes never leave the machine that they were first attached to.
func (s *scheduler) local() bool { return s.File.World.Volumes == fleetfile.Local }

func (s *scheduler) next() uint64 {
	s.version++
	return s.version
}
