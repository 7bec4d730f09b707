package cli

import (
	"errors"
	"maps"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/known"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAGatewayThatCannotReadTheStoreFindsOperatorsThatAllMoved(t *testing.T) {
	bubble.Run(t, testAGatewayThatCannotReadTheStoreFindsOperatorsThatAllMoved)
}

func testAGatewayThatCannotReadTheStoreFindsOperatorsThatAllMoved(t *testing.T) {
	o := newOnCall(t)
	l, err := kernel.Listen("127.0.0.1:0")
	require.NoError(t, err)
	_, port, _ := net.SplitHostPort(l.Addr().String())
	part := hosts.Part{BackupURL: o.BackupDir, Operators: []string{net.JoinHostPort(emptyHost(0), port)}}
	moves, operator := rpc.Moves{part.Operators[0]: {Host: "127.0.0.1", At: 5}}, o.Credentials(pki.Operator, "op1")
	go func() { _ = rpc.Serve(t.Context(), l, operator, movedOperator(moves)) }()
	o.Backups.WriteAs(operator.Fleet, "production")
	require.NoError(t, o.Backups.Claim(t.Context(), "It is the first.", fleet.Version02))
	require.NoError(t, putMoves(t.Context(), part, operator.Fleet, "production", moves))
	finds := func(p hosts.Part, gateway *pki.Credentials) bool {
		seekOperators(p, gateway)(t.Context())
		return maps.Equal(moves, rpc.MovesOf(gateway.Dir))
	}
	reader := o.Credentials(pki.Platform, "reader")
	require.Eventually(t, func() bool { return finds(part, reader) }, time.Minute, 50*time.Millisecond)

	part.BackupURL = filepath.Join(t.TempDir(), "unmounted")
	require.NoError(t, os.Mkdir(part.BackupURL, 0o700))
	var result error
	if !finds(part, o.Credentials(pki.Platform, "other")) {
		result = errors.New("it still knows only the old hosts")
	}
	known.Bug{Name: "operators-on-new-hosts-never-met", Symptom: "only the old hosts"}.Always(t, result)
}
