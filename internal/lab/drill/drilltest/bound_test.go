package drilltest_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/proc"
)

func TestMain(m *testing.M) { drilltest.Main(m) }

func TestAHangLeavesStacksAndNoFleet(t *testing.T) {
	if binary := os.Getenv("HANG_WITH"); binary != "" {
		sc := drilltest.Scenario(t, `fleet: {clusters: [{name: a}]}`)
		_, err := sim.Up(t.Context(), drilltest.Dir(t), sim.Options{File: &sc.Fleet, Binary: binary})
		require.NoError(t, err)
		drilltest.Bound(t, time.Millisecond)
		time.Sleep(time.Hour)
	}
	binary, scratch := drilltest.Binary(t), t.TempDir()
	drilltest.AwaitRoom(t)
	hang := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	hang.Env = append(os.Environ(), "HANG_WITH="+binary, "TMPDIR="+scratch)
	out, err := hang.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), "--- FAIL: "+t.Name())
	require.Contains(t, string(out), "drilltest_test."+t.Name(), "the stack of the test itself")

	dirs, err := filepath.Glob(filepath.Join(scratch, "requorum-drill-*"))
	require.NoError(t, err)
	require.Len(t, dirs, 1)
	fleet := layout.Resolve(dirs[0])
	require.NoError(t, exec.Command("grep", "-rq", "SIGQUIT", fleet.Path("logs")).Run(), "no process wrote its stacks")
	left, err := proc.Scan(fleet)
	require.NoError(t, err)
	require.Empty(t, left)
}
