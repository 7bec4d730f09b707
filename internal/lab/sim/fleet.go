// Package sim runs a fleet in a simulated world, and breaks it on request. The operator sees that
// world only through orchestrator.Scheduler; what is here is the truth, for people and drills.
package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/host"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/lab/sim/store"
	"requorum/internal/lab/sim/wire"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

type (
	// Process is a live or paused process of a fleet.
	Process = proc.Process
	// Counters are totals since the fleet came up.
	Counters = wire.Counters
	// Volumes is what becomes of the volumes of a machine that is killed or paused.
	Volumes = wire.Fate
)

// The fates.
const (
	Keep        = wire.Keep
	Lose        = wire.Lose
	Unreachable = wire.Unreachable
)

const (
	askTimeout   = 5 * time.Second
	faultTimeout = 3 * time.Minute
	// The limits of DelayStatus and Slow.
	maxLasting, maxFactor = 24 * time.Hour, 1000
)

// Fleet is a simulated fleet, as seen from one of its hosts.
type Fleet struct {
	// Dir is the absolute path of the host's directory.
	Dir     string
	strikes sync.Map
	site    layout.Site
	creds   *pki.Credentials
	client  *http.Client
	host    Process // once StartHost has started or found it
	lister  proc.Lister
}

// Open returns the fleet in dir, running or not.
func Open(dir string) (*Fleet, error) {
	site, err := layout.Open(dir)
	if err != nil {
		return nil, err
	}
	creds, err := site.Dir.Platform()
	if err != nil {
		return nil, err
	}
	return &Fleet{Dir: string(site.Dir), site: site, creds: creds, client: rpc.NewClient(creds, pki.Platform)}, nil
}

// CheckNoTwin refuses if calls for the fleet in dir would go to a copy of it. A directory with only
// credentials passes.
func CheckNoTwin(dir string) error {
	if site, err := layout.Open(dir); err == nil {
		return site.CheckNoTwin()
	}
	return nil
}

// Layout says where each part runs, and has the fleet file. It must not be changed.
func (f *Fleet) Layout() *layout.Layout { return f.site.Layout }

// Scheduler returns the scheduler, as an operator would see it.
func (f *Fleet) Scheduler() orchestrator.Scheduler {
	return orchestrator.Dial(f.creds, f.site.Scheduler.Addr())
}

// MachineDir is the directory of a machine on this host.
func (f *Fleet) MachineDir(m fleet.MachineID) orchestrator.MachineDir { return f.site.Dir.Machine(m) }

// Authority opens the fleet's certificate authority, which only hosts with an operator have.
func (f *Fleet) Authority() (*pki.Authority, error) { return pki.LoadAuthority(f.site.Dir.Authority()) }

// Enforce switches the world's limits on for good. Up does this itself, unless the fleet is bare.
func (f *Fleet) Enforce(ctx context.Context) error {
	if _, err := ask(ctx, f, wire.Enforce, f.site.Scheduler.Addr(), rpc.None{}); err != nil {
		return err
	}
	return f.refresh(ctx, f.hosts("all"))
}

// Counters returns the totals so far.
func (f *Fleet) Counters(ctx context.Context) (Counters, error) {
	state, err := ask(ctx, f, wire.Count, f.site.Scheduler.Addr(), rpc.None{})
	if err == nil {
		state.Counters.BackupBytesRead, err = ask(ctx, f, store.BytesRead, f.site.Store.Addr(), rpc.None{})
	}
	if err == nil {
		var own wire.HostState
		own, err = ask(ctx, f, wire.Poll, f.site.HostAddr(f.site.Self), nil)
		state.Counters.Unlimited = own.Unlimited
	}
	return state.Counters, err
}

// RunsOn tells a bare fleet that the caller has started a process on a machine.
func (f *Fleet) RunsOn(machine fleet.MachineID, pid int) error {
	return host.JoinLimit(f.site.Dir, string(machine), pid)
}

// BackupURL is the simulated backup store, as a blob URL that this binary can open.
func (f *Fleet) BackupURL() string { return store.URL(f.site.Store.Addr(), f.creds.Dir) }

// Ps lists the fleet's processes. It leaves out those of another host that does not answer.
func (f *Fleet) Ps(ctx context.Context) ([]Process, error) {
	all, err := f.lister.List(f.site)
	var mu sync.Mutex
	if err := onHosts(f.otherHosts(), func(host string) error {
		more, err := ask(ctx, f, wire.Ps, f.site.HostAddr(host), rpc.None{})
		mu.Lock()
		defer mu.Unlock()
		all = append(all, more...)
		return err
	}); err != nil {
		slog.Warn("some hosts' processes are not listed", "error", err)
	}
	proc.Sort(all)
	return append([]Process{}, all...), err
}

// Kill makes the target's machines go silent and stay down.
func (f *Fleet) Kill(ctx context.Context, target string, volumes Volumes) error {
	return f.KillAt(ctx, target, volumes, time.Time{})
}

// KillAt is Kill at a time in the next few seconds. Many hosts that are told beforehand strike together.
func (f *Fleet) KillAt(ctx context.Context, target string, volumes Volumes, at time.Time) error {
	if volumes != Keep && volumes != Lose && volumes != Unreachable {
		return fleet.Refuse(fleet.Invalid, "a killed machine's volumes are keep, lose or unreachable, not %.80q", volumes)
	}
	return f.inflict(ctx, wire.Fault{Action: wire.Kill, Target: target, Volumes: volumes, At: at})
}

// Revive brings back what was killed in the target, and its volumes' reach.
func (f *Fleet) Revive(ctx context.Context, target string) error {
	return f.inflict(ctx, wire.Fault{Action: wire.Revive, Target: target})
}

// Pause stops the target's agents, members and operators.
func (f *Fleet) Pause(ctx context.Context, target string, volumes Volumes) error {
	return f.PauseAt(ctx, target, volumes, time.Time{})
}

// PauseAt is Pause at a time in the next few seconds. It misses a process that starts meanwhile, so a Kill should follow.
func (f *Fleet) PauseAt(ctx context.Context, target string, volumes Volumes, at time.Time) error {
	if volumes != Keep && volumes != Unreachable {
		return fleet.Refuse(fleet.Invalid, "a paused machine's volumes are keep or unreachable, not %.80q", volumes)
	}
	return f.inflict(ctx, wire.Fault{Action: wire.Pause, Target: target, Volumes: volumes, At: at})
}

// Resume undoes Pause.
func (f *Fleet) Resume(ctx context.Context, target string) error {
	return f.inflict(ctx, wire.Fault{Action: wire.Resume, Target: target})
}

// DelayStatus makes the reports that the target's agents send in the coming time arrive late.
func (f *Fleet) DelayStatus(ctx context.Context, target string, by, lasting time.Duration) error {
	if by < 0 || by > maxLasting || lasting <= 0 || lasting > maxLasting {
		return fleet.Refuse(fleet.Invalid, "a delay, and how long it lasts, must each be positive and at most %s", maxLasting)
	}
	return f.inflict(ctx, wire.Fault{Action: wire.DelayStatus, Target: target, By: by, For: lasting})
}

// Slow divides the scheduler's rates and multiplies its latencies for a time.
func (f *Fleet) Slow(ctx context.Context, factor float64, lasting time.Duration) error {
	if sound := factor >= 1 && factor <= maxFactor && lasting > 0 && lasting <= maxLasting; !sound {
		return fleet.Refuse(fleet.Invalid, "a slowdown needs a factor from 1 to %d, and a positive time of at most %s", maxFactor, maxLasting)
	}
	_, err := ask(ctx, f, wire.Slow, f.site.Scheduler.Addr(), wire.Slowdown{Factor: factor, For: lasting})
	return err
}

func (f *Fleet) inflict(ctx context.Context, fault wire.Fault) error {
	hosts := f.hosts(fault.Target)
	if len(hosts) == 0 {
		m, o := f.site.Machines[len(f.site.Machines)-1], f.site.Operators[len(f.site.Operators)-1]
		return fleet.Refuse(fleet.NotFound, "there is no target %.80q: name all, a zone (z0 to %s), a rack (to %s), a machine (to %s) or an operator (op0 to %s)",
			fault.Target, m.Zone, m.Rack, m.ID, o.ID)
	}
	err := onHosts(hosts, func(host string) error {
		ctx, cancel := context.WithTimeout(ctx, faultTimeout)
		defer cancel()
		struck, err := wire.Inflict.Call(ctx, f.client, f.site.HostAddr(host), fault)
		if len(f.site.Hosts) == 1 && !struck.IsZero() { // another host's clock is not the caller's
			f.strikes.Store(fault.Target, struck)
		}
		return explainSilence(err)
	})
	// The scheduler would hear within a second anyway, and may itself be the thing that is down.
	_ = f.refresh(ctx, hosts)
	return err
}

// Struck returns when the last kill or pause of a target began to stop processes, which is some time
// after it was asked for. It is zero if that is not known.
func (f *Fleet) Struck(target string) time.Time {
	struck, _ := f.strikes.Load(target)
	at, _ := struck.(time.Time)
	return at
}

func (f *Fleet) refresh(ctx context.Context, hosts []string) error {
	_, err := ask(ctx, f, wire.Refresh, f.site.Scheduler.Addr(), hosts)
	return err
}

// Down stops every process of the fleet, and keeps its data.
func (f *Fleet) Down(ctx context.Context) error {
	err := onHosts(f.otherHosts(), func(host string) error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), faultTimeout)
		defer cancel()
		if _, err := wire.Stop.Call(ctx, f.client, f.site.HostAddr(host), rpc.None{}); !errors.Is(err, syscall.ECONNREFUSED) {
			return err
		}
		return nil
	})
	f.client.CloseIdleConnections()
	if former, renamed := f.site.Dir.FormerName(); renamed {
		err = errors.Join(err, host.Shutdown(former))
	}
	if err = errors.Join(err, host.Shutdown(f.site.Dir)); err == nil && f.hostLingers() {
		err = fmt.Errorf("the fleet in %s still runs, under a name that it had before it was moved: run `requorum down` with that one as --dir", f.Dir)
	}
	return err
}

// hostLingers reports whether a host that no command line shows keeps the directory. The lock of one
// that was killed may outlast it for a moment, in a child that it had just forked.
func (f *Fleet) hostLingers() bool {
	for end := time.Now().Add(askTimeout); f.site.Dir.HostRuns(); time.Sleep(awaitEvery) {
		if time.Now().After(end) {
			started, _ := proc.Scan(f.site.Dir) // someone may have run `up` since
			return len(started) == 0
		}
	}
	return false
}

// Down stops the fleet in dir. It stops this host's processes even if the directory is damaged or gone.
func Down(ctx context.Context, dir string) error {
	f, err := Open(dir)
	if err == nil {
		return f.Down(ctx)
	}
	path := layout.Resolve(dir)
	if left, _ := proc.Scan(path); len(left) == 0 {
		return err
	}
	return host.Shutdown(path)
}

// hosts returns those that have a part of the target.
func (f *Fleet) hosts(target string) []string {
	var hosts []string
	for _, n := range f.site.Nodes() {
		if n.In(target) && !slices.Contains(hosts, n.Host) {
			hosts = append(hosts, n.Host)
		}
	}
	return hosts
}

func (f *Fleet) otherHosts() []string {
	var hosts []string
	for _, h := range f.site.Hosts {
		if h.Host != f.site.Self {
			hosts = append(hosts, h.Host)
		}
	}
	return hosts
}

// onHosts acts on all the hosts at once, so that a zone fails at one moment. There are at most
// layout.MaxHosts.
func onHosts(hosts []string, act func(host string) error) error {
	failures := make([]error, len(hosts))
	var all sync.WaitGroup
	for i, host := range hosts {
		all.Go(func() {
			if err := act(host); err != nil {
				failures[i] = fmt.Errorf("host %s: %w", host, err)
			}
		})
	}
	all.Wait()
	return errors.Join(failures...)
}

func ask[Req, Reply any](ctx context.Context, f *Fleet, method rpc.Method[Req, Reply], addr string, req Req) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	reply, err := method.Call(ctx, f.client, addr, req)
	return reply, explainSilence(err)
}

func explainSilence(err error) error {
	if errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("the simulation is not running; `requorum up --detach` starts it, or `requorum sim host` on one of many hosts: %w", err)
	}
	return err
}
