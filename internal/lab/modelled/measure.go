package modelled

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill/history"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func (s *site) viewer() (*http.Client, error) {
	viewer, err := s.credentials(pki.Viewer, "viewer")
	if err != nil {
		return nil, err
	}
	return rpc.NewClient(viewer, pki.Operator), nil
}

// awaitReady waits until every operator is at work, sees every cluster healthy, and has a route to every machine.
func (s *site) awaitReady(ctx context.Context, o Options, m *model) error {
	client, err := s.viewer()
	if err != nil {
		return err
	}
	var healthy, working, unmirrored int
	for name, address := range s.peers {
		if !await(ctx, o.Patience, func() bool {
			time.Sleep(startAskFactor * time.Duration(o.Clusters) * askApart)
			view := overview(ctx, client, address)
			healthy, working = api.Count(view.Clusters).Healthy, len(view.Operators)
			unmirrored = len(slices.DeleteFunc(view.Clusters, func(c message.Summary) bool { return !c.MirrorsDue }))
			return healthy == o.Clusters && working == zones && unmirrored == 0
		}) {
			return cmp.Or(ctx.Err(), fmt.Errorf("with no fault, %s still sees %d of %d clusters healthy, %d short of mirrors and %d operators at work after %s", name, healthy, o.Clusters, unmirrored, working, o.Patience))
		}
	}
	if !await(ctx, o.Patience, func() bool { return !slices.ContainsFunc(m.machines, func(m *machine) bool { return !m.rehearsed() }) }) {
		return cmp.Or(ctx.Err(), fmt.Errorf("some machines have had no word through their racks after %s", o.Patience))
	}
	return nil
}

// measureHealthy takes the steady state's figures.
func (s *site) measureHealthy(ctx context.Context, o Options, profiles *profiler, r *Result) error {
	client, err := s.viewer()
	if err != nil {
		return err
	}
	o.Progress(fmt.Sprintf("measuring the healthy fleet for %s", o.Steady))
	profiles.during(ctx, "rest", o.Steady)
	operators, accepted := pidsOf(s.operators), s.accepted.Load()
	cores, err := coresDuring(slices.Concat(operators, pidsOf(s.holders), []int{os.Getpid()}), func() { await(ctx, o.Steady, func() bool { return false }) })
	r.Handshakes = s.accepted.Load() - accepted
	stats, errStats := usage(operators)
	var allowed unix.CPUSet
	if err := errors.Join(err, errStats, unix.SchedGetaffinity(operators[0], &allowed)); err != nil {
		return err
	}
	r.Cores, r.OperatorCores, r.ModelCores = allowed.Count(), slices.Max(cores[:zones]), sum(cores[zones:])
	for _, stat := range stats {
		r.OperatorBytes = max(r.OperatorBytes, stat.ResidentMemory())
	}
	profiles.save(ctx, "rest-heap", "heap")
	for _, address := range s.peers {
		var ages []time.Duration
		for i := range viewSamples {
			time.Sleep(time.Duration(o.Clusters) * askApart)
			if err := errors.Join(
				timeCall(ctx, &r.Status, api.GetStatus, client, address, api.StatusRequest{}),
				timeCall(ctx, &r.Explain, api.Assess, client, address, fleet.ClusterName(fmt.Sprint("c-", i))),
			); err != nil {
				return err
			}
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

// coresDuring returns how many cores each process used while f ran.
func coresDuring(pids []int, f func()) (cores []float64, _ error) {
	before, err := usage(pids)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	f()
	after, err := usage(pids)
	for i, stat := range after {
		cores = append(cores, (stat.CPUTime()-before[i].CPUTime())/time.Since(began).Seconds())
	}
	return cores, err
}

func pidsOf(cmds []*exec.Cmd) (pids []int) {
	for _, cmd := range cmds {
		pids = append(pids, cmd.Process.Pid)
	}
	return pids
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

// timeCall raises slowest to the time that a person's call takes.
func timeCall[Req, Reply any](ctx context.Context, slowest *float64, m rpc.Method[Req, Reply], client *http.Client, operator string, req Req) error {
	ctx, cancel := context.WithTimeout(ctx, api.AdminTimeout)
	defer cancel()
	began := time.Now()
	_, err := m.Call(ctx, client, operator, req)
	*slowest = max(*slowest, time.Since(began).Seconds())
	return err
}
