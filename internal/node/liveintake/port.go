// Package liveintake admits a tenant's work to a member at the pace that the member can do it. Package intake makes the
// decisions. Raft's messages, polls and the agent's calls use other ports, and renewals of leases are let straight
// through, so none of them ever waits here.
package liveintake

import (
	"net"
	"sync"
	"sync/atomic"

	"requorum/internal/core/headroom"
	"requorum/internal/core/intake"
	"requorum/internal/node/tally"
)

// Each kind of work has a queue of its own, so that writes which wait for a disk hold up no read.
const (
	writes = iota
	reads
	// bodies are large HTTP requests, which are read before it is known what call they make.
	bodies
	queues
)

var queueNames = [queues]string{"writes", "reads", "bodies"}

// Port is the intake of one member.
type Port struct {
	// Tally counts the calls. The member adds its other work.
	Tally tally.Counter

	queues     [queues]queue
	handshakes *handshakes
	limiter    *Limiter
	// largest is the size of the largest request that the member reads.
	largest int64
	// received counts the bytes that all clients have sent.
	received atomic.Int64
}

// New returns a port for requests of up to so many bytes. It lasts as long as the process.
func New(largest int64, limiter *Limiter) (*Port, error) {
	holdCalls()
	turns, err := newHandshakes()
	p := &Port{handshakes: turns, largest: largest, limiter: limiter}
	for i := range p.queues {
		p.queues[i].received, p.queues[i].tally = &p.received, &p.Tally
	}
	return p, err
}

// Waiting counts the calls that have yet to begin.
func (p *Port) Waiting() int { return p.queues[writes].load().Waiting + p.queues[reads].load().Waiting }

// Level is how the clients have lately fared.
func (p *Port) Level() headroom.Level { return max(p.queues[writes].level(), p.queues[reads].level()) }

// Crowded reports whether handshakes wait for their turns.
func (p *Port) Crowded() bool { return p.handshakes.waiting() > 0 }

// Listen returns a listener of *Conn, which has at most so many open at once.
func (p *Port) Listen(l net.Listener, most int) net.Listener {
	return &listener{Listener: l, port: p, open: make(chan struct{}, most)}
}

type listener struct {
	net.Listener
	port *Port
	open chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	l.open <- struct{}{}
	release := sync.OnceFunc(func() { <-l.open })
	raw, err := l.Listener.Accept()
	if err != nil {
		release()
		return nil, err
	}
	return &Conn{Conn: raw, port: l.port, release: release}, nil
}

// Conn is a client's connection, below its TLS.
type Conn struct {
	net.Conn
	port    *Port
	release func()
	clients [queues]intake.Client
	// handshake is set only during Handshake, whose goroutine is then the only reader.
	handshake *handshake
	// counted is set while the connection counts toward the limit, and closed once it must not begin to.
	counted, closed atomic.Bool
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.handshake != nil {
		return c.readInTurn(p)
	}
	n, err := c.Conn.Read(p)
	c.port.received.Add(int64(n))
	return n, err
}

// Close may be called more than once.
func (c *Conn) Close() error {
	defer c.release()
	c.closed.Store(true)
	c.uncount()
	return c.Conn.Close()
}

// count is called after the handshake, so that nobody but the tenant can use up the tenant's connections.
func (c *Conn) count() error {
	if l := c.port.limiter; !l.connections.take(1, l.Limits().MostConnections()) {
		return errTooManyConnections
	}
	if c.counted.Store(true); c.closed.Load() {
		c.uncount()
	}
	return nil
}

func (c *Conn) uncount() {
	if c.counted.Swap(false) {
		c.port.limiter.connections.held.Add(-1)
	}
}

// client returns the connection's part of a queue. A connection that has been closed is nil, and its calls each stand alone.
func (c *Conn) client(queue int) *intake.Client {
	if c == nil {
		return new(intake.Client)
	}
	return &c.clients[queue]
}
