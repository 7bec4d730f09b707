package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"requorum/internal/platform/gateway/retry"
	"requorum/internal/wire/proxied"
)

// The members of a cluster with `gateway: retry` say so in their news. Package retry then serves its gRPC clients, and the
// pool chooses and judges members for it as for any other client. Closing one of its connections to a member fails no call.

// retrying is a pool's part in that.
type retrying struct {
	retry.Cluster
	// sessions counts the clients that are being served so.
	sessions atomic.Int64
}

// offerRetries is called before the pool has a client.
func (g *gateway) offerRetries(p *pool) {
	p.retrying.Name, p.retrying.Credentials, p.retrying.Leaving = p.cluster, g.Credentials, g.leaving
	p.retrying.Charge = func(bytes int) bool { return g.shares.charge(string(p.cluster), bytes) }
	p.retrying.Reach = func(ctx context.Context) (net.Conn, string, error) { return p.reach(ctx, g.Answered) }
}

// retries reports whether a member takes introductions.
func (p *pool) retries(b *backend) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return b.retries && !p.passive
}

// serveRetrying reads a client's hello. It serves a client of gRPC, and reports false for any other, whose bytes are passed on as usual.
func (p *pool) serveRetrying(c *client) bool {
	onlyGRPC := false
	c.read = overhear(c.Conn, c.read, func(hello *tls.ClientHelloInfo) { onlyGRPC = proxied.OnlyGRPC(hello) })
	if onlyGRPC {
		p.retrying.sessions.Add(1)
		defer p.retrying.sessions.Add(-1)
		p.retrying.Serve(p.life, &reread{c.Conn, c.read}, c.arrived)
	}
	return onlyGRPC
}

// awaitSessions returns when all have ended, so that their last replies have left.
func (r *retrying) awaitSessions(ctx context.Context) {
	for r.sessions.Load() > 0 && sleep(ctx, askEvery) {
	}
}

// reach is a retry.Cluster's.
func (p *pool) reach(ctx context.Context, answered func()) (net.Conn, string, error) {
	for ctx.Err() == nil {
		if address, b, life, woken := p.pick(); woken != nil {
			select {
			case <-woken:
			case <-ctx.Done():
			}
		} else if !p.retries(b) {
			return nil, "", retry.ErrWithdrawn
		} else if member, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(life, "tcp", address); err == nil {
			l := &link{Conn: member, to: b, opened: time.Now(), onAnswer: answered}
			forget, unweigh := p.note(b, member.LocalAddr().String()), p.weigh(l)
			lasting, end := l.lasting(life)
			context.AfterFunc(lasting, func() {
				_ = member.Close() // it has not been closed yet
				unweigh()
				forget()
			})
			return ending{l, end}, address, nil
		} else if life.Err() == nil {
			p.miss(b)
		}
	}
	return nil, "", ctx.Err()
}

// ending is a connection that is closed by the end of a context.
type ending struct {
	net.Conn
	end func()
}

func (c ending) Close() error {
	c.end()
	return nil
}

// reread is a connection that begins with what has been read from it already.
type reread struct {
	net.Conn
	read []byte
}

func (c *reread) Read(p []byte) (int, error) {
	if len(c.read) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.read)
	c.read = c.read[n:]
	return n, nil
}
