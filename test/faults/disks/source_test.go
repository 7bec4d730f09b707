package disks

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/disk"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
)

// only is the cluster in a fleet of one.
const only = "a"

// alone is a fleet of one cluster. Its lease outlasts any time for which a test stops the operators.
func alone(t *testing.T, group drill.Group, faults ...drill.Step) drill.Scenario {
	sc := drilltest.Scenario(t, `fleet: {rebalance: false, lease: 10m, clusters: [{name: a, layout: [z0, z1, z2]}],
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 3, operators: 3}}`)
	group.Name, sc.Faults = only, faults
	sc.Groups, sc.Faults[0].At = []drill.Group{group}, max(faults[0].At, calm)
	return sc
}

func logOf(m drill.Member) (fleet.Position, error) {
	found, err := etcddir.Read(volume.DataDir(m.Dir))
	if err != nil {
		return fleet.Position{}, err
	}
	return found.Log.Last, nil
}

// stranded is a leader with a tail that no follower has. The followers are dead, and every agent and
// operator is stopped until wake is called.
type stranded struct {
	leader    drill.Member
	followers []drill.Member
	wake      func()
}

// strand kills a cluster's followers, and sends its leader writes that it can log but not commit.
func strand(ctx context.Context, t *testing.T, d *drill.Drill, writes int) (s stranded, err error) {
	s.wake = func() {}
	if s.leader, s.followers, err = roles(ctx, d, only); err != nil {
		return s, err
	}
	client, err := connect(ctx, t, d, s.leader)
	if err != nil {
		return s, err
	}
	if s.wake, err = stop(ctx, d, controls); err != nil {
		return s, err
	}
	if err := kill(ctx, d, s.followers...); err != nil {
		return s, err
	}
	return s, sendInVain(ctx, client, writes)
}

// fault is something that is done to a running fleet.
type fault = func(context.Context, *drill.Drill) error

// then strands the leader, and does more harm before the agents and operators wake.
func (s *stranded) then(t *testing.T, writes int, harm fault) fault {
	return func(ctx context.Context, d *drill.Drill) (err error) {
		*s, err = strand(ctx, t, d, writes)
		defer s.wake()
		if err != nil {
			return err
		}
		return harm(ctx, d)
	}
}

// hang stops the leader for good, so that its seal kills it. One that ran on would need no rewrite and no boot.
func (s *stranded) hang(ctx context.Context, d *drill.Drill) error {
	_, err := stop(ctx, d, func(p sim.Process) bool { return p.PID == s.leader.PID })
	return err
}

// withBadPage strands a leader, spoils a page of its database, and harms its followers.
func (s *stranded) withBadPage(t *testing.T, harm fault) drill.Step {
	return drill.Step{At: floorsSettle, Func: s.then(t, 10, func(ctx context.Context, d *drill.Drill) error {
		return errors.Join(s.hang(ctx, d), spoilOldPage(s.leader.Dir), harm(ctx, d))
	})}
}

// withFullDisk strands a leader, leaves it no room for a new log, and harms its followers.
func (s *stranded) withFullDisk(t *testing.T, harm fault) drill.Step {
	return drill.Step{Func: s.then(t, 200, func(ctx context.Context, d *drill.Drill) error {
		return errors.Join(s.hang(ctx, d), limitFiles(ctx, d, s.leader, 4096), harm(ctx, d))
	})}
}

// lastFollowerReturns revives a follower once the source is chosen. Sooner, the followers could be a
// majority before the leader has testified, and it would never be tried.
func (s *stranded) lastFollowerReturns() drill.Step {
	return drill.Step{When: drill.WhenDecided, Func: func(ctx context.Context, d *drill.Drill) error {
		return d.Fleet.Revive(ctx, string(s.followers[1].Machine))
	}}
}

// sendInVain sends writes under tail/, none of which may be acknowledged.
func sendInVain(ctx context.Context, client *clientv3.Client, writes int) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var group sync.WaitGroup
	failures := make([]error, writes)
	for i := range writes {
		group.Go(func() {
			if _, err := client.Put(ctx, fmt.Sprint("tail/", i), ""); err == nil {
				failures[i] = errors.New("a write was acknowledged without a quorum")
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

// expectSources checks which volumes the generations after the first began from.
func expectSources(check func(sources []fleet.VolumeID) bool) drill.Step {
	return drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
		all, err := certificates(ctx, d, only)
		var sources []fleet.VolumeID
		for _, c := range all {
			if c.Generation > 1 {
				sources = append(sources, c.Origin.Source)
			}
		}
		if err == nil && !check(sources) {
			return fmt.Errorf("the sources were %v", sources)
		}
		return err
	}}
}

// The page is not read until the source boots. It must be tried once, and never again. Its log still counts, so no override is needed.
func TestTheFreshestVolumeHasABadPage(t *testing.T) {
	t.Parallel()
	for name, third := range map[string]sim.Volumes{"two others are sound": sim.Unreachable, "one other is sound": sim.Lose} {
		t.Run(name, func(t *testing.T) {
			var s stranded
			sc := alone(t, drill.Group{Data: 256 << 10}, s.withBadPage(t, func(ctx context.Context, d *drill.Drill) error {
				return errors.Join(killMachines(ctx, d, sim.Keep, s.followers[0]), killMachines(ctx, d, third, s.followers[1]))
			}))
			if third == sim.Unreachable {
				sc.Faults = append(sc.Faults, s.lastFollowerReturns())
			}
			sc.Faults = append(sc.Faults, drill.Step{Do: drill.AwaitWhole}, expectSources(func(sources []fleet.VolumeID) bool {
				return len(sources) == 2 && sources[0] == s.leader.Volume && sources[1] != s.leader.Volume
			}))
			pass(t, sc)
		})
	}
}

// An override gives up on every volume but one, so it must not choose one that can't boot.
func TestAnOverrideAvoidsABadPage(t *testing.T) {
	var s stranded
	sc := alone(t, drill.Group{Data: 256 << 10, Outcome: drill.Overridden},
		s.withBadPage(t, func(ctx context.Context, d *drill.Drill) error {
			return errors.Join(drill.FlipLog.Apply(s.followers[0].Dir), disk.Empty(s.followers[1].Dir))
		}),
		drill.Step{Do: drill.Override}, drill.Step{Do: drill.AwaitWhole},
		expectSources(func(sources []fleet.VolumeID) bool { return len(sources) == 1 && sources[0] == s.followers[0].Volume }))
	pass(t, sc)
}

// limitFiles bounds the size of the files that a member's agent can write.
func limitFiles(ctx context.Context, d *drill.Drill, m drill.Member, bytes uint64) error {
	agents, err := processes(ctx, d, agentsOf(m))
	if err != nil {
		return err
	}
	return unix.Prlimit(agents[0], unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil)
}

// limitAllFiles does that for every agent that runs.
func limitAllFiles(ctx context.Context, d *drill.Drill, bytes uint64) error {
	agents, err := processes(ctx, d, func(p sim.Process) bool { return p.Role == drill.AgentProcess && p.PID > 0 })
	for _, pid := range agents {
		err = errors.Join(err, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
	}
	return err
}

// No copy can be rewritten and nothing is archived, so the cluster is blocked until there is room. The tries cost no generation.
func TestEveryPossibleSourceIsFull(t *testing.T) {
	var s stranded
	sc := alone(t, drill.Group{},
		s.withFullDisk(t, func(ctx context.Context, d *drill.Drill) error {
			return errors.Join(limitAllFiles(ctx, d, 4096), killMachines(ctx, d, sim.Keep, s.followers[0]), killMachines(ctx, d, sim.Lose, s.followers[1]))
		}),
		drill.Step{When: drill.WhenDecided, Func: func(ctx context.Context, d *drill.Drill) error {
			err := awaitReason(ctx, d, only, fleet.Unchecked, s.leader)
			time.Sleep(15 * time.Second)
			return errors.Join(err, limitAllFiles(ctx, d, unix.RLIM_INFINITY))
		}},
		drill.Step{Do: drill.AwaitWhole},
		expectSources(func(sources []fleet.VolumeID) bool { return len(sources) == 1 && sources[0] == s.leader.Volume }))
	sc.AgentFlags = []string{"--archive-every=0"}
	pass(t, sc)
}

// The majority needs its log, and the only other volume lacks its last entries. That one is topped up from it.
func TestAFullVolumeStillGivesItsLog(t *testing.T) {
	var s stranded
	pass(t, alone(t, drill.Group{},
		s.withFullDisk(t, func(ctx context.Context, d *drill.Drill) error {
			return errors.Join(killMachines(ctx, d, sim.Keep, s.followers[0]), killMachines(ctx, d, sim.Lose, s.followers[1]))
		}),
		drill.Step{When: drill.WhenOpen, Func: func(ctx context.Context, d *drill.Drill) error {
			return limitFiles(ctx, d, s.leader, unix.RLIM_INFINITY)
		}},
		drill.Step{Do: drill.AwaitWhole},
		expectSources(func(sources []fleet.VolumeID) bool {
			return slices.Equal(sources, []fleet.VolumeID{s.leader.Volume, s.followers[0].Volume})
		})))
}

// It can be sealed and read, and has no room for its new log.
func TestTheFreshestVolumeIsFull(t *testing.T) {
	var s stranded
	pass(t, alone(t, drill.Group{},
		s.withFullDisk(t, func(ctx context.Context, d *drill.Drill) error {
			return errors.Join(killMachines(ctx, d, sim.Keep, s.followers[0]), killMachines(ctx, d, sim.Unreachable, s.followers[1]))
		}),
		s.lastFollowerReturns(),
		drill.Step{When: drill.WhenOpen, Func: func(ctx context.Context, d *drill.Drill) error {
			return limitFiles(ctx, d, s.leader, unix.RLIM_INFINITY)
		}},
		expectSources(func(sources []fleet.VolumeID) bool {
			return len(sources) == 2 && sources[0] == s.leader.Volume && sources[1] != s.leader.Volume
		})))
}

// The deposed leader runs, and so may be the base. Its tail must then make way for its successor's.
func TestADeposedLeaderWithTheLongestLogDoesNotDecideTheHistory(t *testing.T) {
	var s stranded
	var newest fleet.Position
	r := pass(t, alone(t, drill.Group{Generation: drill.NewGeneration},
		drill.Step{Func: s.then(t, 2000, func(ctx context.Context, d *drill.Drill) error {
			agents, err := processes(ctx, d, agentsOf(s.followers...))
			if err = errors.Join(err, kill(ctx, d, s.leader)); err != nil {
				return err
			}
			signal(unix.SIGCONT, agents...) // they restart the followers, which elect another
			if err := errors.Join(put(ctx, d.Client(only), "after"), killMachines(ctx, d, sim.Keep, s.followers[0]), killMachines(ctx, d, sim.Lose, s.followers[1])); err != nil {
				return err
			}
			longest, err := logOf(s.leader)
			var newestErr error
			newest, newestErr = logOf(s.followers[0])
			if longest.Index <= newest.Index || longest.Term >= newest.Term {
				return fmt.Errorf("the deposed leader's log ends at %v, and its successor's at %v", longest, newest)
			}
			return errors.Join(err, newestErr)
		})},
		drill.Step{Do: drill.AwaitWhole},
		drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
			all, err := certificates(ctx, d, only)
			if err == nil && all[1].Origin.Log.Last != newest {
				return fmt.Errorf("the history ends at %v, and the successor's log at %v", all[1].Origin.Log.Last, newest)
			}
			return err
		}},
		expectKeys(only, "after", 1), expectKeys(only, "tail/", 0)))
	require.True(t, r.Clusters[0].LostQuorum)
}

// The follower fails for want of room, and lacks the tail. Once that is lost with the leader's volume, it can have no turn.
func TestAnOverrideGoesOnFromAMemberThatOnceFailed(t *testing.T) {
	var s stranded
	pass(t, alone(t, drill.Group{Outcome: drill.Overridden},
		s.withFullDisk(t, func(ctx context.Context, d *drill.Drill) error {
			return errors.Join(limitAllFiles(ctx, d, 4096), killMachines(ctx, d, sim.Keep, s.followers[0]), killMachines(ctx, d, sim.Lose, s.followers[1]))
		}),
		drill.Step{When: drill.WhenDecided, Func: func(ctx context.Context, d *drill.Drill) error {
			err := awaitLook(ctx, d, func(look message.Assessment) bool {
				m := look.Record.Member(s.followers[0].Volume)
				return m != nil && m.Failed != 0
			})
			return errors.Join(err, killMachines(ctx, d, sim.Lose, s.leader), limitAllFiles(ctx, d, unix.RLIM_INFINITY))
		}},
		drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
			return awaitLook(ctx, d, func(look message.Assessment) bool {
				return look.Record.Phase == fleet.Closing && look.Block != nil && look.Block.Source == s.followers[0].Volume
			})
		}},
		drill.Step{Do: drill.Override, ConfirmedStopped: true}, drill.Step{Do: drill.AwaitWhole}))
}

func awaitLook(ctx context.Context, d *drill.Drill, wanted func(message.Assessment) bool) error {
	return await(ctx, 250*time.Millisecond, func() error {
		look, err := d.Admin.Assess(ctx, only)
		if err == nil && !wanted(look) {
			return fmt.Errorf("%s (%+v)", look.Conclusion, look.Block)
		}
		return err
	})
}
