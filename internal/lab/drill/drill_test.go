package drill_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/contender"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/drill/history"
	"requorum/internal/lab/drill/report"
	"requorum/internal/lab/sim"
)

func TestMain(m *testing.M) { drilltest.Main(m) }

const zoneLoss = `
fleet:
  rebalance: false
  clusters:
    - {name: lost, layout: [z0, z0, z1]}
    - {name: kept, layout: [z0, z1, z2]}
groups: [{name: lost, data: 300KB}]
faults: [{at: 2s, do: kill, target: z0}]
`

func find(t *testing.T, r *report.Report, name fleet.ClusterName) report.Cluster {
	for _, c := range r.Clusters {
		if c.Name == name {
			return c
		}
	}
	require.FailNow(t, "not in the report", name)
	return report.Cluster{}
}

func TestDemoRecoversEveryClusterAndCleansUp(t *testing.T) {
	t.Parallel()
	drilltest.AwaitRoom(t)
	var story strings.Builder
	dir := filepath.Join(t.TempDir(), "fleet")
	r, err := drill.Demo(t.Context(), drill.Options{Seed: uint64(time.Now().Unix()), Dir: dir, Binary: drilltest.Binary(t)}, &story)
	require.NoError(t, err)
	require.Empty(t, r.Failures(), "seed %d", r.Seed)
	require.Equal(t, 4, r.Summary.Writable.Clusters)
	require.Contains(t, story.String(), "has the freshest log")
	requireGone(t, dir)
}

func requireGone(t *testing.T, dir string) {
	require.NoDirExists(t, dir)
	commands, err := filepath.Glob("/proc/*/cmdline")
	require.NoError(t, err)
	for _, path := range commands {
		line, _ := os.ReadFile(path) // it may have ended
		require.NotContains(t, string(line), dir)
	}
}

func TestAnInterruptedRunLeavesNothing(t *testing.T) {
	t.Parallel()
	drilltest.AwaitRoom(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	sc, dir := drilltest.Scenario(t, zoneLoss), filepath.Join(t.TempDir(), "fleet")
	sc.Faults = []drill.Step{{Do: drill.Pause, Target: "z0"}, {Func: func(context.Context, *drill.Drill) error { interrupt(); return nil }}}
	_, err := drill.Run(ctx, sc, drill.Options{Dir: dir, Binary: drilltest.Binary(t)})
	require.ErrorIs(t, err, context.Canceled)
	requireGone(t, dir)
}

func TestADirectoryWithFilesIsLeftAlone(t *testing.T) {
	mine := filepath.Join(t.TempDir(), "mine")
	require.NoError(t, os.WriteFile(mine, nil, 0o600))
	_, err := drill.Run(t.Context(), drilltest.Scenario(t, zoneLoss), drill.Options{Dir: filepath.Dir(mine)})
	require.Equal(t, fleet.Invalid, fleet.ReasonOf(err))
	require.FileExists(t, mine)
}

// The checker's own tests use made-up histories. This one shows that real ones reach it.
func TestARunThatBreaksAPromiseHasNoNumber(t *testing.T) {
	t.Parallel()
	sc := drilltest.Scenario(t, zoneLoss)
	sc.Groups = append(sc.Groups, drill.Group{Name: "kept", Generation: drill.NewGeneration})
	sc.Faults = []drill.Step{
		{At: 2 * time.Second, Func: func(ctx context.Context, d *drill.Drill) error {
			_, err := d.Client("lost").Txn(ctx).Then(clientv3.OpPut("preload/000000007", "changed")).Commit()
			return err
		}},
		// The drill is not told of this, so it takes the cluster to have kept its quorum.
		{Func: func(ctx context.Context, d *drill.Drill) error { return d.Fleet.Kill(ctx, "z0", sim.Keep) }},
		{When: drill.WhenOpen, Group: "lost", Do: drill.AwaitWhole},
	}
	r := drilltest.Run(t, sc, drill.Options{})
	require.False(t, r.Summary.Passed)
	require.Nil(t, r.Summary.Writable)
	failures := strings.Join(r.Failures(), "\n")
	require.Contains(t, failures, "1 preloaded keys are missing or changed")
	require.Contains(t, failures, "lost kept its quorum, and went through generations")
	require.Contains(t, failures, "kept should have a new generation")
}

func TestFaultsByHandAndByPhase(t *testing.T) {
	t.Parallel()
	r := drilltest.Pass(t, drilltest.Scenario(t, `
fleet:
  rebalance: false
  clusters:
    - {name: disks, count: 2}
    - {name: twice, layout: [z0, z0, z1]}
groups:
  - {name: twice, generation: new}
faults:
  - {at: 1s, do: save, group: disks-0, members: followers, count: 1}
  - {do: signal, signal: STOP, group: disks-1, members: leader}
  - {after: 3s, do: rollback, group: disks-0, members: previous}
  - {do: signal, signal: CONT, group: disks-1, members: previous}
  - {do: whole}
  - {do: swap, group: disks, members: minority}
  - {do: whole}
  - {do: kill, target: z0}
  - {when: rewritten, do: signal, signal: KILL, group: twice, members: source}
`))
	require.True(t, find(t, r, "twice").LostQuorum)
	require.False(t, find(t, r, "disks-0").LostQuorum)
	require.True(t, find(t, r, "disks-1").Hit)
}

func TestACrowdComesBackFromARecoveryAndFromItsMembersDeath(t *testing.T) {
	t.Parallel()
	r := drilltest.Pass(t, drilltest.Scenario(t, `
fleet:
  rebalance: false
  clusters:
    - {name: lost, layout: [z0, z0, z1]}
    - {name: kept, layout: [z0, z1, z2]}
traffic:
  crowds: [{clusters: 1, clients: 150}, {clients: 50}]
groups: [{name: kept, generation: same}]
faults:
  - {at: 3s, do: signal, signal: KILL, group: kept, members: leader}
  - {do: whole}
  - {do: kill, target: z0}
`))
	require.Equal(t, 200, r.Summary.Crowd.Clients)
	require.Positive(t, r.Summary.Crowd.Writes)
	require.Positive(t, find(t, r, "lost").Crowd.Behind)
}

func TestBlockedAndOverridden(t *testing.T) {
	t.Parallel()
	r := drilltest.Pass(t, drilltest.Scenario(t, `
fleet:
  rebalance: false
  lease: 10s
  mirror: none
  clusters:
    - {name: waits, layout: [z0, z0, z1]}
    - {name: goes, layout: [z0, z0, z1]}
groups:
  - {name: waits, outcome: blocked}
  - {name: goes, outcome: overridden, data: 100KB}
faults:
  - {at: 2s, do: kill, target: z0, volumes: lose}
  - {do: override, group: goes}
`))
	require.Positive(t, find(t, r, "waits").Blocked.Revision)
	require.Equal(t, report.Never, find(t, r, "waits").Writable)
	require.NotEqual(t, report.Never, find(t, r, "goes").Writable)
	require.Zero(t, r.Summary.Writable.Clusters)
}

func TestContenders(t *testing.T) {
	t.Parallel()
	for _, name := range contender.Names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := drilltest.Scenario(t, zoneLoss)
			sc.Fleet.Clusters = append(sc.Fleet.Clusters, fleet.Spec{Name: "no-survivor", Members: 3, Layout: []string{"z0", "z0", "z0"}})
			r := drilltest.Run(t, sc, drill.Options{Contender: name})
			require.Empty(t, r.Problems)
			lost, kept := find(t, r, "lost"), find(t, r, "kept")
			require.GreaterOrEqual(t, time.Duration(lost.Writable), contender.Detection)
			require.NotEqual(t, report.Never, max(lost.Writable, lost.FullSize, kept.FullSize))
			require.Zero(t, kept.Lost)
			require.Equal(t, name != contender.Reattach, lost.TwoVoters > 0)
			require.Equal(t, name == contender.Restore, r.Costs.BackupBytesRead > 0)
			switch name {
			case contender.Reattach:
				require.Zero(t, lost.Lost)
			case contender.Restore:
				require.Positive(t, lost.Lost)
				require.Contains(t, strings.Join(r.Failures(), "\n"), history.RevisionBack)
			}
		})
	}
}

func TestShardsOfARunningFleetMerge(t *testing.T) {
	t.Parallel()
	drilltest.AwaitRoom(t)
	sc, dir := drilltest.Scenario(t, zoneLoss), drilltest.Dir(t)
	f, err := sim.Up(t.Context(), dir, sim.Options{File: &sc.Fleet, Binary: drilltest.Binary(t)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.Down(context.Background())) })

	// A run with no faults loads the data, so that the shards have little to do before they start.
	calm := sc
	calm.Faults = nil
	require.Empty(t, drilltest.Run(t, calm, drill.Options{Attach: true, Dir: dir}).Failures())

	sc.Faults[0].At = 5 * time.Second
	shards, failures, start := make([]*report.Report, 2), make([]error, 2), time.Now().Add(15*time.Second)
	var wg sync.WaitGroup
	for i := range shards {
		wg.Go(func() {
			shards[i], failures[i] = drill.Run(t.Context(), sc, drill.Options{Attach: true, Dir: dir, Seed: uint64(start.Unix()), Shard: 1 - i, Shards: 2, Start: start})
		})
	}
	wg.Wait()
	require.Equal(t, []error{nil, nil}, failures)
	r, err := report.Merge(shards)
	require.NoError(t, err)
	require.Empty(t, r.Failures())
	require.True(t, find(t, r, "lost").LostQuorum)
	require.True(t, find(t, r, "kept").Hit, "the shard that injects nothing knows what was hit")
	require.Equal(t, 1, r.Summary.Writable.Clusters)
	require.NotNil(t, find(t, r, "lost").Recovery, "it has its stages")
	require.Positive(t, r.Summary.OfLost.Limit.Least)
	require.Len(t, r.Summary.Hosts.Hosts, 1, "both shards ran on this one")
}

func TestEachDamageChangesTheVolume(t *testing.T) {
	t.Parallel()
	sc := drilltest.Scenario(t, `
fleet: {rebalance: false, clusters: [{name: a, count: 11}]}
traffic: {writesPerSecond: 110, spyEvery: 1s}
`)
	sc.Faults = []drill.Step{{At: 2 * time.Second, Do: drill.Wipe}, {Do: drill.Delete}, {Do: drill.Copy}}
	for _, damage := range []drill.Damage{
		drill.FlipLog, drill.TearLog, drill.CutLog, drill.NoLog, drill.BadDatabase, drill.NoDatabase, drill.BadManifest, drill.NoManifest,
	} {
		sc.Faults = append(sc.Faults, drill.Step{Do: drill.Corrupt, Damage: damage})
	}
	for i := range sc.Faults {
		sc.Faults[i].Group, sc.Faults[i].Members = fmt.Sprint("a-", i), drill.Minority
	}
	var intact []fleet.ClusterName
	r := drilltest.Run(t, sc, drill.Options{Settled: func(ctx context.Context, d *drill.Drill) error {
		for _, name := range d.Clusters("") {
			record, err := d.Record(ctx, name)
			if err != nil {
				return err
			}
			if record.Serial == 3 {
				intact = append(intact, name)
			}
		}
		return nil
	}})
	require.Empty(t, r.Failures())
	// A torn write is the one damage that a sound disk can have, so that member may carry on.
	require.Subset(t, []fleet.ClusterName{"a-4"}, intact, "every other damaged member was replaced")
}
