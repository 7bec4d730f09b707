package bubble

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// pipe is one direction of a connection. Bytes arrive at once, and a write never waits for room. TLS and HTTP/2 hold
// a mutex while they write, so a write that waited would stop the bubble's clock.
type pipe struct {
	mu      sync.Mutex
	changed sync.Cond
	unread  bytes.Buffer

	readerGone, writerGone bool
	readBy, writeBy        time.Time
	// alarm wakes the reader at readBy.
	alarm *time.Timer
}

func newPipe() *pipe {
	p := new(pipe)
	p.changed.L = &p.mu
	return p
}

// change makes a change under the lock, and has the reader look again.
func (p *pipe) change(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	p.changed.Broadcast()
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// conn is one end of a connection. Its errors are those of a TCP socket, since the parts tell them apart.
type conn struct {
	network       *network
	local, remote netip.AddrPort
	in, out       *pipe
}

func (c *conn) Read(b []byte) (int, error) {
	p := c.in
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		switch {
		case p.readerGone:
			return 0, failure("read", c.remote, net.ErrClosed)
		case hasPassed(p.readBy):
			return 0, failure("read", c.remote, os.ErrDeadlineExceeded)
		case p.unread.Len() > 0 || len(b) == 0:
			return p.unread.Read(b)
		case p.writerGone:
			return 0, io.EOF
		}
		p.changed.Wait()
	}
}

func (c *conn) Write(b []byte) (int, error) {
	p := c.out
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.writerGone:
		return 0, failure("write", c.remote, net.ErrClosed)
	case hasPassed(p.writeBy):
		return 0, failure("write", c.remote, os.ErrDeadlineExceeded)
	case p.readerGone:
		return 0, failure("write", c.remote, os.NewSyscallError("write", syscall.EPIPE))
	}
	p.changed.Broadcast()
	return p.unread.Write(b)
}

func (c *conn) Close() error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	if _, open := c.network.conns[c]; !open {
		return failure("close", c.remote, net.ErrClosed)
	}
	c.shut()
	return nil
}

// shut needs the network's lock.
func (c *conn) shut() {
	delete(c.network.conns, c)
	c.in.change(func() { c.in.readerGone = true })
	c.out.change(func() { c.out.writerGone = true })
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // it can't fail
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	p := c.in
	p.change(func() {
		p.readBy = t
		if p.alarm != nil {
			p.alarm.Stop()
		}
		if left := time.Until(t); left > 0 {
			p.alarm = time.AfterFunc(left, func() { p.change(func() {}) })
		}
	})
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.change(func() { c.out.writeBy = t })
	return nil
}
