package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
	"requorum/internal/wire/tcp"
)

const patience, glance = 30 * time.Second, 5 * time.Millisecond

// host is a loopback address of this process's own.
var host = net.IPv4(127, byte(128|os.Getpid()>>16), byte(os.Getpid()>>8), byte(os.Getpid())).String()

var lastPort atomic.Int32

func newAddress() string { return fmt.Sprint(host, ":", 5000+lastPort.Add(1)) }

// bed makes stand-ins for members, and gateways that lead to them.
type bed struct {
	*testing.T
	authority *pki.Authority
}

func newBed(t *testing.T) bed {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	return bed{t, authority}
}

func (b bed) credentials(role pki.Role) *pki.Credentials {
	dir := pki.Dir(b.TempDir())
	require.NoError(b, b.authority.Issue(dir, pki.Identity{Role: role, Name: "any"}, host))
	creds, err := pki.Load(dir)
	require.NoError(b, err)
	return creds
}

func (b bed) listen(address string) net.Listener {
	l, err := net.Listen("tcp", address)
	require.NoError(b, err)
	return l
}

// A standIn is always ready. It tells each client its name, and then echoes.
type standIn struct {
	fleet.Address
	followers atomic.Int32
}

func (b bed) member(name string) *standIn {
	m, mux := &standIn{Address: fleet.Address{Client: newAddress(), Control: newAddress()}}, http.NewServeMux()
	api.HandleReadiness(mux, func(context.Context, api.ReadyRequest) (api.Readiness, error) { return api.IsReady, nil })
	control, creds := b.listen(m.Control), b.credentials(pki.Member)
	go func() {
		_ = rpc.Serve(b.Context(), control, creds, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			m.followers.Add(1)
			defer m.followers.Add(-1)
			mux.ServeHTTP(w, r)
		}))
	}()
	go tcp.Serve(b.Context(), b.listen(m.Client), func(conn net.Conn) {
		defer conn.Close()
		_, _ = io.Copy(conn, io.MultiReader(strings.NewReader(name+"\n"), conn))
	})
	return m
}

func routeTo(cluster fleet.ClusterName, members ...*standIn) orchestrator.Route {
	route := orchestrator.Route{Cluster: cluster, Listen: newAddress()}
	for _, m := range members {
		route.Members = append(route.Members, m.Address)
	}
	return route
}

// start returns once the gateway has taken the routes.
func (b bed) start(cfg Config, routes ...orchestrator.Route) (_ *gateway, stop func()) {
	taken := make(chan struct{})
	cfg.Credentials = b.credentials(pki.Platform)
	cfg.Routes = func(ctx context.Context, after uint64) (orchestrator.RoutesReply, error) {
		if after != 0 {
			close(taken)
			<-ctx.Done()
		}
		return orchestrator.RoutesReply{Version: 1, Routes: routes}, ctx.Err()
	}
	ctx, cancel := context.WithCancel(b.Context())
	g := newGateway(b.Context(), cfg)
	var running sync.WaitGroup
	running.Go(func() { g.run(ctx) })
	<-taken
	stop = func() { cancel(); running.Wait() }
	b.Cleanup(stop)
	return g, stop
}

func (b bed) dial(address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	require.NoError(b, err)
	require.NoError(b, conn.SetDeadline(time.Now().Add(patience)))
	b.Cleanup(func() { _ = conn.Close() })
	return conn
}

// reached returns the name of a connection's member, or none if it was turned away.
func reached(conn io.Reader) string {
	name, _ := bufio.NewReader(conn).ReadString('\n')
	return strings.TrimSpace(name)
}
