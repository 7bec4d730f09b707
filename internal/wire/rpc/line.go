package rpc

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/wire/pki"
)

// A line is a link that stays open between two parts, and carries short calls both ways, and notes.
// Each frame is a length, a kind, the number of a call, and a payload. A kind that is not known is skipped.
const (
	noteFrame   = 1
	callFrame   = 2 // the path, a newline and the request
	replyFrame  = 3 // the status, in two bytes, and the body
	cancelFrame = 4

	lineHeader = 4 + 1 + 4
	// maxLineBytes bounds a payload, so that none holds up the notes behind it for long.
	maxLineBytes = 1 << 20
	// lineBuffer holds the usual frame. An operator has one for each machine.
	lineBuffer = 512
	// writeAside is the size from which a write may block on a silent peer, and so is not waited for.
	writeAside = 4 << 10

	// LineSilence is how long a line may be silent, or refuse a write, before it is closed.
	LineSilence = 10 * time.Second
)

var errLineClosed = errors.New("the line was closed")

// Line is one end of a line. It is safe for concurrent use.
type Line struct {
	conn *tls.Conn
	in   io.Reader
	// writing holds one writer at a time.
	writing chan struct{}
	// life ends when the line is cut.
	life context.Context
	end  context.CancelFunc
	// heard is when the last frame came, as the time since opened.
	opened time.Time
	heard  atomic.Int64
	stuck  atomic.Bool

	mu      sync.Mutex
	last    uint32
	waiting map[uint32]chan []byte
	serving map[uint32]context.CancelFunc
}

func newLine(conn *tls.Conn, in io.Reader) *Line {
	life, end := context.WithCancel(context.Background())
	return &Line{
		conn: conn, in: in, writing: make(chan struct{}, 1), life: life, end: end, opened: time.Now(),
		waiting: map[uint32]chan []byte{}, serving: map[uint32]context.CancelFunc{},
	}
}

// DialLine opens a line with a client from NewLinkClient, for a method served by HandleLine. The caller must Run it.
func (m Method[Req, Reply]) DialLine(ctx context.Context, c *http.Client, addr string, req Req) (*Line, error) {
	var conn *tls.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn, _ = got.Conn.(*tls.Conn) }})
	link, err := m.Link(ctx, c, addr, req)
	if err != nil {
		return nil, err
	}
	return newLine(conn, link), nil
}

// HandleLine serves the method with a function that must Run the line.
func (m Method[Req, Reply]) HandleLine(mux *http.ServeMux, serve func(ctx context.Context, line *Line)) {
	m.HandleLink(mux, func(ctx context.Context, _ Req) (func(io.ReadWriteCloser), error) {
		return func(link io.ReadWriteCloser) {
			taken := link.(takenOver)
			serve(ctx, newLine(taken.Conn.(*tls.Conn), taken.unbuffered()))
		}, nil
	})
}

// Run reads the line until it fails, ctx ends or note returns an error, and then closes it. The other
// end's calls go to the handler, as if they had come by themselves. note must not keep its argument.
func (l *Line) Run(ctx context.Context, calls http.Handler, note func(context.Context, []byte) error) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	defer l.cut()
	context.AfterFunc(ctx, l.cut)
	context.AfterFunc(l.life, end)
	silence := time.AfterFunc(LineSilence, end)
	defer silence.Stop()
	in, frame := bufio.NewReaderSize(l.in, lineBuffer), make([]byte, lineBuffer)
	for renewed := time.Duration(0); ; {
		if _, err := io.ReadFull(in, frame[:lineHeader]); err != nil {
			return err
		}
		size, kind, id := int(binary.BigEndian.Uint32(frame)), frame[4], binary.BigEndian.Uint32(frame[5:])
		if size > maxLineBytes {
			return fmt.Errorf("a frame is limited to %d bytes, not %d", maxLineBytes, size)
		}
		payload := frame[:min(size, len(frame))]
		if kind != noteFrame || size > len(frame) {
			payload = make([]byte, size)
		}
		if _, err := io.ReadFull(in, payload); err != nil {
			return err
		}
		l.stuck.Store(false)
		now := time.Since(l.opened)
		l.heard.Store(int64(now))
		if now-renewed > LineSilence/10 {
			renewed = now
			silence.Reset(LineSilence)
		}
		if kind != noteFrame {
			l.take(ctx, calls, kind, id, payload)
		} else if err := note(ctx, payload); err != nil {
			return err
		}
	}
}

// cut closes the connection beneath TLS, whose own farewell could wait for a silent peer.
func (l *Line) cut() {
	l.end()
	_ = l.conn.NetConn().Close() // it may be closed already
}

// Peer is the name in the other end's certificate.
func (l *Line) Peer() string {
	id, _ := pki.IdentityOf(l.conn.ConnectionState().PeerCertificates[0]) // the handshake has read it
	return id.Name
}

// quiet is how long ago the last frame came.
func (l *Line) quiet() time.Duration { return time.Since(l.opened) - time.Duration(l.heard.Load()) }

func (l *Line) take(ctx context.Context, calls http.Handler, kind byte, id uint32, payload []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch reply, stop := l.waiting[id], l.serving[id]; {
	case kind == replyFrame && reply != nil:
		delete(l.waiting, id)
		reply <- payload
	case kind == cancelFrame && stop != nil:
		stop()
	case kind == callFrame && (stop != nil || len(l.serving) >= maxStreams):
		go l.cut() // no caller of ours does that
	case kind == callFrame:
		call, stop := context.WithCancel(ctx)
		l.serving[id] = stop
		go func() {
			defer stop()
			reply := l.answer(call, calls, payload)
			l.mu.Lock()
			delete(l.serving, id)
			l.mu.Unlock()
			_ = l.write(call, replyFrame, id, reply) // its caller has gone, or hears that the line has
		}()
	}
}

// answer returns the payload of a call's reply.
func (l *Line) answer(ctx context.Context, calls http.Handler, payload []byte) (reply []byte) {
	path, body, _ := bytes.Cut(payload, []byte{'\n'})
	w := &lineWriter{status: http.StatusOK, body: make([]byte, statusBytes, lineBuffer)}
	defer func() {
		if failure := recover(); failure != nil {
			w.fail(failure)
		}
		reply = w.payload()
	}()
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, string(path), bytes.NewReader(body))
	if err != nil {
		http.NotFound(w, r)
		return nil
	}
	r.TLS = new(l.conn.ConnectionState())
	calls.ServeHTTP(w, r)
	return nil
}

// call returns the payload of the reply.
func (l *Line) call(ctx context.Context, path string, body []byte) ([]byte, error) {
	reply := make(chan []byte, 1)
	l.mu.Lock()
	l.last++
	id := l.last
	l.waiting[id] = reply
	l.mu.Unlock()
	err := l.write(ctx, callFrame, id, slices.Concat([]byte(path), []byte{'\n'}, body))
	if err == nil {
		select {
		case payload := <-reply:
			return payload, nil
		case <-l.life.Done():
			err = errLineClosed
		case <-ctx.Done():
			err = ctx.Err()
			go l.write(context.WithoutCancel(ctx), cancelFrame, id, nil) //nolint:errcheck // a line that fails ends the call too
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.waiting, id)
	return nil, err
}

// crowded reports whether more calls could pass the other end's limit, which counts those given up too.
func (l *Line) crowded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) >= maxStreams/4
}

// Note sends a note.
func (l *Line) Note(ctx context.Context, note []byte) error { return l.write(ctx, noteFrame, 0, note) }

func (l *Line) write(ctx context.Context, kind byte, id uint32, payload []byte) error {
	if len(payload) > maxLineBytes {
		return fmt.Errorf("a frame is limited to %d bytes, not %d", maxLineBytes, len(payload))
	}
	frame := binary.BigEndian.AppendUint32(make([]byte, 0, lineHeader+len(payload)), uint32(len(payload)))
	frame = append(binary.BigEndian.AppendUint32(append(frame, kind), id), payload...)
	select {
	case l.writing <- struct{}{}:
	case <-l.life.Done():
		return errLineClosed
	case <-ctx.Done():
		return ctx.Err()
	}
	if len(frame) < writeAside {
		return l.flush(frame)
	}
	go l.flush(frame) // a failure closes the line, which every caller hears
	return nil
}

// flush writes a frame, and ends the writer's turn.
func (l *Line) flush(frame []byte) error {
	defer func() { <-l.writing }()
	err := l.conn.SetWriteDeadline(time.Now().Add(LineSilence))
	if err == nil {
		_, err = l.conn.Write(frame)
	}
	if err != nil {
		l.cut()
	}
	return err
}
