package disks

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/sim"
	"requorum/internal/node/volume"
	"requorum/internal/platform/orchestrator"
)

// A write reaches the leader and one follower, and no agent hears of it. The leader's volume is destroyed.
// The follower's undoes the write and moves, so only the note on the machine that it has left shows the write.
func TestAVolumeThatUndoesAWriteAsItLeavesAPausedAgentBlocks(t *testing.T) {
	var moved drill.Member
	sc := alone(t, drill.Group{Outcome: drill.Overridden},
		drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
			leader, followers, err := roles(ctx, d, only)
			if err != nil {
				return err
			}
			client, err := connect(ctx, t, d, leader)
			if err != nil {
				return err
			}
			moved = followers[0]
			wakeOperators, err := stop(ctx, d, isOperator)
			defer wakeOperators()
			wakeAgents, agentsErr := stop(ctx, d, controls)
			defer wakeAgents()
			if err = errors.Join(err, agentsErr, kill(ctx, d, followers[1])); err != nil {
				return err
			}
			old := filepath.Join(t.TempDir(), "old")
			wake, err := stop(ctx, d, func(p sim.Process) bool { return p.PID == moved.PID })
			err = errors.Join(err, os.CopyFS(old, os.DirFS(volume.DataDir(moved.Dir))))
			wake()
			return errors.Join(err, put(ctx, client, "last"), kill(ctx, d, moved), killMachines(ctx, d, sim.Lose, leader),
				os.RemoveAll(volume.DataDir(moved.Dir)), os.CopyFS(volume.DataDir(moved.Dir), os.DirFS(old)),
				moveAway(ctx, d, moved.Volume, leader.Machine, moved.Machine, followers[1].Machine))
		}},
		drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
			return awaitReason(ctx, d, only, fleet.RolledBack, moved)
		}},
		drill.Step{Do: drill.Override, ConfirmedStopped: true})
	sc.Fleet.Mirror = fleet.MirrorNone
	pass(t, sc)
}

// moveAway attaches a volume to a machine that is none of those.
func moveAway(ctx context.Context, d *drill.Drill, id fleet.VolumeID, from ...fleet.MachineID) error {
	scheduler := d.Fleet.Scheduler()
	machines, err1 := scheduler.Machines(ctx)
	v, err2 := scheduler.Volume(ctx, id)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	others := slices.DeleteFunc(machines, func(m scheduling.Machine) bool { return slices.Contains(from, m.ID) })
	_, err := orchestrator.Move(ctx, scheduler, v, others[0].ID)
	return err
}
