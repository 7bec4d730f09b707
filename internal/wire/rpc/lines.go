package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"runtime/debug"
	"sync"
	"time"
)

const (
	// shortHeader marks a request that may go by a line.
	shortHeader = "Requorum-Short"
	statusBytes = 2
	// maxShortBytes leaves room for a path or a status.
	maxShortBytes = maxLineBytes - 1<<10
	// tooLong answers a call whose reply does not fit a frame.
	tooLong = http.StatusRequestEntityTooLarge
)

// Lines are a part's open lines, by the other end's name. The zero value has none.
type Lines struct {
	// NameOf, if set before any use, says who has an address. Otherwise lines are named by their addresses.
	NameOf func(addr string) string
	// StuckAfter, if set, is longer than a sound line is ever quiet. One that has been, while its other end
	// answers a call by another way, gets no calls until it is heard again. Closing it would set off
	// handshakes just when both ends are short of CPU.
	StuckAfter time.Duration
	open       sync.Map
}

// Keep makes a line the one for a name, until drop is called or a newer one comes.
func (ls *Lines) Keep(name string, line *Line) (drop func()) {
	ls.open.Store(name, line)
	return func() { ls.open.CompareAndDelete(name, line) }
}

func (ls *Lines) to(addr string) *Line {
	if ls.NameOf != nil {
		addr = ls.NameOf(addr)
	}
	found, _ := ls.open.Load(addr)
	if line, open := found.(*Line); open && line.life.Err() == nil && !line.stuck.Load() && !line.crowded() {
		return line
	}
	return nil
}

// Before returns a client whose short calls go by a line if there is one, and so need no handshake.
// Everything else goes through the other client.
func (ls *Lines) Before(other *http.Client) *http.Client {
	return &http.Client{Transport: byLine{ls, other.Transport}}
}

type byLine struct {
	lines *Lines
	other http.RoundTripper
}

func (t byLine) RoundTrip(r *http.Request) (*http.Response, error) {
	line := t.lines.to(r.URL.Host)
	if line == nil || r.Header.Get(shortHeader) == "" {
		began := time.Now()
		reply, err := t.other.RoundTrip(r)
		if err == nil && line != nil && t.lines.StuckAfter > 0 && line.quiet() > t.lines.StuckAfter+time.Since(began) {
			line.stuck.Store(true)
		}
		return reply, err
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, maxShortBytes+1))
	if err != nil {
		return nil, errors.Join(err, r.Body.Close())
	}
	if len(body) <= maxShortBytes {
		if trace := httptrace.ContextClientTrace(r.Context()); trace != nil && trace.GotConn != nil {
			trace.GotConn(httptrace.GotConnInfo{Conn: line.conn, Reused: true})
		}
		reply, err := line.call(r.Context(), r.URL.Path, body)
		if err == nil && len(reply) < statusBytes {
			err = errors.New("a reply has no status")
		}
		if err != nil {
			return nil, errors.Join(err, r.Body.Close())
		}
		if status := int(binary.BigEndian.Uint16(reply)); status != tooLong {
			return &http.Response{StatusCode: status, Body: io.NopCloser(bytes.NewReader(reply[statusBytes:])), Request: r}, r.Body.Close()
		}
	}
	// It is not short after all. Every call may be repeated.
	again := r.Clone(r.Context())
	again.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(body), r.Body), r.Body}
	return t.other.RoundTrip(again)
}

// lineWriter gathers the reply to a call that came by a line.
type lineWriter struct {
	header http.Header
	status int
	// body begins with room for the status.
	body []byte
	over bool
}

func (w *lineWriter) Header() http.Header {
	if w.header == nil {
		w.header = http.Header{}
	}
	return w.header
}

func (w *lineWriter) WriteHeader(status int) { w.status = status }

func (w *lineWriter) Write(p []byte) (int, error) {
	w.over = w.over || len(w.body)+len(p) > maxShortBytes
	if w.over {
		return 0, errors.New("the reply is too long for a line")
	}
	w.body = append(w.body, p...)
	return len(p), nil
}

// fail replaces the reply of a handler that panicked, so that part of one never passes for all of it.
func (w *lineWriter) fail(failure any) {
	if failure != http.ErrAbortHandler { //nolint:errorlint // it is a panic's value, as net/http compares it
		slog.Error("a call's handler panicked", "error", failure, "stack", string(debug.Stack()))
	}
	w.status, w.body = http.StatusInternalServerError, fmt.Append(w.body[:statusBytes], "the reply broke off")
}

func (w *lineWriter) payload() []byte {
	if w.over {
		w.status, w.body = tooLong, w.body[:statusBytes]
	}
	binary.BigEndian.PutUint16(w.body, uint16(w.status))
	return w.body
}
