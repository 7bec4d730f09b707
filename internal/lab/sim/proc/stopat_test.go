package proc

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func sleeper(t *testing.T) Process {
	child := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	return Track(Process{}, child.Process.Pid)
}

func TestStopAtWaitsForItsTimeAndSparesAnotherProcessWithTheSameID(t *testing.T) {
	victim, namesake := sleeper(t), sleeper(t)
	namesake.born = "earlier"
	at := time.Now().Add(lastStretch + 100*time.Millisecond)
	first, _, err := StopAt(t.Context(), at, []Process{namesake, victim})
	require.NoError(t, err)
	require.False(t, first.Before(at))
	require.Eventually(t, func() bool { return Track(victim, victim.PID).Paused }, time.Minute, time.Millisecond)
	require.False(t, Track(namesake, namesake.PID).Paused)
}

func TestStopAtCanBeCalledOff(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err := StopAt(ctx, time.Now().Add(time.Hour), []Process{sleeper(t)})
	require.ErrorIs(t, err, context.Canceled)
}
