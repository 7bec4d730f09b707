package host

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/lab/sim/layout"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
	"requorum/internal/wire/tcp"
)

const (
	relayTimeout = 10 * time.Second
	// maxHeldReports bounds the reports of one machine that are on their way. More are lost.
	maxHeldReports = 4096
)

// A relay stands between an agent's reports and the operators. It passes TCP through until it is
// told to delay, and for that time takes the reports itself and delivers each one late. Delaying
// the bytes would only make the agent's handshakes time out, and no report would ever arrive.
type relay struct {
	site    layout.Site
	machine layout.Machine
	held    atomic.Int32

	mu   sync.Mutex
	by   time.Duration
	era  context.Context // ends the connections when the delay changes
	end  context.CancelFunc
	over *time.Timer
}

func newRelay(site layout.Site, m layout.Machine) *relay {
	r := &relay{site: site, machine: m}
	r.era, r.end = context.WithCancel(context.Background())
	return r
}

// delay replaces any earlier delay.
func (r *relay) delay(by, lasting time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.end()
	if r.over != nil {
		r.over.Stop()
	}
	r.era, r.end = context.WithCancel(context.Background())
	r.by = by
	if by > 0 {
		r.over = time.AfterFunc(lasting, func() { r.delay(0, 0) })
	}
}

func (r *relay) now() (context.Context, time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.era, r.by
}

func (r *relay) run(ctx context.Context) error {
	asOperator, err := pki.Load(r.site.Dir.Relay())
	if err != nil {
		return err
	}
	asAgent, err := pki.Load(r.site.Dir.Credentials(string(r.machine.ID)))
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for i, operator := range r.site.OperatorAddrs() {
		group.Go(func() error {
			listener, err := net.Listen("tcp", r.machine.Relay(i))
			if err != nil {
				return err
			}
			delayed := &siding{Listener: listener, ctx: ctx, conns: make(chan net.Conn)}
			go tcp.Serve(ctx, listener, func(conn net.Conn) { r.route(conn, operator, delayed) })
			return rpc.Serve(ctx, delayed, asOperator, r.late(rpc.NewClient(asAgent, pki.Operator), operator))
		})
	}
	return group.Wait()
}

func (r *relay) route(conn net.Conn, operator string, delayed *siding) {
	era, by := r.now()
	if by > 0 {
		context.AfterFunc(era, func() { _ = conn.Close() })
		select {
		case delayed.conns <- conn:
		case <-era.Done():
		}
	} else if onward, err := net.DialTimeout("tcp", operator, relayTimeout); err == nil {
		tcp.Join(era, conn, onward)
	} else {
		_ = conn.Close()
	}
}

// late delivers each report after the delay, even if the agent has given up on it by then.
func (r *relay) late(client *http.Client, operator string) http.Handler {
	mux := http.NewServeMux()
	api.SendReport.Handle(mux, func(ctx context.Context, report api.Report) (api.ReportAck, error) {
		defer r.held.Add(-1)
		if r.held.Add(1) > maxHeldReports {
			slog.Debug("a report is lost", "machine", r.machine.ID)
			panic(http.ErrAbortHandler)
		}
		_, by := r.now()
		time.Sleep(by)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), relayTimeout)
		defer cancel()
		return api.SendReport.Call(ctx, client, operator, report)
	})
	return mux
}

// A siding is a listener for the connections that are handed to it.
type siding struct {
	net.Listener
	ctx   context.Context
	conns chan net.Conn
}

func (s *siding) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.ctx.Done():
		return nil, http.ErrServerClosed
	}
}
