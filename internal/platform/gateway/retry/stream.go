package retry

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"
)

// A conversation is what must be known of a stream in order to go on with it at another member.
// Its methods take and return protobufs.
type conversation interface {
	// request notes one of the client's, and returns it as the member is to get it.
	request([]byte) []byte
	// response notes one of the member's. It has no bytes if it was too large to hold.
	response([]byte) fate
	// resume returns the requests that bring a new stream to where the last was. It reports false if none would.
	resume() ([][]byte, bool)
	// size is about the memory that it takes.
	size() int
}

// A fate is what becomes of a member's response.
type fate int

const (
	passed fate = iota
	// dropped only confirms what the client has been told before.
	dropped
	// breaks refuses something that the client thinks it has. The client must open the stream again itself, as it would have.
	breaks
)

const (
	// maxRequestBytes is above the largest that a spec can allow.
	maxRequestBytes = 11 << 20
	// A stream is given up after maxSends members in a row have each kept it for less than briefly.
	briefly = time.Second
)

const notResumed = "requorum: the member that had this stream was lost, and it must be opened again"

// stream is an exchange with requests and responses in any number.
type stream struct {
	*exchange
	// requests is closed after the client's last. A request that has been taken from it is part of the conversation.
	requests chan message

	mu           sync.Mutex
	conversation conversation
	// opaque is set once the client has sent a request that the gateway can't read, or has no room to keep.
	opaque bool
	// charged is the most memory that the conversation has taken.
	charged int
}

func (x *exchange) stream(c conversation) {
	s := &stream{exchange: x, requests: make(chan message), conversation: c}
	go s.listen()
	x.finish(s.outcome())
	s.Charge(-s.charged)
}

// listen reads the client's requests whole, since they are few and small. One at a time is held.
func (s *stream) listen() {
	defer close(s.requests)
	for {
		m, err := s.read(s.r.Body)
		if err != nil {
			return
		}
		if !m.whole() && m.rest.N <= maxRequestBytes {
			rest, err := io.ReadAll(m.rest)
			if err != nil || m.rest.N > 0 {
				return
			}
			m = message{data: append(m.data, rest...)}
		}
		m.release()
		select {
		case s.requests <- message{data: m.data}: // a member refuses one that is too large by its prefix
		case <-s.r.Context().Done():
			return
		}
		if !m.whole() {
			return
		}
	}
}

func (s *stream) outcome() ending {
	var again [][]byte
	for failures := 1; ; failures++ {
		u := s.upstream(s.r.Context())
		if u == nil {
			return unavailable(noMember)
		}
		opened := time.Now()
		end, resumable := s.converse(u, again)
		resumable = u.deserted(end) && resumable
		u.calls.Done()
		if time.Since(opened) >= briefly {
			failures = 0
		}
		if resumable {
			again, resumable = s.conversation.resume()
		}
		if resumable && !s.opaque && failures < maxSends && s.parting.Err() == nil && s.r.Context().Err() == nil {
			continue
		}
		if end == nil {
			return unavailable(notResumed)
		}
		return end
	}
}

// converse carries the stream to one member, and begins with some requests of its own. When it returns, nothing else uses the conversation.
func (s *stream) converse(u *upstream, first [][]byte) (_ ending, resumable bool) {
	ctx, cancel := context.WithCancel(s.r.Context())
	body, member := io.Pipe()
	var sending sync.WaitGroup
	defer sending.Wait()
	defer body.Close()
	defer cancel()
	sending.Go(func() { s.speak(ctx, member, first) })
	reply, err := u.RoundTrip(s.request(ctx, body))
	if err != nil {
		return nil, true
	}
	defer reply.Body.Close()
	for {
		switch m, err := s.read(reply.Body); {
		case errors.Is(err, io.EOF):
			return endingOf(reply), true
		case err != nil:
			return nil, true
		case !s.hear(reply, m):
			return nil, false
		}
	}
}

func (s *stream) speak(ctx context.Context, member *io.PipeWriter, first [][]byte) {
	for _, request := range first {
		if framed(request).writeTo(member) != nil {
			return
		}
	}
	for {
		select {
		case m, more := <-s.requests:
			if !more {
				_ = member.Close() // it never fails
				return
			} else if s.note(m).writeTo(member) != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *stream) note(m message) message {
	s.mu.Lock()
	defer s.mu.Unlock()
	request, plain := m.plain()
	if s.opaque = s.opaque || !plain; s.opaque {
		return m
	}
	m = framed(s.conversation.request(request))
	if more := s.conversation.size() - s.charged; more > 0 {
		if s.opaque = !s.Charge(more); !s.opaque {
			s.charged += more
		}
	}
	return m
}

// hear reports whether the stream goes on after a response.
func (s *stream) hear(reply *http.Response, m message) bool {
	response, _ := m.plain()
	s.mu.Lock()
	f := s.conversation.response(response)
	s.mu.Unlock()
	if f == passed {
		return s.pass(reply, m, true) == nil
	}
	m.release()
	return f == dropped
}
