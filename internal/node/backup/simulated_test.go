package backup_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/sim/store"
	"requorum/internal/node/backup"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestSimulated(t *testing.T) {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	dir := pki.Dir(t.TempDir())
	require.NoError(t, authority.Issue(dir, pki.Identity{Role: pki.Platform, Name: "store"}, "127.0.0.1"))
	creds, err := pki.Load(dir)
	require.NoError(t, err)
	handler, err := store.Handler(t.TempDir())
	require.NoError(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = rpc.Serve(t.Context(), l, creds, handler) }()
	backup.Contract(t, store.URL(l.Addr().String(), dir))
}
