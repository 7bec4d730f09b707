package rpc_test

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAnOlderServerObeysNoOrderInPart(t *testing.T) {
	type older struct{ Volume string }
	type newer struct {
		Volume string
		Unless string `json:",omitempty"`
	}
	mux := http.NewServeMux()
	rpc.New[older, newer]("wipe", pki.Operator).Handle(mux, func(_ context.Context, o older) (newer, error) { return newer{o.Volume, "news"}, nil })
	creds, addr := serve(t, mux)
	client, wipe := rpc.NewClient(creds, pki.Operator), rpc.New[newer, older]("wipe", pki.Operator)

	reply, err := wipe.Call(t.Context(), client, addr, newer{Volume: "a.1"})
	require.NoError(t, err)
	require.Equal(t, older{"a.1"}, reply)

	_, err = wipe.Call(t.Context(), client, addr, newer{"a.1", "it has data"})
	require.Equal(t, fleet.Invalid, fleet.ReasonOf(err))
	require.ErrorContains(t, err, `"Unless"`)

	_, err = wipe.Version(2).Call(t.Context(), client, addr, newer{Volume: "a.1"})
	require.ErrorContains(t, err, "does not have the call /v2/wipe")
}

// serve answers as an operator until the test ends, and returns its credentials and address.
func serve(t *testing.T, mux *http.ServeMux) (*pki.Credentials, string) {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	dir := pki.Dir(t.TempDir())
	require.NoError(t, authority.Issue(dir, pki.Identity{Role: pki.Operator, Name: "op0"}, "127.0.0.1"))
	creds, err := pki.Load(dir)
	require.NoError(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = rpc.Serve(t.Context(), l, creds, mux) }() // a failure fails the calls
	return creds, l.Addr().String()
}
