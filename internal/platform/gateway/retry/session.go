package retry

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"requorum/internal/wire/pki"
	"requorum/internal/wire/proxied"
)

const (
	// A client that has had no member for holdFor loses its connection, since nobody judges its certificate meanwhile.
	// A new one waits as long. gRPC gives an attempt 20 s.
	holdFor = 19 * time.Second
	// A member that fails in an introduction has probably died. A new client tries firstTries of them, and each try follows a pause.
	firstTries, tryAgainAfter = 3, 50 * time.Millisecond
	// lastAnswers is how long a client that no member takes has to read what it is told.
	lastAnswers = time.Second
	// maxStreams is above what a member takes on one connection.
	maxStreams = 1 << 18
)

// A session is one client's connection.
type session struct {
	*Cluster
	client *tls.Conn
	// chain is what the client has shown, and members the identity of the members that have accepted it.
	chain   [][]byte
	members pki.Identity
	// life ends with the connection. parting ends once the client has been asked to dial again.
	life, parting context.Context
	end, part     context.CancelFunc
	// wanted has a token while a call waits for an upstream. forsaken is closed once there will be no other.
	wanted, forsaken chan struct{}

	mu      sync.Mutex
	current *upstream
	// replaced is closed when there is another.
	replaced chan struct{}
}

// Serve returns when a client's connection has ended. arrived is called once that has reached a member.
func (c *Cluster) Serve(life context.Context, raw net.Conn, arrived func()) {
	if !c.Charge(sessionBytes) {
		return
	}
	defer c.Charge(-sessionBytes)
	s := &session{Cluster: c, wanted: make(chan struct{}, 1), forsaken: make(chan struct{}), replaced: make(chan struct{})}
	s.life, s.end = context.WithCancel(life)
	defer s.end()
	s.parting, s.part = context.WithCancel(s.life)
	defer context.AfterFunc(c.Leaving, s.part)()
	context.AfterFunc(s.life, func() { _ = raw.Close() })
	first, err := s.accept(raw)
	if err != nil {
		return
	}
	arrived()
	var kept sync.WaitGroup
	defer kept.Wait()
	kept.Go(func() { s.keep(first) })
	s.answer()
}

// answer serves the client's calls until its connection ends.
func (s *session) answer() {
	// Until the client has begun to speak, HTTP/2 would miss a shutdown.
	speaking, speak := context.WithCancel(s.life)
	defer speak()
	server := &http.Server{
		Handler: s, ErrorLog: log.New(io.Discard, "", 0),
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreams, MaxReceiveBufferPerStream: streamWindow, MaxReceiveBufferPerConnection: connectionWindow},
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateActive:
				speak()
			case http.StateClosed:
				s.end()
			}
		},
	}
	_ = server.Serve(&onlyConn{conn: s.client}) // it returns at once, and goes on with that connection
	<-speaking.Done()
	<-s.parting.Done()
	_ = server.Shutdown(s.life) // it sends a GOAWAY, and the connection ends with its last call
	<-s.life.Done()
}

// accept makes the client's handshake, and returns its first upstream.
func (s *session) accept(raw net.Conn) (_ *upstream, err error) {
	ctx, cancel := context.WithTimeout(s.life, holdFor)
	defer cancel()
	for try := 0; try < firstTries && !errors.Is(err, ErrWithdrawn) && (try == 0 || pause(ctx)); try++ {
		in, stop, failed := s.approach(ctx)
		if err = failed; err != nil {
			continue
		}
		defer stop()
		var offer proxied.Answer
		if offer, err = in.ask(proxied.Question{Offer: true}); err != nil {
			in.abandon()
			continue
		}
		s.members = in.member
		if s.client, s.chain, err = in.greet(ctx, raw, offer); err != nil {
			in.abandon()
			return nil, err
		}
		u, _, err := s.begin(in, proxied.Question{Begin: true})
		return u, err
	}
	return nil, err
}

// begin ends an introduction.
func (s *session) begin(in introduction, q proxied.Question) (u *upstream, outdated bool, err error) {
	a, err := in.ask(q)
	if err == nil {
		s.stamp.Store(a.Stamp)
		u, err = newUpstream(in, a.Term)
	}
	if err != nil {
		in.abandon()
	}
	return u, a.Outdated, err
}

// keep gives the session one upstream after another, for as long as it lives. It does not wait for a call to need one,
// because a member counts a client, and checks its certificate again, only while it has a connection.
func (s *session) keep(u *upstream) {
	defer s.end()
	var open sync.WaitGroup
	for {
		old := u
		stop := context.AfterFunc(s.life, old.close)
		s.publish(u)
		<-u.retired.Done()
		s.publish(nil)
		open.Go(func() {
			old.calls.Wait()
			stop()
			old.close()
		})
		var err error
		if u, err = s.next(); err != nil {
			if s.life.Err() == nil && !errors.Is(err, ErrWithdrawn) {
				slog.Warn("closed a client's connection, for want of a member that takes it", "cluster", s.Name, "client", s.client.RemoteAddr(), "error", err)
			}
			s.giveUp(&open)
			return
		}
	}
}

// giveUp lets the calls that a member still has finish, and those that wait be answered.
func (s *session) giveUp(open *sync.WaitGroup) {
	s.part()
	close(s.forsaken)
	open.Wait()
	select {
	case <-s.life.Done():
	case <-time.After(lastAnswers):
	}
}

func (s *session) publish(u *upstream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current = u; u != nil {
		close(s.replaced)
		s.replaced = make(chan struct{})
	}
}

// next introduces the client to whichever member is best now. One that is leaving gets a member only for a call that it has made.
func (s *session) next() (*upstream, error) {
	if s.parting.Err() != nil {
		select {
		case <-s.wanted:
		case <-s.life.Done():
		}
	}
	ctx, cancel := context.WithTimeout(s.life, holdFor)
	defer cancel()
	for {
		u, err := s.reintroduce(ctx)
		if err == nil || errors.Is(err, errRefused) || errors.Is(err, ErrWithdrawn) || !pause(ctx) {
			return u, err
		}
	}
}

func (s *session) reintroduce(ctx context.Context) (*upstream, error) {
	in, stop, err := s.approach(ctx)
	if err != nil {
		return nil, err
	}
	defer stop()
	if in.member != s.members {
		in.abandon()
		return nil, fmt.Errorf("%w: its cluster has been replaced by another of the same name", errRefused)
	}
	u, outdated, err := s.begin(in, proxied.Question{Client: s.chain, Begin: true})
	if outdated {
		s.part()
	}
	return u, err
}

// patience is how long a call waits for a member, as it would at a member for a quorum.
const patience = 7 * time.Second

// upstream returns one that counts a call, or nil if there is none in time. The caller must say when that call is done.
func (s *session) upstream(ctx context.Context) *upstream {
	var late <-chan time.Time
	for {
		s.mu.Lock()
		u, replaced := s.current, s.replaced
		usable := u != nil && u.retired.Err() == nil
		if usable {
			u.calls.Add(1)
		}
		s.mu.Unlock()
		if usable {
			return u
		}
		if late == nil {
			late = time.After(patience)
		}
		select {
		case s.wanted <- struct{}{}:
		default:
		}
		select {
		case <-replaced:
			continue
		case <-late:
		case <-s.forsaken:
		case <-ctx.Done():
		}
		return nil
	}
}

func pause(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-time.After(tryAgainAfter):
	}
	return ctx.Err() == nil
}

// onlyConn is a listener that has one connection.
type onlyConn struct {
	conn  net.Conn
	given bool
}

func (l *onlyConn) Accept() (net.Conn, error) {
	if l.given {
		return nil, net.ErrClosed
	}
	l.given = true
	return l.conn, nil
}

func (l *onlyConn) Close() error   { return nil }
func (l *onlyConn) Addr() net.Addr { return l.conn.LocalAddr() }
