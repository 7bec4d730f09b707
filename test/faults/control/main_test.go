// Package control_test breaks the control plane of real fleets under load: operators, agents, the
// calls between them and their certificates. Every history goes through the checker.
package control_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"requorum/internal/cli"
	"requorum/internal/control/operator"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/node/agent"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// socket is where a test's referee listens, in the fleet's directory.
const socket = "referee.sock"

var referee = &http.Client{Transport: &http.Transport{
	MaxIdleConnsPerHost: 64,
	DialContext:         func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) },
}}

// TestMain makes the test binary a requorum binary too. Its operator is the real one, except that it
// shows each call to the test before and after, so that a fault can land on an exact step.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-"):
		m.Run()
	case os.Args[1] == "operator":
		slog.Error("the operator ended", "error", runOperator(os.Args[2:]))
		os.Exit(1)
	default:
		agent.AfterStep = showStep
		os.Exit(cli.Main())
	}
}

func runOperator(args []string) (err error) {
	cfg, f := operator.Config{SuspectAfter: operator.DefaultSuspectAfter, Peers: map[fleet.OperatorID]string{}}, pflag.NewFlagSet("operator", pflag.ExitOnError)
	credentials, authority, scheduler := f.String("credentials", "", ""), f.String("authority", "", ""), f.String("scheduler", "", "")
	peers := f.StringToString("peers", nil, "")
	f.StringVar(&cfg.State, "state", "", "")
	f.StringVar(&cfg.Backups.URL, "backup-url", "", "")
	f.StringVar(&cfg.Installation, "installation", "", "")
	f.StringVar((*string)(&cfg.Clocks), "clocks", "", "")
	f.String("peer-zones", "", "")
	f.DurationVar(&cfg.Lease, "lease", 0, "")
	f.DurationVar(&cfg.SuspectAfter, "suspect-after", cfg.SuspectAfter, "")
	wills := f.Bool("wills", true, "")
	life := f.Duration("certificate-life", pki.DefaultLife, "")
	if err := f.Parse(args); err != nil {
		return err
	}
	if cfg.Credentials, err = pki.Load(pki.Dir(*credentials)); err != nil {
		return err
	}
	if cfg.Authority, err = pki.LoadAuthority(*authority); err != nil {
		return err
	}
	cfg.Authority.Life, cfg.NoWills = *life, !*wills
	for id, addr := range *peers {
		cfg.Peers[fleet.OperatorID(id)] = addr
	}
	tap := tap{operator: cfg.Credentials.Identity.Name, referee: referee}
	cfg.Scheduler = tappedScheduler{orchestrator.Dial(cfg.Credentials, *scheduler), tap}
	cfg.Lines = new(rpc.Lines)
	cfg.Agents, cfg.Members = tap.client(cfg.Lines.Before(rpc.NewClient(cfg.Credentials, pki.Agent))), tap.client(rpc.NewClient(cfg.Credentials, pki.Member))
	cfg.Front, cfg.FrontReports = tap.front, tap.report
	allowMeddling(&cfg)
	return operator.Run(context.Background(), cfg)
}

// moment is where a call is when the referee sees it.
type moment string

const (
	before   moment = "before"   // the operator is about to send it
	after    moment = "after"    // it has succeeded, and the operator does not know yet
	arriving moment = "arriving" // it is someone else's, to the operator
	reached  moment = "reached"  // it is no call, but a step that an agent has reached
)

// call is one call by or to an operator.
type call struct {
	Operator string
	PID      int
	Moment   moment
	Path     string
	// Addr is where it goes, and From is who sent one that is arriving.
	Addr, From string
	Body       json.RawMessage
}

type tap struct {
	operator string
	referee  *http.Client
}

// pass waits for the referee. A message that is lost leaves its sender waiting until it gives up.
func (t tap) pass(ctx context.Context, c call, at moment) error {
	c.Operator, c.PID, c.Moment = t.operator, os.Getpid(), at
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	reply, err := t.referee.Post("http://referee/", "application/json", bytes.NewReader(text))
	if err != nil {
		return nil // the test has no referee, or none yet
	}
	if err := reply.Body.Close(); reply.StatusCode != http.StatusGone {
		return err
	}
	broken := make(<-chan time.Time)
	if c.Path == orchestrator.DoCall.Path { // its caller would wait a minute, unless the connection broke
		broken = time.After(5 * time.Second)
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-broken:
		return errors.New("the message was lost")
	}
}

type transport func(*http.Request) (*http.Response, error)

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) { return t(r) }

// peek returns a request's JSON, without whatever is uploaded after it.
func peek(r *http.Request) []byte {
	body, _ := io.ReadAll(r.Body) // a short one fails further on
	r.Body = io.NopCloser(bytes.NewReader(body))
	line, _, _ := bytes.Cut(body, []byte("\n"))
	return line
}

func (t tap) client(plain *http.Client) *http.Client {
	next := plain.Transport
	return &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
		r = r.Clone(r.Context())
		c := call{Path: r.URL.Path, Addr: r.URL.Host, Body: peek(r)}
		if err := t.pass(r.Context(), c, before); err != nil {
			return nil, err
		}
		reply, err := next.RoundTrip(r)
		if err == nil && reply.StatusCode == http.StatusOK {
			if err := t.pass(r.Context(), c, after); err != nil {
				return nil, errors.Join(err, reply.Body.Close())
			}
		}
		return reply, err
	})}
}

func (t tap) front(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from, _ := pki.IdentityOf(r.TLS.PeerCertificates[0]) // the handler refuses one without
		switch c := (call{Path: r.URL.Path, From: from.Name}); {
		case from.Role != pki.Agent && from.Role != pki.Operator:
		default:
			if c.Body = peek(r); t.pass(r.Context(), c, arriving) != nil {
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// report shows the referee each report of a line as a call of its own. One that is lost takes the rest
// of its line with it.
func (t tap) report(ctx context.Context, from fleet.MachineID, r api.Report) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return t.pass(ctx, call{Path: api.SendReport.Path, From: string(from), Body: text}, arriving)
}

type tappedScheduler struct {
	orchestrator.Scheduler
	tap tap
}

func (s tappedScheduler) Do(ctx context.Context, request scheduling.Call, begun func()) (v scheduling.Volume, err error) {
	c := call{Path: orchestrator.DoCall.Path}
	if c.Body, err = json.Marshal(request); err != nil {
		return v, err
	}
	if err := s.tap.pass(ctx, c, before); err != nil {
		return v, err
	}
	if v, err = s.Scheduler.Do(ctx, request, begun); err != nil {
		return v, err
	}
	return v, s.tap.pass(ctx, c, after)
}
