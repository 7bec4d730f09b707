package member

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"requorum/internal/node/liveintake"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// A gateway that stops can't tell its clients, since it sees only TLS. The member tells them for it,
// one connection at a time, and they finish their calls and dial again.

// idleFor is how long an HTTP connection has had no request when its last reply has surely left.
const idleFor = 50 * time.Millisecond

func (m *member) askToRedial(_ context.Context, req api.RedialRequest) (none rpc.None, _ error) {
	m.tellClients(req, (*clientConn).askToRedial)
	return none, nil
}

func (m *member) inviteToRedial(_ context.Context, req api.RedialRequest) (none rpc.None, _ error) {
	m.tellClients(req, (*clientConn).inviteToRedial)
	return none, nil
}

func (m *member) tellClients(req api.RedialRequest, tell func(*clientConn)) {
	if s := m.clients.Load(); s != nil {
		for _, from := range req.From {
			if c := s.listener.from(from); c != nil {
				go tell(c) // a client that does not read must not hold up the rest
			}
		}
	}
}

// clientListener knows its connections by where they come from.
type clientListener struct {
	net.Listener
	leaving context.Context
	conns   sync.Map
}

func (l *clientListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &clientConn{Conn: raw, intake: raw.(*liveintake.Conn), of: l, accepted: time.Now()}
	c.leaving, c.leave = context.WithCancel(l.leaving)
	l.conns.Store(raw.RemoteAddr().String(), c)
	return c, nil
}

// hasOver reports whether it has more than so many connections.
func (l *clientListener) hasOver(n int) bool {
	for range l.conns.Range {
		if n--; n < 0 {
			return true
		}
	}
	return false
}

func (l *clientListener) from(address string) *clientConn {
	found, _ := l.conns.Load(address)
	c, _ := found.(*clientConn)
	return c
}

// leavingOf ends when the streams of a client must. Those from inside the process go only with the whole port.
func (l *clientListener) leavingOf(address string) context.Context {
	if c := l.from(address); c != nil {
		return c.leaving
	}
	return l.leaving
}

// clientConn is a connection below its TLS. After the handshake it has frames or, if net/http serves it, idleSince.
type clientConn struct {
	net.Conn
	// intake is the same connection.
	intake      *liveintake.Conn
	of          *clientListener
	leaving     context.Context
	leave       context.CancelFunc
	certificate atomic.Pointer[x509.Certificate]
	// chains are set before that, if it is one of the tenant's own.
	chains [][]*x509.Certificate
	// gateway is set before it too, if a gateway has introduced the client.
	gateway   *x509.Certificate
	frames    atomic.Pointer[framedConn]
	idleSince atomic.Pointer[time.Time]
	accepted  time.Time
	written   atomic.Int64
	// toldTerm is the last that its gateway has been told of.
	toldTerm atomic.Uint64
	// proxy is set once it is known to be `etcd grpc-proxy`'s.
	proxy atomic.Bool
	// invited is set once its client is wanted at another member.
	invited atomic.Bool
}

func (c *clientConn) Close() error {
	c.of.conns.CompareAndDelete(c.RemoteAddr().String(), c)
	defer c.leave()
	return c.Conn.Close()
}

// askToRedial does nothing to a connection that is not ready for it. The gateway asks until each has gone.
func (c *clientConn) askToRedial() {
	switch frames, idle := c.frames.Load(), c.idleSince.Load(); {
	case frames != nil:
		frames.goAway(c.leave) // in this order, so that a watch resumes on the next connection
	case idle != nil && !idle.IsZero() && time.Since(*idle) > idleFor:
		_ = c.Close()
	case idle != nil:
		c.leave()
	}
}

// inviteToRedial leaves the connection open for the calls and streams that it has.
func (c *clientConn) inviteToRedial() {
	c.invited.Store(true)
	if frames := c.frames.Load(); frames != nil {
		frames.goAway(func() {})
	}
}

// isLast reports whether an HTTP client's connection should end after the reply that it is about to get.
func (l *clientListener) isLast(address string) bool {
	c := l.from(address)
	return c != nil && c.invited.Load() || l.leavingOf(address).Err() != nil
}

// noteIdle is an http.Server's ConnState.
func noteIdle(conn net.Conn, state http.ConnState) {
	var since time.Time
	if state == http.StateIdle {
		since = time.Now()
	}
	conn.(*tls.Conn).NetConn().(*clientConn).idleSince.Store(&since)
}

// framedConn follows the HTTP/2 frames that gRPC writes, so as to put a GOAWAY between two of them.
// gRPC itself sends one only to all of a server's clients, and every gateway's restart would end every watch.
type framedConn struct {
	net.Conn
	mu sync.Mutex
	// header is that of the last frame, of which have bytes are written. left are the bytes after it that are not.
	header     [9]byte
	have, left int
	pings      bandwidthPings
	// then is set while a GOAWAY is due, and gone once one has been written.
	then func()
	gone bool
}

func (f *framedConn) Write(p []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	wire := f.pings.filter(p, f.betweenFrames())
	if len(wire) == 0 {
		return len(p), nil
	} else if _, err := f.Conn.Write(wire); err != nil {
		return 0, err
	}
	for rest := wire; len(rest) > 0; {
		if f.have == len(f.header) && f.left == 0 {
			f.have = 0
		}
		took := copy(f.header[f.have:], rest)
		f.have += took
		if took == 0 {
			took = min(f.left, len(rest))
			f.left -= took
		} else if f.have == len(f.header) {
			f.left = int(f.header[0])<<16 | int(f.header[1])<<8 | int(f.header[2])
			f.gone = f.gone || http2.FrameType(f.header[3]) == http2.FrameGoAway
		}
		rest = rest[took:]
	}
	f.goAwayIfDue()
	return len(p), nil
}

func (f *framedConn) goAway(then func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.then = then
	if f.gone {
		then()
	}
	f.goAwayIfDue()
}

func (f *framedConn) betweenFrames() bool {
	kind, flags := http2.FrameType(f.header[3]), http2.Flags(f.header[4])
	midHeaders := (kind == http2.FrameHeaders || kind == http2.FrameContinuation) && !flags.Has(http2.FlagHeadersEndHeaders)
	return f.have == len(f.header) && f.left == 0 && !midHeaders
}

func (f *framedConn) goAwayIfDue() {
	if f.then == nil || f.gone || !f.betweenFrames() {
		return
	}
	// With the highest stream ID it refuses no call, not even one that is on its way.
	_ = http2.NewFramer(f.Conn, nil).WriteGoAway(1<<31-1, http2.ErrCodeNo, nil) // gRPC's next write fails too
	f.gone = true
	f.then()
}
