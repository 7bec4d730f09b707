package retry

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"

	"requorum/internal/core/fleet"
)

// Each stream may have streamWindow of unread bytes, in either direction. A connection has far more, so that
// large requests which wait for their turn at a member hold up no renewal.
const streamWindow, connectionWindow = 64 << 10, 16 << 20

// An upstream is a client's connection to one member.
type upstream struct {
	*http.ClientConn
	raw net.Conn
	// retired ends when it is to get no new call, because it has failed or its member wants no more.
	retired context.Context
	retire  context.CancelFunc
	// term is one that its member has reached.
	term atomic.Uint64
	// calls counts those that it has been given. The session's lock orders the last of them before the wait for all.
	calls sync.WaitGroup
}

func newUpstream(in introduction, term fleet.Term) (*upstream, error) {
	u := &upstream{raw: in.NetConn()}
	u.term.Store(uint64(term))
	u.retired, u.retire = context.WithCancel(context.Background())
	transport := &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return &watchedConn{Conn: in.Conn, of: u}, nil
		},
		Protocols: new(http.Protocols), DisableCompression: true,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: streamWindow},
	}
	transport.Protocols.SetUnencryptedHTTP2(true) // TLS is below it already
	var err error
	u.ClientConn, err = transport.NewClientConn(context.Background(), "http", "member:0")
	return u, err
}

// close says nothing to the member, since that would block if it hangs.
func (u *upstream) close() {
	u.retire()
	_ = u.raw.Close() // it may be closed already
}

// watchedConn retires an upstream when it fails, or its member sends a GOAWAY. net/http would tell of that only at the next call.
type watchedConn struct {
	net.Conn
	of *upstream
	// header is that of the last frame, of which have bytes are read. left are the bytes after it that are not.
	header     [9]byte
	have, left int
}

func (c *watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for rest := p[:n]; len(rest) > 0; {
		took := min(c.left, len(rest))
		if c.left -= took; took == 0 {
			took = copy(c.header[c.have:], rest)
			c.have += took
		}
		if c.have == len(c.header) {
			c.have, c.left = 0, int(c.header[0])<<16|int(c.header[1])<<8|int(c.header[2])
			if http2.FrameType(c.header[3]) == http2.FrameGoAway {
				c.of.retire()
			}
		}
		rest = rest[took:]
	}
	if err != nil {
		c.of.retire()
	}
	return n, err
}

func (c *watchedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if err != nil {
		c.of.retire()
	}
	return n, err
}

func (c *watchedConn) Close() error {
	c.of.close()
	return nil
}
