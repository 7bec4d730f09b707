// Package modelled measures real operators, with their real ledger, on a fleet too large to run. Its
// agents, members and volumes are models that speak the real calls over TLS.
package modelled

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"requorum/internal/api"
	"requorum/internal/drill/history"
	"requorum/internal/fleet"
	"requorum/internal/fleetfile"
	"requorum/internal/pki"
	"requorum/internal/rpc"
	"requorum/internal/sim/world"
)

const (
	lease = time.Minute
	// referenceClusters is the size of fleet that the reference world's rates are for.
	referenceClusters        = 4000
	minClusters, maxClusters = 100, 48_000
	// maxMachines keeps two ports for each below topPort.
	maxMachines = 12_000
	// A machine has two listeners, a connection to each operator, and two from each.
	filesPerMachine, spareFiles = 2 + 3*zones, 500
	viewSamples                 = 5
	lookEvery                   = 250 * time.Millisecond
)

// Options describe a run.
type Options struct {
	// Machines defaults to one for every four clusters, and is rounded up to whole racks.
	Clusters, Machines int
	Seed               uint64
	// Dir is an empty directory for the operators' state and logs. Binary is requorum's path.
	Dir, Binary   string
	OperatorFlags []string
	// Steady is how long the healthy fleet is measured, and Patience bounds each wait.
	Steady, Patience time.Duration
	Progress         func(string)
}

// Result is what a run measured. Times are in seconds.
type Result struct {
	// Modelled is always true, so that a figure can't travel without it.
	Modelled bool   `json:"modelled"`
	Clusters int    `json:"clusters"`
	Machines int    `json:"machines"`
	Seed     uint64 `json:"seed"`
	// Cores were shared by the operators and the model, which used ModelCores of them while healthy.
	Cores      int     `json:"cores"`
	ModelCores float64 `json:"modelCores"`
	// These are the busiest operator's, while the fleet was healthy.
	OperatorCores float64 `json:"operatorCores"`
	OperatorBytes int     `json:"operatorBytes"`
	ViewAgeP99    float64 `json:"viewAgeP99"`
	// Of the clusters that LostQuorum, Recovered were writable at the end. Forced ones had kept it.
	LostQuorum int `json:"lostQuorum"`
	Recovered  int `json:"recovered"`
	Forced     int `json:"forced"`
	// The times to writable are null where they fall on a cluster that never recovered.
	P50               *float64 `json:"p50"`
	P99               *float64 `json:"p99"`
	Max               *float64 `json:"max"`
	SchedulerCalls    int64    `json:"schedulerCalls"`
	SchedulerRefusals int64    `json:"schedulerRefusals"`
}

func (o *Options) check() error {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	o.Machines = cmp.Or(o.Machines, o.Clusters/clustersPerMachine)
	switch need := (o.Machines+zones*machinesPerRack)*filesPerMachine + spareFiles; {
	case o.Clusters < minClusters || o.Clusters > maxClusters:
		return fleet.Refuse(fleet.Invalid, "the model takes from %d to %d clusters, not %d", minClusters, maxClusters, o.Clusters)
	case o.Machines < 1 || o.Machines > maxMachines:
		return fleet.Refuse(fleet.Invalid, "the model takes from 1 to %d machines, not %d", maxMachines, o.Machines)
	case o.Steady <= 0 || o.Patience <= 0:
		return fleet.Refuse(fleet.Invalid, "the times to measure and to wait must be above zero")
	case uint64(need) > files.Cur:
		return fleet.Refuse(fleet.Invalid, "%d machines need %d open files, and the limit is %d: ask for fewer with --machines", o.Machines, need, files.Cur)
	}
	return nil
}

// Run measures a healthy fleet, kills z0 with its operator, and times the recovery.
func Run(ctx context.Context, o Options) (Result, error) {
	if err := o.check(); err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s, err := newSite(o.Dir)
	if err != nil {
		return Result{}, err
	}
	defer s.stopOperators()
	m, records := newModel(o.Clusters, o.Machines, o.Seed, s.address)
	r := Result{Modelled: true, Clusters: o.Clusters, Machines: len(m.machines), Seed: o.Seed, Cores: runtime.NumCPU(), LostQuorum: len(m.doomed)}
	o.Progress(fmt.Sprintf("writing %d clusters on %d machines to the ledger", r.Clusters, r.Machines))
	if err := s.seed(ctx, records); err != nil {
		return r, err
	}
	scheduler, err := s.start(ctx, m, o)
	if err != nil {
		return r, err
	}
	if err := s.measureHealthy(ctx, o, &r); err != nil {
		return r, err
	}

	o.Progress("killing z0 and op0")
	if err := s.operators[0].Process.Signal(syscall.SIGSTOP); err != nil {
		return r, err
	}
	m.killZone()
	var outages []time.Duration
	await(ctx, o.Patience, func() bool { outages = m.outages(); return len(outages) == r.LostQuorum })
	r.Recovered, r.Forced, r.SchedulerCalls, r.SchedulerRefusals = len(outages), m.forced(), scheduler.calls.Load(), scheduler.refusals.Load()
	outages = append(outages, slices.Repeat([]time.Duration{history.Never}, r.LostQuorum-r.Recovered)...)
	for q, at := range map[float64]**float64{0.5: &r.P50, 0.99: &r.P99, 1: &r.Max} {
		if d := history.Quantile(outages, q); d != history.Never {
			*at = new(d.Seconds())
		}
	}
	return r, ctx.Err()
}

// start runs the scheduler, the machines and the operators.
func (s *site) start(ctx context.Context, m *model, o Options) (*scheduler, error) {
	// The rates grow with the fleet, so that the queues stay as long.
	limits, scale := world.Of(fleetfile.World{Preset: fleetfile.Reference}), float64(o.Clusters)/referenceClusters
	limits.OpsPerSecond, limits.Burst = limits.OpsPerSecond*scale, int(float64(limits.Burst)*scale)
	scheduler, address := newScheduler(m, o.Seed, limits), s.address()
	platform, err := s.credentials(pki.Platform, "scheduler")
	if err != nil {
		return nil, err
	}
	if err := s.serve(ctx, address, platform, scheduler.handler()); err != nil {
		return nil, err
	}
	if err := s.listen(ctx, m.machines); err != nil {
		return nil, err
	}
	if err := s.startOperators(o.Binary, address, o.OperatorFlags); err != nil {
		return nil, err
	}
	for _, machine := range m.machines {
		time.AfterFunc(rand.N(time.Second), func() {
			go machine.report(ctx)
			machine.keepLeases(ctx)
		})
	}
	return scheduler, nil
}

// measureHealthy waits until every operator is at work and sees every cluster healthy, and then
// takes the steady state's figures.
func (s *site) measureHealthy(ctx context.Context, o Options, r *Result) error {
	viewer, err := s.credentials(pki.Viewer, "viewer")
	if err != nil {
		return err
	}
	client := rpc.NewClient(viewer, pki.Operator)
	var healthy int
	for name, address := range s.peers {
		if !await(ctx, o.Patience, func() bool {
			view := overview(ctx, client, address)
			healthy = len(slices.DeleteFunc(view.Clusters, func(c api.Summary) bool { return c.State != api.Healthy }))
			return healthy == o.Clusters && len(view.Operators) == zones
		}) {
			return cmp.Or(ctx.Err(), fmt.Errorf("with no fault, %s still sees only %d of %d clusters healthy after %s", name, healthy, o.Clusters, o.Patience))
		}
	}

	o.Progress(fmt.Sprintf("measuring the healthy fleet for %s", o.Steady))
	pids := []int{os.Getpid()}
	for _, cmd := range s.operators {
		pids = append(pids, cmd.Process.Pid)
	}
	before, err := usage(pids)
	if err != nil {
		return err
	}
	began := time.Now()
	await(ctx, o.Steady, func() bool { return false })
	after, err := usage(pids)
	if err != nil {
		return err
	}
	cores := func(i int) float64 { return (after[i].CPUTime() - before[i].CPUTime()) / time.Since(began).Seconds() }
	r.ModelCores = cores(0)
	for i := 1; i < len(pids); i++ {
		r.OperatorCores, r.OperatorBytes = max(r.OperatorCores, cores(i)), max(r.OperatorBytes, after[i].ResidentMemory())
	}
	for _, address := range s.peers {
		var ages []time.Duration
		for range viewSamples {
			for _, c := range overview(ctx, client, address).Clusters {
				ages = append(ages, c.Age)
			}
		}
		if len(ages) == 0 {
			return cmp.Or(ctx.Err(), fmt.Errorf("the operator at %s stopped answering", address))
		}
		r.ViewAgeP99 = max(r.ViewAgeP99, history.Quantile(ages, 0.99).Seconds())
	}
	return ctx.Err()
}

// overview is empty if the operator does not answer.
func overview(ctx context.Context, client *http.Client, operator string) api.Overview {
	ctx, cancel := context.WithTimeout(ctx, api.AdminTimeout)
	defer cancel()
	view, _ := api.GetOverview.Call(ctx, client, operator, rpc.None{})
	return view
}

func usage(pids []int) (all []procfs.ProcStat, _ error) {
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return nil, err
		}
		stat, err := process.Stat()
		if err != nil {
			return nil, err
		}
		all = append(all, stat)
	}
	return all, nil
}

// await reports whether done came true in time.
func await(ctx context.Context, limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(lookEvery) {
		if done() {
			return true
		}
	}
	return false
}
