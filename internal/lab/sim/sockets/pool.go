package sockets

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// backlog is how many connections may wait for one listener's Accept. More are closed.
const backlog = 64

// Pool is the program's side of one holder.
type Pool struct {
	out     *outbox
	sockets sync.Map
	last    atomic.Uint32
	// gone is closed when the holder is.
	gone chan struct{}
}

// NewPool talks to the Hold at the other end of the pipes.
func NewPool(in io.Reader, out io.Writer) *Pool {
	p := &Pool{out: newOutbox(out), gone: make(chan struct{})}
	go func() {
		_ = receive(in, p.deliver) // however it ended, every socket has
		p.out.end()
		close(p.gone)
		for _, s := range p.sockets.Range {
			s.(*socket).end()
		}
	}()
	return p
}

func (p *Pool) deliver(k kind, to id, body []byte) {
	if k == accepted {
		if l, ok := p.sockets.Load(id(binary.BigEndian.Uint32(body))); ok {
			l.(*socket).arrive(to)
		}
		return
	}
	found, ok := p.sockets.Load(to)
	if !ok {
		if k == ready && len(body) == 0 {
			p.out.send(closed, to, nil) // whoever dialled has given up
		}
		return
	}
	switch s := found.(*socket); {
	case k == ready:
		s.opened <- string(body)
	case k == closed:
		s.end()
	case s.host.Silent.Load():
		s.host.Dropped.Add(int64(len(body)))
	default:
		s.mu.Lock()
		s.unread.Write(body)
		s.mu.Unlock()
		s.readable.Signal()
	}
}

// Host is one machine's sockets.
type Host struct {
	Pool *Pool
	// Silent makes it like a dead machine: its connections, old and new, hang and are not reset.
	Silent atomic.Bool
	// Dropped counts the bytes that have come since.
	Dropped atomic.Int64
}

// Listen listens on host:port for as long as the holder runs.
func (h *Host) Listen(ctx context.Context, address string) (net.Listener, error) {
	return h.open(ctx, listen, address)
}

// Dial is an http.Transport's DialContext.
func (h *Host) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	if h.Silent.Load() {
		return nil, net.ErrClosed
	}
	return h.open(ctx, dial, address)
}

func (h *Host) add(name id, arrivals int) *socket {
	s := &socket{host: h, id: name, opened: make(chan string, 1), arrivals: make(chan net.Conn, arrivals), ended: make(chan struct{})}
	s.readable.L = &s.mu
	h.Pool.sockets.Store(name, s)
	return s
}

func (h *Host) open(ctx context.Context, k kind, address string) (*socket, error) {
	s := h.add(id(2*h.Pool.last.Add(1)), map[kind]int{listen: backlog}[k])
	h.Pool.out.send(k, s.id, []byte(address))
	err := errors.New("the process that holds the sockets has ended")
	select {
	case failure := <-s.opened:
		if failure == "" {
			return s, nil
		}
		err = errors.New(failure)
	case <-ctx.Done():
		err = ctx.Err()
	case <-h.Pool.gone:
	}
	return nil, errors.Join(err, s.Close())
}

// socket is a net.Listener or a net.Conn. A write never waits, so only a read has a deadline.
type socket struct {
	host     *Host
	id       id
	opened   chan string
	arrivals chan net.Conn
	ended    chan struct{}

	mu       sync.Mutex
	readable sync.Cond
	// unread is bounded by HTTP/2's flow control.
	unread bytes.Buffer
	over   bool
	// alarm wakes the reader at the deadline. An HTTP server can hand a link over only by ending its own read so.
	deadline time.Time
	alarm    *time.Timer
}

func (s *socket) arrive(name id) {
	if s.host.Silent.Load() {
		return
	}
	conn := s.host.add(name, 0)
	select {
	case s.arrivals <- conn:
	default:
		go conn.Close()
	}
}

func (s *socket) end() {
	s.host.Pool.sockets.Delete(s.id)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.over {
		s.over = true
		close(s.ended)
		s.readable.Broadcast()
	}
}

func (s *socket) Accept() (net.Conn, error) {
	select {
	case conn := <-s.arrivals:
		return conn, nil
	case <-s.ended:
		return nil, net.ErrClosed
	}
}

func (s *socket) Read(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.unread.Len() == 0 && !s.over {
		if !s.deadline.IsZero() && !time.Now().Before(s.deadline) {
			return 0, os.ErrDeadlineExceeded
		}
		s.readable.Wait()
	}
	return s.unread.Read(p)
}

func (s *socket) Write(p []byte) (int, error) {
	select {
	case <-s.ended:
		return 0, net.ErrClosed
	default:
	}
	if !s.host.Silent.Load() {
		s.host.Pool.out.send(data, s.id, p)
	}
	return len(p), nil
}

func (s *socket) Close() error {
	s.end()
	if !s.host.Silent.Load() {
		s.host.Pool.out.send(closed, s.id, nil)
	}
	return nil
}

func (*socket) Addr() net.Addr                   { return new(net.TCPAddr) }
func (*socket) LocalAddr() net.Addr              { return new(net.TCPAddr) }
func (*socket) RemoteAddr() net.Addr             { return new(net.TCPAddr) }
func (*socket) SetWriteDeadline(time.Time) error { return nil }

func (s *socket) SetDeadline(t time.Time) error { return s.SetReadDeadline(t) }

func (s *socket) SetReadDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deadline = t
	if s.alarm != nil {
		s.alarm.Stop()
	}
	if !t.IsZero() {
		s.alarm = time.AfterFunc(time.Until(t), func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.readable.Broadcast()
		})
	}
	return nil
}
