package disks

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// overridden takes the mirrors away, since with them no override would be needed.
func (s *sleepers) overridden() {
	s.Fleet.Mirror = fleet.MirrorNone
	s.Groups = []drill.Group{{Name: "three", Outcome: drill.Overridden}, {Name: "five", Outcome: drill.Overridden}}
	s.Faults = append(s.Faults, drill.Step{Do: drill.Pause, Target: "z0", Volumes: sim.Unreachable}, drill.Step{Do: drill.Override})
}

// It has its disks and a quorum of its own, so only its lease can have shut it.
func TestAnOverriddenMajorityWakesLaterAndRefusesEverything(t *testing.T) {
	s := newSleepers(t, 5*time.Second)
	s.overridden()
	s.Faults = append(s.Faults, drill.Step{Do: drill.AwaitWhole}, drill.Step{Each: s.wake}, drill.Step{Do: drill.Resume, Target: "z0"})
	pass(t, s.Scenario)
}

// Its lease is still good and its volumes still seem mounted, as after a forced detach in a cloud. It
// exchanges heartbeats, so only the want of a commit can shut it.
func TestAMajorityCutOffFromItsDisksWakesAndRefusesEverything(t *testing.T) {
	s := newSleepers(t, 10*time.Minute)
	s.overridden()
	// The first write would end it. So the traffic is probes alone, and none is left in its sockets
	// or in its database's batch. It is sent writes only once it has had time to answer reads.
	s.holdWrites = 3 * time.Second
	s.Writes, s.SpyEvery, s.Faults[2].ConfirmedStopped = 16, 0, true
	s.Faults[1] = drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
		gateways, err := processes(ctx, d, func(p sim.Process) bool { return p.Role == proc.Gateway })
		signal(syscall.SIGSTOP, gateways...)
		defer signal(syscall.SIGKILL, gateways...) // and its host restarts it
		time.Sleep(floorsSettle)
		return errors.Join(err, d.Fleet.Pause(ctx, "z0", sim.Unreachable))
	}}
	s.Groups[0].Generation, s.Groups[1].Generation = drill.NewGeneration, drill.NewGeneration
	s.Faults = append(s.Faults, drill.Step{Do: drill.AwaitWhole}, drill.Step{Each: func(ctx context.Context, d *drill.Drill, name fleet.ClusterName) (err error) {
		for _, z := range s.zombies[name] {
			err = errors.Join(err, unix.Prlimit(z.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
		}
		return errors.Join(err, s.wake(ctx, d, name))
	}})
	pass(t, s.Scenario)
}

// The lease is longer than the test would wait.
func TestAnOverrideWaitsUntilTheMissingAreConfirmedStopped(t *testing.T) {
	pass(t, alone(t, drill.Group{Outcome: drill.Overridden},
		drill.Step{Do: drill.Kill, Group: only, Members: drill.Majority, Volumes: sim.Unreachable},
		drill.Step{Do: drill.Override},
		drill.Step{After: 3 * time.Second, Func: func(ctx context.Context, d *drill.Drill) error {
			r, err := d.Record(ctx, only)
			if err != nil || r.Override == nil || r.Generation != 1 {
				return errors.Join(err, fmt.Errorf("the override did not wait: %+v", r))
			}
			_, err = access.Change(ctx, d.Admin, api.GiveOverride, message.OverrideRequest{Cluster: only, Plan: r.Override.Plan, Reason: "test", ConfirmedStopped: true})
			return err
		}},
		drill.Step{Do: drill.AwaitWhole}, drill.Step{Do: drill.Revive, Target: drill.All}))
}

func TestAnOperatorThatTakesOverAnOverrideWaitsAWholeLeaseAgain(t *testing.T) {
	const lease = 15 * time.Second
	var first fleet.OperatorID
	var killed time.Time
	sc := alone(t, drill.Group{Outcome: drill.Overridden},
		// This recovery shows which operator owns the cluster.
		drill.Step{Do: drill.Kill, Group: only, Members: drill.Majority}, drill.Step{Do: drill.AwaitWhole},
		drill.Step{Do: drill.Pause, Group: only, Members: drill.Majority, Volumes: sim.Unreachable},
		drill.Step{Do: drill.Override},
		drill.Step{After: lease / 4, Func: func(ctx context.Context, d *drill.Drill) (err error) {
			if first, err = owner(ctx, d); err != nil {
				return err
			}
			killed = time.Now()
			return d.Fleet.Kill(ctx, string(first), sim.Keep)
		}},
		drill.Step{Do: drill.AwaitWhole}, drill.Step{Do: drill.Resume, Target: drill.All},
		drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
			all, err := certificates(ctx, d, only)
			for _, c := range all {
				if c.Override != nil && (c.By == first || c.At.Sub(killed) < lease) {
					return fmt.Errorf("%s carried out the override %s after %s was killed", c.By, c.At.Sub(killed), first)
				}
			}
			return err
		}})
	sc.Fleet.Lease = lease
	pass(t, sc)
}

// No volume counts, and the best of them still has most of the writes.
func TestAnOverrideWhenEveryVolumeIsBad(t *testing.T) {
	sc := drilltest.Scenario(t, `
fleet: {rebalance: false, lease: 5s, topology: {zones: 4, racksPerZone: 1, machinesPerRack: 2, operators: 3}, clusters: [
  {name: old, layout: [z0, z1, z2]}, {name: flipped, layout: [z0, z1, z2]}, {name: cut, layout: [z0, z1, z2]}, {name: last, layout: [z3, z3, z1]}]}
groups:
  - {name: old, outcome: overridden}
  - {name: flipped, outcome: overridden}
  - {name: cut, outcome: overridden}
  - {name: last, outcome: overridden}
faults:
  - {at: 2s, do: save, group: old}
  - {after: 5s, do: rollback, group: old}
  - {do: corrupt, damage: flip-log, group: flipped}
  - {do: corrupt, damage: cut-log, group: cut}
  - {do: override}
`)
	sc.Faults = slices.Insert(sc.Faults, len(sc.Faults)-1, drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
		lost, lostErr := d.Members(ctx, "last", "z3")
		survivors, err := d.Members(ctx, "last", "z1")
		if err = errors.Join(lostErr, err); err != nil {
			return err
		}
		// The cluster would otherwise recover before its survivor is damaged.
		wake, err := stop(ctx, d, controls)
		defer wake()
		return errors.Join(err, killMachines(ctx, d, sim.Lose, lost...), kill(ctx, d, survivors...), drill.FlipLog.Apply(survivors[0].Dir))
	}})
	for _, c := range pass(t, sc).Clusters {
		require.Greater(t, c.Blocked.Revision, fleet.Revision(1), c.Name)
	}
}
