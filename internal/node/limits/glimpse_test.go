package limits

import (
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGlimpseTellsAProcessThatSpinsFromOneThatIsPaused(t *testing.T) {
	spinner := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	require.NoError(t, spinner.Start())
	runnable := func() bool { return Host.Glimpse(spinner.Process.Pid).Runnable }
	require.Eventually(t, runnable, time.Minute, time.Millisecond)
	require.NoError(t, spinner.Process.Signal(syscall.SIGSTOP))
	require.Eventually(t, func() bool { return !runnable() }, time.Minute, time.Millisecond)
	require.NoError(t, spinner.Process.Kill())
	require.Error(t, spinner.Wait())
	require.Zero(t, Host.Glimpse(spinner.Process.Pid))
}
