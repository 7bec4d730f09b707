package operator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
)

func TestAnOperatorsAbsenceHasItsCause(t *testing.T) {
	l, err := kernel.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	// The local end of a connection holds its port, and nothing listens there.
	conn, err := kernel.Dial(t.Context(), l.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	_, refused := kernel.Dial(t.Context(), conn.LocalAddr().String())

	p := &peers{o: &Operator{id: "op0"}, excuses: map[fleet.OperatorID]string{}}
	for want, beat := range map[string]struct {
		reply api.Pulse
		err   error
	}{
		"its operator is not running":      {err: refused},
		"dead, paused or cut off from op0": {err: context.DeadlineExceeded},
		"it can't read the ledger":         {reply: api.Pulse{Unable: "it can't read the ledger"}},
		"cut off from 3 of the machines":   {reply: api.Pulse{Able: true, CutOff: 3}},
	} {
		p.excuse("op1", beat.reply, beat.err)
		require.Contains(t, p.excuses["op1"], want)
	}
}
