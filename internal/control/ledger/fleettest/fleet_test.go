// Package fleettest breaks the ledger of a fleet of real processes, while the drill sends traffic
// to its clusters and then checks every reply.
package fleettest

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/sim"
)

func TestMain(m *testing.M) { drilltest.Main(m) }

// When z0 dies, "lost" loses its quorum and "kept" a member.
const scenario = `
fleet:
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 4, operators: 3}
  lease: 4s
  rebalance: false
  clusters:
    - {name: lost, members: 3, layout: [z0r0m0, z0r0m1, z1], priority: 7}
    - {name: kept, members: 5, layout: [z0r0m0, z1, z1, z2, z2]}
`

var everyOperator = []string{"op0", "op1", "op2"}

// person does what someone on call would, with the command line.
type person struct {
	*drill.Drill
	t   *testing.T
	ctx context.Context
}

func by(t *testing.T, do func(person)) drill.Step {
	return drill.Step{After: time.Second, Func: func(ctx context.Context, d *drill.Drill) error {
		do(person{d, t, ctx})
		return nil
	}}
}

func pass(t *testing.T, steps ...drill.Step) {
	t.Parallel()
	sc := drilltest.Scenario(t, scenario)
	sc.Faults = steps
	drilltest.Pass(t, sc)
}

// run returns the exit code, and decodes the output into reply unless that is nil.
func (p person) run(reply any, args ...string) int {
	cmd := exec.CommandContext(p.ctx, drilltest.Binary(p.t), append(args, "--dir", p.Fleet.Dir, "-o", "json")...)
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		p.t.Logf("%v: %s", args, exit.Stderr)
	} else {
		require.NoError(p.t, err)
	}
	if reply != nil && (err == nil || len(out) > 0) {
		require.NoError(p.t, json.Unmarshal(out, reply))
	}
	return cmd.ProcessState.ExitCode()
}

func (p person) disk(operator string) string {
	return filepath.Join(p.Fleet.Dir, "operators", operator, "ledger")
}

// kill stops them together, or the last would take the ledger over. Kills that name no time wait for each other's syncs.
func (p person) kill(disk sim.Volumes, operators ...string) {
	var at time.Time
	if len(operators) > 1 {
		at = time.Now().Add(time.Millisecond)
	}
	var kills errgroup.Group
	for _, operator := range operators {
		kills.Go(func() error { return p.Fleet.KillAt(p.ctx, operator, disk, at) })
	}
	require.NoError(p.t, kills.Wait())
}

func (p person) revive(operators ...string) {
	for _, operator := range operators {
		require.NoError(p.t, p.Fleet.Revive(p.ctx, operator))
	}
}

// save copies stopped operators' disks, and returns a function that puts the copies back.
func (p person) save(operators ...string) (restore func()) {
	saved := p.t.TempDir()
	for _, operator := range operators {
		require.NoError(p.t, os.CopyFS(filepath.Join(saved, operator), os.DirFS(p.disk(operator))))
	}
	return func() {
		for _, operator := range operators {
			require.NoError(p.t, os.RemoveAll(p.disk(operator)))
			require.NoError(p.t, os.CopyFS(p.disk(operator), os.DirFS(filepath.Join(saved, operator))))
		}
	}
}

// await waits until n replicas are as wanted, and returns them all.
func (p person) await(n int, wanted func(ledger.Status) bool) (all []ledger.Status) {
	p.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		all = nil
		code := p.run(&all, "ledger", "status")
		require.Equal(p.t, slices.ContainsFunc(all, votes), code == 0, "it exits 0 only with a quorum")
		if len(slices.DeleteFunc(slices.Clone(all), func(s ledger.Status) bool { return !wanted(s) })) >= n {
			return all
		}
		require.True(p.t, time.Now().Before(deadline), "%+v", all)
	}
}

func votes(s ledger.Status) bool   { return s.Role == "leader" || s.Role == "follower" }
func answers(s ledger.Status) bool { return s.Role != "silent" }

func (p person) rebuild(flags ...string) (rebuilt ledger.Rebuilt) {
	require.Zero(p.t, p.run(&rebuilt, append([]string{"ledger", "rebuild", "--accept-data-loss", "--reason", p.t.Name()}, flags...)...))
	var overrides []fleet.Override
	require.Zero(p.t, p.run(&overrides, "overrides"))
	require.Len(p.t, overrides, 1)
	require.Equal(p.t, p.t.Name(), overrides[0].Reason)
	return rebuilt
}

func (p person) record(name fleet.ClusterName) fleet.Cluster {
	c, err := p.Record(p.ctx, name)
	require.NoError(p.t, err)
	return c
}

var (
	loseZone   = drill.Step{Do: drill.Kill, Target: "z0"}
	loseQuorum = drill.Step{Do: drill.Kill, Group: "lost", Members: "z0"}
	whole      = drill.Step{Do: drill.AwaitWhole}
)

func TestReplacedReplicasCarryARecovery(t *testing.T) {
	pass(t, by(t, func(p person) {
		before := p.await(3, votes)
		p.kill(sim.Keep, "op1")
		restore := p.save("op1")
		p.revive("op1")
		p.await(3, votes)

		p.kill(sim.Lose, "op2")
		began := time.Now()
		p.revive("op2")
		p.await(3, votes)
		t.Logf("an empty replica voted again after %s", time.Since(began))
		time.Sleep(time.Second) // the stated window in which a disk can go back unseen
		p.kill(sim.Keep, "op1")
		restore()
		p.revive("op1")
		after := p.await(3, votes)
		require.Equal(t, before[0].Member, after[0].Member)
		require.Greater(t, after[1].Member, before[2].Member)
		require.Greater(t, after[2].Member, before[2].Member)
	}), loseZone)
}

func TestARescuedLedgerCarriesARecovery(t *testing.T) {
	pass(t, loseZone, whole, by(t, func(p person) {
		require.Equal(t, 3, p.run(nil, "ledger", "rescue", p.disk("op1"), p.disk("op2")), "in use")
		before := p.record("lost")
		p.kill(sim.Keep, "op1", "op2")
		require.Equal(t, 3, p.run(nil, "ledger", "rescue", p.disk("op1")), "no majority")
		require.Zero(t, p.run(nil, "ledger", "rescue", p.disk("op1"), p.disk("op0")))
		p.revive("op1")
		p.await(1, votes)
		require.Equal(t, before.Origin, p.record("lost").Origin)
		require.NoError(t, p.Fleet.Revive(p.ctx, "z0"))
		p.await(2, votes)
	}), drill.Step{Do: drill.Kill, Group: "kept", Members: drill.Majority}, whole, by(t, func(p person) {
		p.revive("op2")
		p.await(3, votes)
	}))
}

func TestTwoLostDisksNeedNoPerson(t *testing.T) {
	pass(t, by(t, func(p person) {
		p.await(3, func(s ledger.Status) bool { return s.Heir })
		require.Zero(t, p.run(nil, "prioritize", "lost", "8"))
		p.kill(sim.Lose, "op1", "op2")
		p.revive("op1", "op2")
		p.await(3, func(s ledger.Status) bool { return votes(s) && s.Heir })
		require.Equal(t, 8, p.record("lost").Spec.Priority)
		p.kill(sim.Keep, "op1")
	}), loseZone)
}

func TestTwoLostDisksCostNoClusterAGeneration(t *testing.T) {
	pass(t, by(t, func(p person) {
		require.Equal(t, 3, p.run(nil, "ledger", "rebuild", "--accept-data-loss", "--reason", "needless"))
		require.Equal(t, 2, p.run(nil, "ledger", "rebuild", "--reason", "not accepted"))
		p.kill(sim.Keep, "op2")
		require.NoError(t, os.RemoveAll(p.disk("op2")+".held")) // or it would take the ledger over
		p.kill(sim.Lose, "op0", "op1")
		p.revive(everyOperator...)
		p.await(3, answers)
		rebuilt := p.rebuild()
		require.Empty(t, rebuilt.Unproved)
		require.Empty(t, rebuilt.WithoutSpec)
		p.await(3, votes)
		require.Equal(t, 7, p.record("lost").Spec.Priority)
		require.EqualValues(t, 1, p.record("lost").Generation)
	}), whole, loseZone)
}

func TestEveryDiskIsLostInTheMiddleOfARecovery(t *testing.T) {
	t.Parallel()
	for _, phase := range []drill.Phase{drill.WhenClosing, drill.WhenDecided, drill.WhenLearner, drill.WhenPromoted} {
		t.Run(string(phase), func(t *testing.T) {
			lose := by(t, func(p person) {
				p.kill(sim.Lose, everyOperator...)
				p.revive(everyOperator...)
				p.await(3, answers)
				rebuilt := p.rebuild()
				t.Logf("%+v", rebuilt)
				require.Len(t, rebuilt.WithoutSpec, 2)
				require.NoError(t, p.Fleet.Revive(p.ctx, "z0"))
			})
			lose.When, lose.Group, lose.After = phase, "lost", 0
			pass(t, loseQuorum, lose)
		})
	}
}

func TestAnOldCopyOfEveryDiskIsNotTrusted(t *testing.T) {
	var restore func()
	pass(t, by(t, func(p person) {
		p.kill(sim.Keep, everyOperator...)
		restore = p.save(everyOperator...)
		p.revive(everyOperator...)
		p.await(3, votes)
	}), loseQuorum, whole, by(t, func(p person) {
		current := p.record("lost")
		p.kill(sim.Keep, everyOperator...)
		restore()
		require.Empty(t, p.rebuild(p.startOldCopy("old copy")...).Unproved)
		rebuilt := p.record("lost")
		require.Equal(t, current.Generation, rebuilt.Generation)
		require.Greater(t, rebuilt.Serial, current.Serial)
	}))
}

// The volumes of the old majority are unsealed, and only a mirror and the survivor show that it was replaced.
func TestEveryDiskIsLostAfterAHotRecovery(t *testing.T) {
	pass(t, loseQuorum, drill.Step{When: drill.WhenLearner, Group: "lost", Func: func(ctx context.Context, d *drill.Drill) error {
		p := person{d, t, ctx}
		require.True(t, p.record("lost").Origin.Hot)
		p.kill(sim.Lose, everyOperator...)
		require.NoError(t, p.Fleet.Revive(ctx, "z0"))
		p.revive(everyOperator...)
		p.await(3, answers)
		require.Empty(t, p.rebuild().Unproved)
		require.GreaterOrEqual(t, p.record("lost").Opened, fleet.Generation(2))
		return nil
	}})
}

// The ledger dies with the machines. Two volumes of "lost" are out of reach until the last step, and the operators then fetch them.
func TestAnUnprovedClusterWaitsForItsVolumes(t *testing.T) {
	pass(t, by(t, func(p person) { p.kill(sim.Lose, everyOperator...) }), drill.Step{Do: drill.Kill, Target: "z0", Volumes: sim.Unreachable}, by(t, func(p person) {
		p.revive("op1", "op2")
		p.await(2, answers)
		require.Equal(t, 3, p.run(nil, "ledger", "rebuild", "--accept-data-loss", "--reason", "op0 is silent"))
		require.Equal(t, []fleet.ClusterName{"lost"}, p.rebuild("--confirm-stopped").Unproved)
	}), drill.Step{Do: drill.AwaitBlocked, Group: "lost"}, by(t, func(p person) {
		require.NotNil(t, p.record("lost").Hold)
		p.kill(sim.Keep, "z0")
	}))
}
