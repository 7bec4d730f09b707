package echo

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
	"requorum/internal/wire/tcp"
)

const lag = 300 * time.Millisecond

// sluggish is the connection of a process that is held up after each read and before each write.
type sluggish struct {
	*net.TCPConn
	slow *atomic.Bool
}

func (c sluggish) wait() {
	if c.slow.Load() {
		time.Sleep(lag)
	}
}

func (c sluggish) Read(p []byte) (int, error)  { defer c.wait(); return c.TCPConn.Read(p) }
func (c sluggish) Write(p []byte) (int, error) { c.wait(); return c.TCPConn.Write(p) }

type sluggishListener struct {
	net.Listener
	slow *atomic.Bool
}

func (l sluggishListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return sluggish{conn.(*net.TCPConn), l.slow}, nil
}

func TestAnEchoHasTheNetworksTimeAndNeitherEnds(t *testing.T) {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	issue := func(role pki.Role) *pki.Credentials {
		dir := pki.Dir(t.TempDir())
		require.NoError(t, authority.Issue(dir, pki.Identity{Role: role, Name: "x"}, "127.0.0.1"))
		creds, err := pki.Load(dir)
		require.NoError(t, err)
		return creds
	}
	asAgent, asOperator := issue(pki.Agent), issue(pki.Operator)
	for _, culprit := range []string{"agent", "operator", "network"} {
		t.Run(culprit, func(t *testing.T) {
			t.Parallel()
			slow := map[string]*atomic.Bool{"agent": {}, "operator": {}, "network": {}}
			listen := func(part string) net.Listener {
				l, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(t, err)
				return sluggishListener{l, slow[part]}
			}
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			agent, network, mux := listen("agent"), listen("network"), http.NewServeMux()
			Mount(mux)
			go func() { _ = rpc.Serve(ctx, agent, asAgent, mux) }()
			go tcp.Serve(ctx, network, func(conn net.Conn) {
				if onward, err := net.Dial("tcp", agent.Addr().String()); err == nil {
					tcp.Join(ctx, conn, onward)
				}
			})
			links := rpc.NewLinkClient(asOperator, pki.Agent)
			links.Transport.(*http.Transport).DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
				conn, err := net.Dial(network, address)
				if err != nil {
					return nil, err
				}
				return sluggish{conn.(*net.TCPConn), slow["operator"]}, nil
			}
			var took []time.Duration
			err := Run(ctx, links, network.Addr().String(), func(e detect.Echo) time.Duration {
				require.False(t, e.Lost)
				slow[culprit].Store(true)
				took = append(took, e.Took)
				if len(took) == 5 {
					stop()
				}
				return 0
			})
			require.Len(t, took, 5, err)
			require.Equal(t, culprit == "network", slices.Min(took[2:]) > lag/2, took)
		})
	}
}
