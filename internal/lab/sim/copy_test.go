package sim_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
)

// copyOf copies a stopped fleet.
func copyOf(t *testing.T, dir string) string {
	to := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(to, os.DirFS(dir)))
	t.Cleanup(func() { _ = sim.Down(context.Background(), to) })
	return to
}

func TestACopyOfAFleetDoesNotDriveTheOriginal(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	original := upBare(t, t.TempDir(), fleetfile.Instant)
	require.NoError(t, original.Down(t.Context()))
	twin := copyOf(t, original.Dir)
	up(t, original.Dir, sim.Options{})
	for _, args := range [][]string{{"up", "--detach"}, {"delete", "a", "--destroy-data"}, {"sim", "kill", "z0"}} {
		cmd := requorum(append(args, "--dir", twin)...)
		out, _ := cmd.CombinedOutput()
		require.Equal(t, 3, cmd.ProcessState.ExitCode(), "%s", out)
		require.Contains(t, string(out), "another has its addresses")
	}
	require.NoError(t, sim.Down(t.Context(), twin))
	require.NotEmpty(t, processesIn(original.Dir))

	require.NoError(t, original.Down(t.Context()))
	up(t, twin, sim.Options{})
	require.Equal(t, fleet.Duplicate, fleet.ReasonOf(sim.CheckNoTwin(original.Dir)))
}

func TestACopyOfAFleetDoesNotShareItsBackupStore(t *testing.T) {
	t.Parallel()
	file := fleetfile.Default()
	file.Backups.URL = "file://" + t.TempDir()
	original := up(t, filepath.Join(t.TempDir(), "original"), sim.Options{File: &file, Bare: true})
	require.NoError(t, original.Down(t.Context()))
	twin := copyOf(t, original.Dir)
	_, err := sim.Up(t.Context(), twin, sim.Options{})
	require.ErrorContains(t, err, "one backup store")
	require.NoError(t, must(layout.Open(original.Dir)).Settle())

	renamed := original.Dir + ".renamed"
	require.NoError(t, os.Rename(original.Dir, renamed))
	require.ErrorContains(t, must(layout.Open(twin)).Settle(), "one backup store", "the original lives on under another name")
	require.NoError(t, must(layout.Open(renamed)).Settle())

	require.NoError(t, os.RemoveAll(renamed))
	require.NoError(t, os.Remove(filepath.Join(twin, "sim", "home.json")))
	require.NoError(t, must(layout.Open(twin)).Settle(), "a person has said that it replaces the original")
}

func TestDownEndsAFleetThatWasRenamedWhileItRan(t *testing.T) {
	t.Parallel()
	dir, renamed := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	upBare(t, dir, fleetfile.Instant)
	require.NoError(t, os.Rename(dir, renamed))
	_, err := sim.Up(t.Context(), renamed, sim.Options{})
	require.Equal(t, fleet.Busy, fleet.ReasonOf(err))
	require.NoError(t, sim.Down(t.Context(), renamed))
	require.Empty(t, processesIn(dir))
	up(t, renamed, sim.Options{})
}

func TestAPlainUpDoesNotApplyTheFirstFileAgain(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	dir := t.TempDir()
	t.Cleanup(func() { _ = sim.Down(context.Background(), dir) })
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	changed := small().Clusters
	changed[0].Priority = 7
	_, err := sim.Up(ctx, dir, sim.Options{File: small(), Progress: func(int, int) {
		operators := must(access.Open(dir))
		defer operators.Close()
		if _, err := operators.Apply(t.Context(), api.ApplyRequest{Specs: changed}); err == nil {
			interrupt()
		}
	}})
	require.ErrorContains(t, err, "interrupted")
	require.NoError(t, os.Remove(filepath.Join(dir, "sim", "applied.json")), "as if it had been killed before the operator's reply")

	up(t, dir, sim.Options{})
	operators := must(access.Open(dir))
	defer operators.Close()
	require.Empty(t, must(operators.Apply(t.Context(), api.ApplyRequest{Specs: changed, DryRun: true})).Changed)
}
