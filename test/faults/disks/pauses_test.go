package disks

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/sim"
)

var steps = []drill.Phase{
	drill.WhenClosing, drill.WhenSealed, drill.WhenDecided, drill.WhenRewritten, drill.WhenLearner, drill.WhenPromoted, drill.WhenOpen,
}

// The lengths straddle an election, the wait for a hung member, and the wait before it is restarted.
func TestMembersPauseAndWake(t *testing.T) {
	type nap struct {
		who    string
		length time.Duration
	}
	naps, text := map[fleet.ClusterName]nap{}, "traffic: {writesPerSecond: 240}\nfleet:\n  rebalance: false\n  clusters:\n"
	for _, who := range []string{drill.Leader, drill.Majority, drill.All} {
		for i, seconds := range []float64{1, 3.2, 4.5, 12} {
			name := fmt.Sprint(who, i)
			naps[fleet.ClusterName(name)] = nap{who, time.Duration(seconds * float64(time.Second))}
			text += fmt.Sprintf("    - {name: %s, members: %d}\n", name, 3+2*(i%2))
		}
	}
	sc := drilltest.Scenario(t, text)
	sc.Faults = []drill.Step{{At: calm, Each: func(ctx context.Context, d *drill.Drill, name fleet.ClusterName) error {
		members, err := d.Members(ctx, name, naps[name].who)
		if err != nil {
			return err
		}
		defer signal(syscall.SIGCONT, pidsOf(members...)...)
		defer time.Sleep(naps[name].length)
		return d.Harm(ctx, members, func() error { signal(syscall.SIGSTOP, pidsOf(members...)...); return nil })
	}}}
	pass(t, sc)
}

func TestMachinesWakeAtEachStepOfARecovery(t *testing.T) {
	sc := alone(t, drill.Group{Generation: drill.NewGeneration}, drill.Step{Do: drill.AwaitWhole})
	for _, step := range steps {
		sc.Faults = append(sc.Faults,
			drill.Step{Do: drill.Pause, Group: only, Members: drill.Majority},
			drill.Step{When: step, Do: drill.Resume, Target: drill.All}, drill.Step{Do: drill.AwaitWhole})
	}
	pass(t, sc)
}

// owner is the operator that decided the cluster's newest generation.
func owner(ctx context.Context, d *drill.Drill) (fleet.OperatorID, error) {
	all, err := certificates(ctx, d, only)
	if err != nil {
		return "", err
	}
	return all[len(all)-1].By, nil
}

// It sleeps until another has finished the recovery, or wakes while that one is at work.
func TestTheOperatorPausesAtEachStepOfARecovery(t *testing.T) {
	sc := alone(t, drill.Group{Generation: drill.NewGeneration}, drill.Step{Do: drill.AwaitWhole})
	var pids []int
	sc.Faults = append(sc.Faults, drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
		id, err := owner(ctx, d)
		if err == nil {
			pids, err = processes(ctx, d, func(p sim.Process) bool { return p.Name == string(id) })
		}
		return err
	}})
	for i, step := range steps {
		sc.Faults = append(sc.Faults,
			drill.Step{Do: drill.Kill, Group: only, Members: drill.Majority},
			drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
				_, err := d.Await(ctx, only, step)
				signal(syscall.SIGSTOP, pids...)
				defer signal(syscall.SIGCONT, pids...)
				if time.Sleep(time.Second); i%2 == 0 && err == nil {
					_, err = d.Await(ctx, only, drill.WhenOpen)
				}
				return err
			}},
			drill.Step{Do: drill.Revive, Target: drill.All}, drill.Step{Do: drill.AwaitWhole})
	}
	pass(t, sc)
}

// zombie is a member that will run again after its generation has ended, and a client that stays on it.
type zombie struct {
	drill.Member
	client *clientv3.Client
	lease  clientv3.LeaseID
	watch  clientv3.WatchChan
}

// haunt connects a client to each member in a zone, and leaves it with a lease and a watch.
func haunt(ctx context.Context, t *testing.T, d *drill.Drill, name fleet.ClusterName, zone string) (all []zombie, _ error) {
	members, err := d.Members(ctx, name, zone)
	if err != nil {
		return nil, err
	}
	for _, m := range members {
		z := zombie{Member: m}
		if z.client, err = connect(ctx, t, d, m); err != nil {
			return nil, err
		}
		lease, err := z.client.Grant(ctx, int64(time.Hour.Seconds()))
		if err != nil {
			return nil, err
		}
		z.lease, z.watch = lease.ID, z.client.Watch(t.Context(), "haunted", clientv3.WithCreatedNotify())
		if created := <-z.watch; !created.Created {
			return nil, fmt.Errorf("%s refused a watch: %w", m.Volume, created.Err())
		}
		all = append(all, z)
	}
	return all, nil
}

// calls are all the ways to learn something from a member, or to change it. Each is nil if answered.
func (z zombie) calls() map[string]func(context.Context) error {
	c, errOf := z.client, func(_ any, err error) error { return err }
	heard := func(ctx context.Context, watch clientv3.WatchChan) error {
		select {
		case reply, open := <-watch:
			if open && !reply.Canceled {
				return reply.Err()
			}
			return errors.New("the watch ended")
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return map[string]func(context.Context) error{
		"read":              func(ctx context.Context) error { return errOf(c.Get(ctx, "haunted")) },
		"serializable read": func(ctx context.Context) error { return errOf(c.Get(ctx, "haunted", clientv3.WithSerializable())) },
		"comparison": func(ctx context.Context) error {
			return errOf(c.Txn(ctx).If(clientv3.Compare(clientv3.Version("haunted"), "=", 0)).Commit())
		},
		"new watch": func(ctx context.Context) error {
			return heard(ctx, c.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(1)))
		},
		"old watch": func(ctx context.Context) error {
			go func() { _ = c.RequestProgress(ctx) }() // only the reply matters
			return heard(ctx, z.watch)
		},
		"keep-alive":   func(ctx context.Context) error { return errOf(c.KeepAliveOnce(ctx, z.lease)) },
		"time to live": func(ctx context.Context) error { return errOf(c.TimeToLive(ctx, z.lease)) },
		"lease list":   func(ctx context.Context) error { return errOf(c.Leases(ctx)) },
		"lease grant":  func(ctx context.Context) error { return errOf(c.Grant(ctx, 60)) },
		"put":          func(ctx context.Context) error { return errOf(c.Put(ctx, "haunted", "stale")) },
		"delete":       func(ctx context.Context) error { return errOf(c.Delete(ctx, "haunted")) },
	}
}

var writes = []string{"put", "delete", "lease grant"}

// raise wakes paused members, and not the agents that would kill them. Every kind of call is waiting
// for each when it wakes, unless the writes are held back, and is made again for longer than an
// election takes. None may be answered.
func raise(ctx context.Context, d *drill.Drill, zombies []zombie, holdWrites time.Duration) error {
	var pids []int
	for _, z := range zombies {
		pids = append(pids, z.PID)
	}
	if asleep, err := processes(ctx, d, func(p sim.Process) bool { return p.Paused && slices.Contains(pids, p.PID) }); len(asleep) != len(pids) {
		return errors.Join(err, fmt.Errorf("only %v of %v are left to wake", asleep, pids))
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	var group sync.WaitGroup
	var mu sync.Mutex
	var answered []string
	for _, z := range zombies {
		for name, call := range z.calls() {
			group.Go(func() {
				if slices.Contains(writes, name) {
					time.Sleep(holdWrites)
				}
				for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
					if call(ctx) == nil {
						mu.Lock()
						defer mu.Unlock()
						answered = append(answered, fmt.Sprintf("%s answered a %s", z.Volume, name))
						return
					}
				}
			})
		}
	}
	time.Sleep(200 * time.Millisecond)
	signal(syscall.SIGCONT, pids...)
	if group.Wait(); answered != nil {
		return errors.New(strings.Join(answered, "; "))
	}
	return nil
}

// sleepers is a fleet whose majorities are in z0, with a client on each member there.
type sleepers struct {
	drill.Scenario
	mu      sync.Mutex
	zombies map[fleet.ClusterName][]zombie
	// holdWrites is how long after the reads the first write is sent to them.
	holdWrites time.Duration
}

func newSleepers(t *testing.T, lease time.Duration) *sleepers {
	s := &sleepers{zombies: map[fleet.ClusterName][]zombie{}, Scenario: drilltest.Scenario(t, fmt.Sprintf(`fleet: {rebalance: false, lease: %s,
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 3, operators: 3},
  clusters: [{name: three, count: 2, layout: [z0, z0, z1]}, {name: five, count: 2, members: 5, layout: [z0, z0, z0, z1, z2]}]}`, lease))}
	s.Faults = []drill.Step{{At: calm, Each: func(ctx context.Context, d *drill.Drill, name fleet.ClusterName) error {
		zombies, err := haunt(ctx, t, d, name, "z0")
		s.mu.Lock()
		defer s.mu.Unlock()
		s.zombies[name] = zombies
		return err
	}}}
	return s
}

// wake has the successor change a key, and then raises the old majority.
func (s *sleepers) wake(ctx context.Context, d *drill.Drill, name fleet.ClusterName) error {
	if err := put(ctx, d.Client(name), "haunted"); err != nil {
		return err
	}
	return raise(ctx, d, s.zombies[name], s.holdWrites)
}

// Their leases are still good. They find that their volumes have left, and must answer nothing until then.
func TestADetachedMajorityRunsAgainAndRefusesEverything(t *testing.T) {
	s := newSleepers(t, 10*time.Minute)
	s.Faults = append(s.Faults, drill.Step{Do: drill.Pause, Target: "z0"}, drill.Step{Do: drill.AwaitWhole},
		drill.Step{Each: s.wake}, drill.Step{Do: drill.Resume, Target: "z0"})
	pass(t, s.Scenario)
}
