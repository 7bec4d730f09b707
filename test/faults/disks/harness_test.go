package disks

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/drill/report"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

const (
	// calm is the traffic before the first fault.
	calm = 2 * time.Second
	// patience bounds each wait. It is far more than any takes, so that a busy machine passes.
	patience = 2 * time.Minute
)

func TestMain(m *testing.M) { drilltest.Main(m) }

// pass runs a scenario, in parallel with others, and requires that every check passes.
func pass(t *testing.T, sc drill.Scenario) *report.Report {
	t.Parallel()
	r := drilltest.Pass(t, sc)
	recoveries := 0
	for _, c := range r.Clusters {
		recoveries += len(c.Generations) - 1
		t.Logf("%s was writable after %s, in generations %v", c.Name, c.Writable, c.Generations)
	}
	t.Logf("checked by %s: %d recoveries, %d acknowledged writes", t.Name(), recoveries, r.Summary.Acknowledged)
	return r
}

// await polls until check returns nil, and returns its last complaint if that never happens.
func await(ctx context.Context, every time.Duration, check func() error) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(every) {
		if err := check(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// signal ignores processes that have ended.
func signal(sig syscall.Signal, pids ...int) {
	for _, pid := range pids {
		if pid > 0 {
			_ = syscall.Kill(pid, sig)
		}
	}
}

func pidsOf(members ...drill.Member) (pids []int) {
	for _, m := range members {
		pids = append(pids, m.PID)
	}
	return pids
}

func processes(ctx context.Context, d *drill.Drill, keep func(sim.Process) bool) (pids []int, _ error) {
	all, err := d.Fleet.Ps(ctx)
	for _, p := range all {
		if keep(p) {
			pids = append(pids, p.PID)
		}
	}
	return pids, err
}

// stop pauses processes, waits until they have stopped, and returns the way to wake them.
func stop(ctx context.Context, d *drill.Drill, keep func(sim.Process) bool) (wake func(), _ error) {
	pids, err := processes(ctx, d, func(p sim.Process) bool { return keep(p) && !p.Paused })
	signal(syscall.SIGSTOP, pids...)
	return func() { signal(syscall.SIGCONT, pids...) }, errors.Join(err, awaitNone(ctx, d, func(p sim.Process) bool { return keep(p) && !p.Paused }))
}

func awaitNone(ctx context.Context, d *drill.Drill, keep func(sim.Process) bool) error {
	return await(ctx, time.Millisecond, func() error {
		left, err := processes(ctx, d, keep)
		if len(left) > 0 {
			return fmt.Errorf("processes %v ignore a signal", left)
		}
		return err
	})
}

func isOperator(p sim.Process) bool { return p.Role == drill.OperatorProcess }

// controls chooses every process that would react to a fault.
func controls(p sim.Process) bool { return isOperator(p) || p.Role == drill.AgentProcess }

func agentsOf(members ...drill.Member) func(sim.Process) bool {
	return func(p sim.Process) bool {
		return p.Role == drill.AgentProcess && slices.ContainsFunc(members, func(m drill.Member) bool { return string(m.Machine) == p.Machine })
	}
}

// kill ends members, and waits until they have.
func kill(ctx context.Context, d *drill.Drill, members ...drill.Member) error {
	return d.Harm(ctx, members, func() error {
		signal(syscall.SIGKILL, pidsOf(members...)...)
		return awaitNone(ctx, d, func(p sim.Process) bool { return slices.Contains(pidsOf(members...), p.PID) })
	})
}

// killMachines ends the members' machines.
func killMachines(ctx context.Context, d *drill.Drill, volumes sim.Volumes, members ...drill.Member) error {
	return d.Harm(ctx, members, func() (err error) {
		for _, m := range members {
			err = errors.Join(err, d.Fleet.Kill(ctx, string(m.Machine), volumes))
		}
		return err
	})
}

// roles returns a cluster's leader, and its other running members.
func roles(ctx context.Context, d *drill.Drill, name fleet.ClusterName) (leader drill.Member, others []drill.Member, _ error) {
	found, err := d.Members(ctx, name, drill.Leader)
	if err != nil {
		return leader, nil, err
	}
	all, err := d.Members(ctx, name, drill.All)
	return found[0], slices.DeleteFunc(all, func(m drill.Member) bool { return m.Volume == found[0].Volume || m.PID == 0 }), err
}

func credentials(ctx context.Context, d *drill.Drill, name fleet.ClusterName) (*tls.Config, error) {
	tenant, err := d.Admin.Tenant(ctx, name)
	if err != nil {
		return nil, err
	}
	return tenant.TLS()
}

// connect returns a client of one member's own address, which lasts as long as the test.
func connect(ctx context.Context, t *testing.T, d *drill.Drill, m drill.Member) (*clientv3.Client, error) {
	config, err := credentials(ctx, d, m.Volume.Cluster())
	if err != nil {
		return nil, err
	}
	return dial(ctx, t, config, m)
}

func dial(ctx context.Context, t *testing.T, config *tls.Config, m drill.Member) (*clientv3.Client, error) {
	client, err := traffic.Dial([]string{m.ClientURL}, config)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = client.Close() })
	return client, await(ctx, 100*time.Millisecond, func() error {
		ctx, cancel := context.WithTimeout(ctx, traffic.Timeout)
		defer cancel()
		_, err := client.Status(ctx, m.ClientURL)
		return err
	})
}

// put writes a key of the test's own, and tries until that is acknowledged.
func put(ctx context.Context, client *clientv3.Client, key string) error {
	return await(ctx, 100*time.Millisecond, func() error {
		ctx, cancel := context.WithTimeout(ctx, traffic.Timeout)
		defer cancel()
		_, err := client.Put(ctx, key, key)
		return err
	})
}

// expectKeys checks how many keys the cluster has under a prefix.
func expectKeys(name fleet.ClusterName, prefix string, want int64) drill.Step {
	return drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
		got, err := d.Client(name).Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err == nil && got.Count != want {
			return fmt.Errorf("%s has %d keys under %s, not %d", name, got.Count, prefix, want)
		}
		return err
	}}
}

func certificates(ctx context.Context, d *drill.Drill, name fleet.ClusterName) ([]fleet.Certificate, error) {
	h, err := access.Read(ctx, d.Admin, api.GetHistory, name)
	return h.Certificates, err
}

// awaitReason waits until a cluster is blocked, and each of the volumes is shown with the reason. If
// there are several, that must be the cause that it is listed under too.
func awaitReason(ctx context.Context, d *drill.Drill, name fleet.ClusterName, want fleet.Reason, volumes ...drill.Member) error {
	return await(ctx, 250*time.Millisecond, func() error {
		a, err := d.Admin.Assess(ctx, name)
		if err != nil {
			return err
		}
		if a.Block == nil || len(volumes) > 1 && a.Block.Cause != want {
			return fmt.Errorf("%s should be blocked as %s: %s (%+v)", name, want, a.Conclusion, a.Block)
		}
		for _, line := range a.Volumes {
			named := slices.ContainsFunc(volumes, func(m drill.Member) bool { return m.Volume == line.Volume })
			if named && (line.Problem == nil || line.Problem.Reason != want) {
				return fmt.Errorf("%s should be shown as %s, not as %s", line.Volume, want, fmt.Sprint(line.Problem))
			}
		}
		return nil
	})
}
