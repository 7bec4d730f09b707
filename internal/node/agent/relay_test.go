package agent_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/api"
)

func TestALookRelaysOnlyWhatTheNamedMemberSaysNow(t *testing.T) {
	w := newWorld(t)
	c := w.newMachine().create("shop")
	w.eventually("the member's state is relayed", func() bool {
		state := must(c.machine, api.LookBoth, c.id).Member
		return state != nil && state.Leader == c.id.Member && !state.Proved
	})
	other := c.id
	other.Member++
	require.Nil(t, must(c.machine, api.LookBoth, other).Member)

	c.signal(syscall.SIGSTOP)
	defer c.signal(syscall.SIGCONT)
	w.eventually("a paused member says nothing", func() bool {
		both := must(c.machine, api.LookBoth, c.id)
		return both.Running && both.Member == nil
	})
}
