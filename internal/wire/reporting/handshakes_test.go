package reporting_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/reporting"
	"requorum/internal/wire/rpc"
)

// oneCore is the port of an operator that answers hellos one at a time, in the order in which it has read them.
type oneCore struct {
	ctx      context.Context
	arrivals chan net.Conn
	turn     chan struct{}
	each     time.Duration
}

func (*oneCore) Addr() net.Addr { return new(net.TCPAddr) }
func (*oneCore) Close() error   { return nil }

func (l *oneCore) Accept() (net.Conn, error) {
	select {
	case conn := <-l.arrivals:
		return &costly{Conn: conn, on: l}, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *oneCore) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	l.arrivals <- far
	return near, nil
}

// costly waits for the core once it has read a hello.
type costly struct {
	net.Conn
	on   *oneCore
	paid bool
}

func (c *costly) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil || c.paid {
		return n, err
	}
	c.paid = true
	select {
	case c.on.turn <- struct{}{}:
		defer func() { <-c.on.turn }()
	case <-c.on.ctx.Done():
	}
	select {
	case <-time.After(c.on.each):
	case <-c.on.ctx.Done():
	}
	return n, nil
}

// Fifty handshakes of a second each are as much work as 10,000 of 5 ms.
func TestAnOperatorThatIsShortOfCPUGetsThroughItsHandshakes(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError)) // each handshake that is given up is logged
	synctest.Test(t, func(t *testing.T) {
		const machines, each, allowed = 50, time.Second, 4 * time.Minute
		authority, err := pki.CreateAuthority(t.TempDir())
		require.NoError(t, err)
		issue := func(role pki.Role, name string) *pki.Credentials {
			dir := pki.Dir(t.TempDir())
			require.NoError(t, authority.Issue(dir, pki.Identity{Role: role, Name: name}, "127.0.0.1"))
			creds, err := pki.Load(dir)
			require.NoError(t, err)
			return creds
		}
		ctx, stop := context.WithCancel(t.Context())
		port := &oneCore{ctx: ctx, arrivals: make(chan net.Conn, 4096), turn: make(chan struct{}, 1), each: each}
		mux, operator := http.NewServeMux(), issue(pki.Operator, "op0")
		(&reporting.Receiver{Lines: new(rpc.Lines), Calls: mux, Take: func(fleet.MachineID, api.Report) (ack api.ReportAck) { return ack }}).Mount(mux)
		go rpc.Serve(ctx, port, operator, mux) //nolint:errcheck // it ends with the test

		var open atomic.Int64
		for i := range machines {
			links, due := rpc.NewLinkClient(issue(pki.Agent, fmt.Sprint("m", i)), pki.Operator), make(chan struct{})
			links.Transport.(*http.Transport).DialContext = port.dial
			go func() {
				for ; ctx.Err() == nil; time.Sleep(api.ReportEvery) {
					select {
					case due <- struct{}{}:
					default:
					}
				}
			}()
			go (&reporting.Sender{
				Links: links, Operator: "127.0.0.1:1", Due: due, Hints: func() reporting.Hints { return reporting.Hints{} },
				Opened: func(*rpc.Line) func() { open.Add(1); return func() { open.Add(-1) } },
			}).Run(ctx)
		}
		time.Sleep(allowed)
		require.EqualValues(t, machines, open.Load(), "machines that have a line after %v", allowed)
		stop()
		time.Sleep(time.Minute) // for the handshakes that were given up to end
	})
}
