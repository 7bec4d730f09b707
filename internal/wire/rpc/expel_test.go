package rpc_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAnOpenConnectionEndsWithItsCertificate(t *testing.T) {
	dana := pki.Identity{Role: pki.Admin, Name: "dana"}
	for name, c := range map[string]struct {
		life    time.Duration
		revoked pki.Revoked
	}{"it runs out": {life: 8 * time.Second}, "it is revoked": {time.Hour, pki.Revoked{dana.String()}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			authority, err := pki.CreateAuthority(t.TempDir())
			require.NoError(t, err)
			issue := func(dir pki.Dir, id pki.Identity, life time.Duration) *pki.Credentials {
				authority.Life = life
				require.NoError(t, authority.Issue(dir, id, "127.0.0.1"))
				creds, err := pki.Load(dir)
				require.NoError(t, err)
				return creds
			}
			mux, call, hold := http.NewServeMux(), rpc.New[int, int]("call", pki.Admin), rpc.New[int, int]("hold", pki.Admin)
			call.Handle(mux, func(_ context.Context, n int) (int, error) { return n, nil })
			hold.HandleLink(mux, func(context.Context, int) (func(io.ReadWriteCloser), error) {
				return func(link io.ReadWriteCloser) { _, _ = io.Copy(link, link) }, nil // the other end checks what comes
			})
			server := issue(pki.Dir(t.TempDir()), pki.Identity{Role: pki.Operator, Name: "op0"}, time.Hour)
			l, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			go func() { _ = rpc.Serve(t.Context(), l, server, mux) }() // a failure fails the calls

			// open returns a check of each kind of connection.
			open := func(creds *pki.Credentials) (calls, links func() error) {
				client := rpc.NewClient(creds, pki.Operator)
				link, err := hold.Link(t.Context(), rpc.NewLinkClient(creds, pki.Operator), l.Addr().String(), 0)
				require.NoError(t, err)
				t.Cleanup(func() { _ = link.Close() }) // it may have been cut
				calls = func() error { _, err := call.Call(t.Context(), client, l.Addr().String(), 1); return err }
				links = func() error {
					_, _ = link.Write([]byte{1}) // the read fails too
					_, err := link.Read(make([]byte, 1))
					return err
				}
				require.NoError(t, calls())
				require.NoError(t, links())
				return calls, links
			}
			otherCalls, otherLinks := open(issue(pki.Dir(t.TempDir()), pki.Identity{Role: pki.Admin, Name: "other"}, time.Hour))
			own := pki.Dir(t.TempDir())
			calls, links := open(issue(own, dana, c.life))

			require.NoError(t, server.Dir.Revoke(c.revoked))
			require.Eventually(t, func() bool { return calls() != nil && links() != nil }, 30*time.Second, 100*time.Millisecond)
			require.NoError(t, otherCalls())
			require.NoError(t, otherLinks())
			issue(own, dana, time.Hour)
			require.Equal(t, c.revoked == nil, calls() == nil, "a renewal lets it in again, unless it is revoked")
		})
	}
}
