package cli

import (
	"context"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func movedOperator(moves rpc.Moves) *http.ServeMux {
	mux := http.NewServeMux()
	api.Ping.Handle(mux, func(context.Context, rpc.None) (pki.Trust, error) { return pki.Trust{}, nil })
	api.ExchangeMoves.Handle(mux, func(context.Context, rpc.Moves) (rpc.Moves, error) { return moves, nil })
	return mux
}

// emptyHost is a loopback address of this process's own, on which nothing listens.
func emptyHost(n byte) string {
	return net.IPv4(127, 93+n, byte(os.Getpid()>>8), byte(os.Getpid())).String()
}

func TestAReplacementThatIsNeverStartedMovesNobody(t *testing.T) {
	dir, second := t.TempDir(), hosts.Site(t.TempDir())
	run := func(args ...string) {
		require.Zero(t, execute(t.Context(), append(args, "--dir", dir), io.Discard, os.Stderr))
	}
	run("init", "--backup-url", t.TempDir(), "--operator", "a="+emptyHost(0), "--operator", "b="+emptyHost(1), "--operator", "c="+emptyHost(2))
	run("operators", "replace", "op0", "--host", emptyHost(3), "--out", t.TempDir())
	run("operators", "replace", "op1", "--out", string(second))
	require.Empty(t, rpc.MovesOf(second.Credentials()))
	client, err := access.Open(dir)
	require.NoError(t, err)
	require.Empty(t, client.Moves())
}

func TestOnlyTheStoresOwnerNotesMovesAndOnlyAnOperatorConfirmsThem(t *testing.T) {
	bubble.Run(t, testOnlyTheStoresOwnerNotesMovesAndOnlyAnOperatorConfirmsThem)
}

func testOnlyTheStoresOwnerNotesMovesAndOnlyAnOperatorConfirmsThem(t *testing.T) {
	o := newOnCall(t)
	l, err := kernel.Listen("127.0.0.1:0")
	require.NoError(t, err)
	_, port, _ := net.SplitHostPort(l.Addr().String())
	part := hosts.Part{BackupURL: t.TempDir(), Operators: []string{net.JoinHostPort(emptyHost(0), port)}}
	machine := o.Credentials(pki.Agent, "m")
	store, err := backup.Open(t.Context(), part.BackupURL)
	require.NoError(t, err)
	defer store.Close()
	store.WriteAs(machine.Fleet, "production")
	require.NoError(t, store.Claim(t.Context(), "It is the first.", fleet.Version02))

	untrue := rpc.Moves{part.Operators[0]: {Host: emptyHost(1), At: 9}}
	require.ErrorIs(t, putMoves(t.Context(), part, machine.Fleet, "rehearsal", untrue), backup.ErrNotOwner)
	require.NoError(t, putMoves(t.Context(), part, machine.Fleet, "production", untrue))
	seekOperators(part, machine)(t.Context())
	require.NoFileExists(t, filepath.Join(string(machine.Dir), "moves.json"))

	moves, operator := rpc.Moves{part.Operators[0]: {Host: "127.0.0.1", At: 5}}, o.Credentials(pki.Operator, "op1")
	go func() { _ = rpc.Serve(t.Context(), l, operator, movedOperator(moves)) }()
	require.NoError(t, putMoves(t.Context(), part, machine.Fleet, "production", moves))
	require.Eventually(t, func() bool {
		seekOperators(part, machine)(t.Context())
		return maps.Equal(moves, rpc.MovesOf(machine.Dir))
	}, time.Minute, 50*time.Millisecond)
}
