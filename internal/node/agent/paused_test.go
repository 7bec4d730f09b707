package agent_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func TestAnAgentsPauseIsNoBreakInItsMembersService(t *testing.T) {
	slow.Test(t)
	c := newWorld(t).newMachine().create("shop")
	serving := func() (hint api.VolumeHint) {
		c.eventually("the agent has heard its member serve", func() bool {
			report, err := call(c.machine, api.AskReport, rpc.None{})
			if err == nil && len(report.Volumes) == 1 {
				hint = report.Volumes[0]
			}
			return hint.Serving && hint.OutTo != 0
		})
		return hint
	}
	c.write(1)
	serving()
	require.NoError(t, c.agent.Process.Signal(syscall.SIGSTOP))
	var writes []fleet.Span
	for paused := time.Now(); time.Since(paused) < 8*time.Second; {
		began := time.Now()
		c.write(1)
		writes = append(writes, fleet.Span{From: began, To: time.Now()})
	}
	require.NoError(t, c.agent.Process.Signal(syscall.SIGCONT))
	// A starved member can have a break of its own, but takes no write in the middle of it.
	const margin = 3 * time.Second
	hint := serving()
	from, to := hint.OutFrom.Time(), hint.OutTo.Time()
	for _, w := range writes {
		require.False(t, w.From.After(from.Add(margin)) && w.To.Before(to.Add(-margin)), "a write was acknowledged at %v, in a break from %v to %v", w.To, from, to)
	}
}
