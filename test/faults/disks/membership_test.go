package disks

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/sim"
	"requorum/internal/node/volume"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func replace(ctx context.Context, d *drill.Drill, v fleet.VolumeID) error {
	_, err := access.Change(ctx, d.Admin, api.Replace, api.ReplaceRequest{Volume: v, Reason: "test"})
	return err
}

// Each cluster is replacing its third voter, and loses the other two at a different point of that.
func TestMembershipChangesInFlight(t *testing.T) {
	sc := drilltest.Scenario(t, `fleet: {rebalance: false, lease: 10s, clusters: [{name: a, count: 8, layout: [z0, z0, z1]}],
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 4, operators: 3}}`)
	sc.Groups = []drill.Group{{Name: "a", Data: 1 << 20, Generation: drill.NewGeneration}}
	changes := []fleet.ChangeKind{fleet.AddLearner, fleet.Remove, fleet.Promote}
	sc.Faults = []drill.Step{{At: calm, Each: func(ctx context.Context, d *drill.Drill, name fleet.ClusterName) error {
		members, err := d.Members(ctx, name, drill.All)
		if err != nil {
			return err
		}
		if err := replace(ctx, d, members[2].Volume); err != nil {
			return err
		}
		turn := slices.Index(d.Clusters(""), name)
		err = await(ctx, 2*time.Millisecond, func() error {
			r, err := d.Record(ctx, name)
			if err == nil && !r.Settled() && (r.Proposal == nil || slices.Index(changes, r.Proposal.Kind) < turn%len(changes)) {
				return fmt.Errorf("%s has not proposed %s", name, changes[turn%len(changes)])
			}
			return err
		})
		time.Sleep(time.Duration(turn/len(changes)) * 3 * time.Millisecond)
		// Paused members take the quorum with them, and so the change stays as far as it got.
		return errors.Join(err, d.Harm(ctx, members[:2], func() error { signal(syscall.SIGSTOP, pidsOf(members[:2]...)...); return nil }))
	}}, {Do: drill.Kill, Target: "z0"}, {Func: neverBlocked}}
	pass(t, sc)
}

// holdLearner replaces a follower, and stops the operators while its successor is still a learner.
// That can come too late, and is then done again.
func holdLearner(ctx context.Context, d *drill.Drill) (learner fleet.VolumeID, wake func(), _ error) {
	operators, err := processes(ctx, d, isOperator)
	wake = func() { signal(syscall.SIGCONT, operators...) }
	if err != nil {
		return "", wake, err
	}
	err = await(ctx, time.Second, func() error {
		wake()
		if r, err := d.Record(ctx, only); err != nil || !r.Settled() {
			return errors.Join(err, errors.New("the cluster is not whole"))
		}
		_, followers, err := roles(ctx, d, only)
		if err != nil {
			return err
		}
		if err := replace(ctx, d, followers[0].Volume); err != nil {
			return err
		}
		var r fleet.Cluster
		for r.Proposal == nil && !r.HasLearner() && ctx.Err() == nil {
			if r, err = d.Record(ctx, only); err != nil || r.Settled() {
				return errors.Join(err, errors.New("the replacement was missed"))
			}
		}
		for range 1000 {
			if list, err := d.Client(only).MemberList(ctx); err != nil || len(list.Members) > 3 {
				break
			}
		}
		signal(syscall.SIGSTOP, operators...)
		time.Sleep(3 * time.Second) // for a proposal that was on its way
		list, err := d.Client(only).MemberList(ctx)
		if err != nil {
			return err
		}
		for _, m := range list.Members {
			if m.IsLearner && m.Name != "" && len(list.Members) == 4 {
				learner = fleet.VolumeID(m.Name)
				return nil
			}
		}
		return errors.New("the learner was missed")
	})
	return learner, wake, err
}

// A learner makes no majority, but if it has the freshest log then that is the one to keep.
func TestALearnerIsTheOnlyHolderOfAWrite(t *testing.T) {
	const writes = 5
	var learner fleet.VolumeID
	sc := alone(t, drill.Group{Data: 16 << 20, Outcome: drill.Overridden},
		drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
			// Only an operator gives out a tenant's credentials, so they are fetched first.
			config, err := credentials(ctx, d, only)
			if err != nil {
				return err
			}
			var wake func()
			learner, wake, err = holdLearner(ctx, d)
			defer wake()
			if err != nil {
				return err
			}
			leader, others, err := roles(ctx, d, only)
			if err != nil {
				return err
			}
			followers := slices.DeleteFunc(others, func(m drill.Member) bool { return m.Volume == learner })
			client, err := dial(ctx, t, config, leader)
			if err != nil {
				return err
			}
			wakeAgents, err := stop(ctx, d, controls)
			defer wakeAgents()
			return errors.Join(err, kill(ctx, d, followers...), sendInVain(ctx, client, writes), killMachines(ctx, d, sim.Lose, leader, followers[0]))
		}},
		drill.Step{Do: drill.Override, ConfirmedStopped: true}, drill.Step{Do: drill.AwaitWhole},
		expectSources(func(sources []fleet.VolumeID) bool { return sources[0] == learner }),
		expectKeys(only, "tail/", writes))
	// The keepers stop with the agents, and a leader that had a mirror would then log none of the writes.
	sc.Fleet.Mirror = fleet.MirrorNone
	pass(t, sc)
}

// A follower is left so far behind that it needs a snapshot. It is killed while that arrives, and
// again once it has, before or just after it takes the database's place.
func TestACrashDuringASnapshotInstall(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]bool{"with a quorum": false, "as the others are lost": true} {
		t.Run(name, func(t *testing.T) {
			pass(t, alone(t, drill.Group{Data: 16 << 20}, drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
				leader, followers, err := roles(ctx, d, only)
				if err != nil {
					return err
				}
				wake, err := stop(ctx, d, controls)
				defer wake()
				if err = errors.Join(err, kill(ctx, d, followers[0])); err != nil {
					return err
				}
				for _, file := range []string{`tmp\d`, `\.snap\.db`} {
					// Each time, since on a busy machine the last kill may have come after a whole install.
					if err := outrun(ctx, d.Client(only)); err != nil {
						return err
					}
					if err := crashOn(ctx, d, followers[0], regexp.MustCompile(file)); err != nil {
						return err
					}
				}
				if lost { // so the interrupted volume is needed for a majority
					return errors.Join(killMachines(ctx, d, sim.Lose, leader), killMachines(ctx, d, sim.Keep, followers[1]))
				}
				return nil
			}}))
		})
	}
}

// outrun commits more entries than a leader keeps for a follower that is away.
func outrun(ctx context.Context, client *clientv3.Client) error {
	const entries, writers = 22_000, 200
	var group errgroup.Group
	for range writers {
		group.Go(func() error {
			for range entries / writers {
				if err := await(ctx, time.Millisecond, func() error { _, err := client.Delete(ctx, "absent"); return err }); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// crashOn has a dead member's agent restart it, and kills it when a file whose name matches
// appears beside its database. The agent is stopped before and after.
func crashOn(ctx context.Context, d *drill.Drill, m drill.Member, name *regexp.Regexp) error {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return err
	}
	events := os.NewFile(uintptr(fd), "inotify")
	defer events.Close()
	_, watchErr := unix.InotifyAddWatch(fd, filepath.Join(volume.DataDir(m.Dir), "member", "snap"), unix.IN_CREATE|unix.IN_MOVED_TO)
	agents, err := processes(ctx, d, agentsOf(m))
	if err = errors.Join(err, watchErr, events.SetReadDeadline(time.Now().Add(patience))); err != nil {
		return err
	}
	signal(syscall.SIGCONT, agents...)
	var pids []int
	err = await(ctx, time.Millisecond, func() (err error) {
		if pids, err = processes(ctx, d, func(p sim.Process) bool { return p.Name == string(m.Volume) }); len(pids) == 0 {
			return errors.Join(err, errors.New("the member was not restarted"))
		}
		return nil
	})
	if err != nil {
		return err
	}
	m.PID = pids[0]
	signal(syscall.SIGSTOP, agents...)
	for seen := make([]byte, 4096); !name.Match(seen); {
		if _, err := events.Read(seen); err != nil {
			return fmt.Errorf("%s was sent no snapshot: %w", m.Volume, err)
		}
	}
	signal(syscall.SIGKILL, m.PID)
	return kill(ctx, d, m)
}
