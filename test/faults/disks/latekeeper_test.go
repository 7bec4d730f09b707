package disks

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
)

// The power cut is that of TestAVolumeThatUndoesAWriteInAPowerCutWaitsForItsKeeper, but the keepers stay away until
// the cluster has gone on without the write. So the drill's own verdict is not asked for: its probes may be lost too.
func TestAKeeperThatReturnsTooLateRaisesAnIncidentAndGivesUpItsWrite(t *testing.T) {
	t.Parallel()
	var during, printed, after string
	outcome := errors.New("the step did not run")
	sc := alone(t, drill.Group{Generation: drill.NewGeneration}, drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
		run := func(args ...string) string {
			out, err := exec.CommandContext(ctx, drilltest.Binary(t), append(args, "--dir", d.Dir())...).CombinedOutput()
			outcome = errors.Join(outcome, err)
			return string(out)
		}
		cut, err := undoInPowerCut(ctx, t, d)
		defer cut.wake()
		if outcome = err; err != nil {
			return err
		}
		outcome = errors.Join(d.Fleet.Revive(ctx, string(cut.behind.Machine)), d.Fleet.Revive(ctx, string(cut.undone.Machine)))
		cut.wake()
		outcome = errors.Join(outcome, awaitRecord(ctx, d, func(c fleet.Cluster) bool { return c.Opened > 1 }), d.Fleet.Revive(ctx, drill.All), awaitRecord(ctx, d, fleet.Cluster.HasUnsalvaged))
		during = run("status")
		printed = run("salvage", only)
		outcome = errors.Join(outcome, awaitRecord(ctx, d, func(c fleet.Cluster) bool { return !c.HasUnsalvaged() }))
		after = run("salvage", only)
		return outcome
	}})
	sc.Fleet.Mirror = fleet.MirrorAll
	drilltest.Run(t, sc, drill.Options{})
	require.NoError(t, outcome, printed)
	require.Contains(t, during, "INCIDENT: WRITES WERE MISSED by a recovery of a.")
	require.Contains(t, printed, `"key":"last"`)
	require.Contains(t, after, `"key":"last"`, "the mirror is kept")
}

func awaitRecord(ctx context.Context, d *drill.Drill, holds func(fleet.Cluster) bool) error {
	return await(ctx, 100*time.Millisecond, func() error {
		c, err := d.Record(ctx, only)
		if err == nil && !holds(c) {
			err = fmt.Errorf("the record is %+v", c)
		}
		return err
	})
}
