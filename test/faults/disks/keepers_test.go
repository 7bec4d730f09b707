package disks

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/sim"
	"requorum/internal/node/volume"
)

// A write reaches the leader, one follower and their mirrors, and the power fails before any agent hears of it. The
// leader's volume is destroyed and the follower's undoes the write. The keepers are the last machines to return.
func TestAVolumeThatUndoesAWriteInAPowerCutWaitsForItsKeeper(t *testing.T) {
	t.Parallel()
	// One that starts in place is topped up from its mirror, and needs no recovery.
	for where, generation := range map[string]drill.Renewal{"in place": drill.SameGeneration, "moved": drill.NewGeneration} {
		t.Run(where, func(t *testing.T) {
			sc := alone(t, drill.Group{Generation: generation}, drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
				cut, err := undoInPowerCut(ctx, t, d)
				defer cut.wake()
				if err != nil {
					return err
				}
				if err = d.Fleet.Revive(ctx, string(cut.behind.Machine)); where == "in place" {
					err = errors.Join(err, d.Fleet.Revive(ctx, string(cut.undone.Machine)))
				} else {
					err = errors.Join(err, moveAway(ctx, d, cut.undone.Volume, cut.machines...))
				}
				cut.wake()
				time.Sleep(10 * time.Second)
				return errors.Join(err, d.Fleet.Revive(ctx, drill.All))
			}}, drill.Step{Func: func(ctx context.Context, d *drill.Drill) error { return put(ctx, d.Client(only), "later") }},
				expectKeys(only, "last", 1))
			sc.Fleet.Mirror = fleet.MirrorAll
			pass(t, sc)
		})
	}
}

// powerCut has the members' machines and the keepers off, and the operators stopped until wake is called.
type powerCut struct {
	leader, undone, behind drill.Member
	machines               []fleet.MachineID
	wake                   func()
	// again, if set, is asked after the write whether it must be made anew.
	again func() (bool, error)
}

func undoInPowerCut(ctx context.Context, t *testing.T, d *drill.Drill) (cut powerCut, err error) {
	cut.wake = func() {}
	if cut.machines, err = awaitKeepersApart(ctx, d); err != nil {
		return cut, err
	}
	err = cut.strike(ctx, t, d, sim.Lose, cut.machines[3:]...)
	return cut, err
}

// strike has the write acknowledged and undone. leaders is what becomes of the leader's volume.
func (cut *powerCut) strike(ctx context.Context, t *testing.T, d *drill.Drill, leaders sim.Volumes, keepers ...fleet.MachineID) error {
	leader, followers, err := roles(ctx, d, only)
	if err != nil {
		return err
	}
	client, err := connect(ctx, t, d, leader)
	if err != nil {
		return err
	}
	cut.leader, cut.undone, cut.behind = leader, followers[0], followers[1]
	cut.wake, err = stop(ctx, d, isOperator)
	_, agentsErr := stop(ctx, d, agentsOf(leader, cut.undone, cut.behind))
	if err = errors.Join(err, agentsErr, killMachines(ctx, d, sim.Keep, cut.behind)); err != nil {
		return err
	}
	data, old := volume.DataDir(cut.undone.Dir), filepath.Join(t.TempDir(), "old")
	for again := true; again && err == nil; {
		wake, stopErr := stop(ctx, d, func(p sim.Process) bool { return p.PID == cut.undone.PID })
		err = errors.Join(stopErr, os.RemoveAll(old), os.CopyFS(old, os.DirFS(data)))
		wake()
		err = errors.Join(err, put(ctx, client, "last"))
		if again = false; err == nil && cut.again != nil {
			again, err = cut.again()
		}
	}
	err = errors.Join(err, killMachines(ctx, d, sim.Keep, cut.undone), killMachines(ctx, d, leaders, leader))
	for _, keeper := range keepers {
		err = errors.Join(err, d.Fleet.Kill(ctx, string(keeper), sim.Keep))
	}
	// A promise is not synced, so it goes with the power.
	promise := filepath.Join(d.Fleet.MachineDir(cut.undone.Machine).State(), "promises", string(cut.undone.Volume))
	return errors.Join(err, os.Remove(promise), os.RemoveAll(data), os.CopyFS(data, os.DirFS(old)))
}

// awaitKeepersApart returns the three members' machines and then their keepers, once no member's machine is one.
func awaitKeepersApart(ctx context.Context, d *drill.Drill) (machines []fleet.MachineID, err error) {
	err = await(ctx, 100*time.Millisecond, func() error {
		c, err := d.Record(ctx, only)
		if machines = nil; err != nil || len(c.Members) != 3 || len(c.Mirrors) != 3 {
			return errors.Join(err, fmt.Errorf("it has %d members and %d mirrors", len(c.Members), len(c.Mirrors)))
		}
		for _, m := range c.Members {
			machines = append(machines, m.Machine)
		}
		for _, m := range c.Mirrors {
			if m.State != fleet.InForce || slices.Contains(machines[:3], m.Keeper) {
				return fmt.Errorf("mirror %s is %s on %s", m.ID, m.State, m.Keeper)
			} else if !slices.Contains(machines, m.Keeper) {
				machines = append(machines, m.Keeper)
			}
		}
		return nil
	})
	return machines, err
}
