package rpc_test

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// counting keeps count of a listener's open connections.
type counting struct {
	net.Listener
	open *atomic.Int64
}

type counted struct {
	net.Conn
	closed func()
}

func (l counting) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.open.Add(1)
	}
	return counted{conn, sync.OnceFunc(func() { l.open.Add(-1) })}, err
}

func (c counted) Close() error { c.closed(); return c.Conn.Close() }

func TestABoundedClientClosesOnlyIdleConnections(t *testing.T) {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	dir := pki.Dir(t.TempDir())
	require.NoError(t, authority.Issue(dir, pki.Identity{Role: pki.Agent, Name: "x"}, "127.0.0.1"))
	creds, err := pki.Load(dir)
	require.NoError(t, err)

	wait, mux := rpc.New[bool, rpc.None]("wait", pki.Agent), http.NewServeMux()
	begun, finish, outcome := make(chan struct{}), make(chan struct{}), make(chan error)
	wait.Handle(mux, func(_ context.Context, long bool) (rpc.None, error) {
		if long {
			close(begun)
			<-finish
		}
		return rpc.None{}, nil
	})
	var open atomic.Int64
	serve := func() string {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() { _ = rpc.Serve(t.Context(), counting{l, &open}, creds, mux) }()
		return l.Addr().String()
	}
	const limit = 4
	client, first := rpc.NewBoundedClient(creds, pki.Agent, limit, time.Hour), serve()
	go func() {
		_, err := wait.Call(t.Context(), client, first, true)
		outcome <- err
	}()
	<-begun
	for range 5 * limit {
		_, err := wait.Call(t.Context(), client, serve(), false)
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return open.Load() <= limit }, 45*time.Second, time.Millisecond)
	close(finish)
	require.NoError(t, <-outcome)
}
