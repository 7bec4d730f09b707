package access

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	pingTimeout = 8 * time.Second
	// A call that one operator has not answered in this long goes to the next as well: the first
	// may have just died, or be cut off from the ledger. Writes wait longer, since a second copy
	// only competes with the first.
	hedgeReadAfter, hedgeWriteAfter = 1500 * time.Millisecond, 8 * time.Second
	// headStart is what a steady client gives the operator that answered last. It is less than an idle operator delays its answer.
	headStart = 200 * time.Millisecond
)

// The error of a call wraps ErrNoOperator if it reached none, and ErrAllFailed if each that it reached failed.
var (
	ErrNoOperator = errors.New("no operator answers")
	ErrAllFailed  = errors.New("no operator could do it")
)

// Client calls a fleet's operators. It is safe for concurrent use.
type Client struct {
	dir       directory
	operators []string
	creds     *pki.Credentials
	http      *http.Client

	steady atomic.Bool
	last   atomic.Pointer[string] // the operator that answered last, if steady
	// located is set once an operator has said where the others are.
	located atomic.Bool
}

// Open returns a client with the most privilege that dir offers.
func Open(dir string) (*Client, error) { return open(dir, pki.Admin, pki.Provisioner, pki.Viewer) }

// OpenViewer returns a client with the least privilege that dir offers.
func OpenViewer(dir string) (*Client, error) {
	return open(dir, pki.Viewer, pki.Provisioner, pki.Admin)
}

func open(dir string, preferred ...pki.Role) (*Client, error) {
	d, err := within(dir)
	if err != nil {
		return nil, err
	}
	return openAs(d, preferred...)
}

func openAs(d directory, preferred ...pki.Role) (*Client, error) {
	operators, err := d.readOperators()
	if err != nil {
		return nil, err
	}
	var person pki.Dir
	for _, role := range preferred {
		person = d.person(role)
		if _, err := os.Stat(string(person)); !errors.Is(err, os.ErrNotExist) {
			break
		}
	}
	creds, err := pki.Load(person)
	if err != nil {
		return nil, err
	}
	return &Client{dir: d, operators: operators, creds: creds, http: rpc.NewClient(creds, pki.Operator)}, nil
}

// Steady makes the client stay with one operator while it answers, since each has its own timeline
// and its own idea of when an incident began.
func (c *Client) Steady() { c.steady.Store(true) }

// Identity is who the operators take the caller for.
func (c *Client) Identity() pki.Identity { return c.creds.Identity }

// Fleet is the fleet that the credentials are for.
func (c *Client) Fleet() fleet.ID { return c.creds.Fleet }

// Trust is the last rotation of the fleet's authority that the client has heard of.
func (c *Client) Trust() pki.Trust { return c.creds.Trust() }

// AuthorityFile has the certificate of that fleet's authority.
func (c *Client) AuthorityFile() string { return c.creds.Dir.CA() }

// Close drops the client's connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Overview returns a live operator's view of the fleet.
func (c *Client) Overview(ctx context.Context) (api.Overview, error) {
	return Read(ctx, c, api.GetOverview, rpc.None{})
}

// Status returns the fleet on one screen.
func (c *Client) Status(ctx context.Context, req api.StatusRequest) (api.Status, error) {
	return Read(ctx, c, api.GetStatus, req)
}

// Assess takes a fresh look at one cluster.
func (c *Client) Assess(ctx context.Context, name fleet.ClusterName) (message.Assessment, error) {
	return Read(ctx, c, api.Assess, name)
}

// Apply creates and changes clusters.
func (c *Client) Apply(ctx context.Context, req api.ApplyRequest) (api.Applied, error) {
	if req.DryRun {
		return hedge(ctx, c, api.Apply, req, hedgeWriteAfter)
	}
	return Change(ctx, c, api.Apply, req)
}

// Read makes a call that changes nothing.
func Read[Req, Reply any](ctx context.Context, c *Client, m rpc.Method[Req, Reply], req Req) (Reply, error) {
	return hedge(ctx, c, m, req, hedgeReadAfter)
}

// Change makes a call that is safe to repeat. After an error other than a refusal it may have
// taken effect.
func Change[Req, Reply any](ctx context.Context, c *Client, m rpc.Method[Req, Reply], req Req) (Reply, error) {
	return ChangeIf(ctx, c, m, req, func() error { return nil })
}

// ChangeIf is Change, unless check fails. The order has its ticket by then, so any order that is given after the check is a later one.
func ChangeIf[Req, Reply any](ctx context.Context, c *Client, m rpc.Method[Req, Reply], req Req, check func() error) (none Reply, err error) {
	if m.NeedsTicket {
		if ctx, err = c.withTicket(ctx); err != nil {
			return none, err
		}
	}
	if err := check(); err != nil {
		return none, err
	}
	return hedge(ctx, c, m, req, hedgeWriteAfter)
}

// withTicket draws one for an order. The order of a caller who is denied goes without,
// so that the refusal names the order itself.
func (c *Client) withTicket(ctx context.Context) (context.Context, error) {
	ticket, err := Read(ctx, c, api.DrawTicket, rpc.None{}) // those that go unused do no harm
	if fleet.ReasonOf(err) == fleet.Denied {
		return ctx, nil
	}
	return rpc.WithTicket(ctx, ticket), err
}

// hedge pings every operator at once, and makes the call in the order that they answer. A silent
// operator therefore costs no time, and holds no request that it could act on when it wakes.
func hedge[Req, Reply any](ctx context.Context, c *Client, m rpc.Method[Req, Reply], req Req, patience time.Duration) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, api.AdminTimeout)
	defer cancel()
	type result struct {
		operator string
		reply    Reply
		err      error
	}
	var (
		none             Reply
		silent, failures []error
		pongs            = c.ping(ctx)
		results          = make(chan result, len(c.operators))
		next             = pongs // nil while the newest attempt has time left
		overdue          <-chan time.Time
	)
	for len(silent)+len(failures) < len(c.operators) {
		select {
		case p := <-next:
			if p.err != nil {
				silent = append(silent, p.err)
				continue
			}
			next, overdue = nil, time.After(patience)
			go func() {
				reply, err := m.Call(ctx, c.http, p.operator, req)
				results <- result{p.operator, reply, err}
			}()
		case <-overdue:
			next = pongs
		case r := <-results:
			if r.err == nil || fleet.ReasonOf(r.err) != "" {
				if c.steady.Load() {
					c.last.Store(&r.operator)
				}
				return r.reply, r.err
			}
			failures, next = append(failures, r.err), pongs
		}
	}
	if len(failures) > 0 {
		return none, fmt.Errorf("%w:\n%w", ErrAllFailed, errors.Join(failures...))
	}
	for _, err := range silent {
		if rpc.BadCertificate(err) {
			return none, fmt.Errorf("the operators and the credentials in %s don't accept each other: %w", c.creds.Dir, err)
		}
	}
	return none, fmt.Errorf("%w:\n%w", ErrNoOperator, errors.Join(silent...))
}

type pong struct {
	operator string
	err      error
}

func (c *Client) ping(ctx context.Context) <-chan pong {
	pongs := make(chan pong, len(c.operators))
	for _, operator := range c.operators {
		go func() {
			if last := c.last.Load(); last != nil && *last != operator {
				time.Sleep(headStart)
			}
			if !c.located.Load() {
				api.SeekMoved(ctx, c.http, operator, c.creds.Dir, c.dir.plans())
			}
			ctx, cancel := context.WithTimeout(ctx, pingTimeout)
			defer cancel()
			trust, err := api.Ping.Call(ctx, c.http, operator, rpc.None{})
			_ = c.creds.Dir.Learn(trust) // the directory may be read-only
			if err == nil && !c.located.Load() {
				unlearned := api.LearnMoves(ctx, c.http, operator, c.creds.Dir) // this operator will do without them
				_ = c.relist()                                                  // the directory may be read-only
				c.located.Store(unlearned == nil || errors.Is(unlearned, rpc.ErrNoSuchCall))
			}
			pongs <- pong{operator, err}
		}()
	}
	return pongs
}
