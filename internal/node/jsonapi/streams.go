package jsonapi

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"

	gateway "github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/tmc/grpc-websocket-proxy/wsproxy"
)

// A stream has no size, but each of its messages is held whole: by the WebSocket's reader, and again by
// the JSON decoder. Neither has a limit of its own.

var errLargeMessage = errors.New("requorum: the request is too large")

// allowance counts the bytes of the message that is being read.
type allowance struct {
	limit int64
	used  atomic.Int64
}

// read fails only once more is wanted, since what was read ahead may belong to later messages.
func (a *allowance) read(from io.Reader, p []byte) (int, error) {
	if a.used.Load() > a.limit {
		return 0, errLargeMessage
	}
	n, err := from.Read(p)
	a.used.Add(int64(n))
	return n, err
}

// socketAllowance is the key of a request's allowance for WebSocket frames.
type socketAllowance struct{}

// BoundedStreams serves JSON and WebSocket, and ends a stream at a message of over limit bytes.
// The gateway must decode with boundedJSON.
func BoundedStreams(v3 http.Handler, limit int64) http.Handler {
	sockets := wsproxy.WebsocketProxy(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, end := context.WithCancel(r.Context())
		defer end()
		r = r.WithContext(ctx)
		r.Body = &messages{ReadCloser: r.Body, text: &allowance{limit: limit}, frames: ctx.Value(socketAllowance{}).(*allowance), end: end, single: !Streamed(r)}
		v3.ServeHTTP(w, r)
	}), wsproxy.WithMaxRespBodyBufferSize(MaxReplyBytes), wsproxy.WithRequestMutator(func(_, r *http.Request) *http.Request {
		r.Method = http.MethodPost
		return r
	}))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		frames := &allowance{limit: limit}
		if r.Header.Get("Upgrade") != "" {
			w = upgrading{w, frames}
		}
		sockets.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), socketAllowance{}, frames)))
	})
}

// messages is a request's body. What it reads has left the WebSocket's reader, if there is one.
type messages struct {
	io.ReadCloser
	text, frames *allowance
	end          context.CancelFunc
	// A single call's body is spent with its first message. The gateway waits for that, and a WebSocket has no end.
	single, spent bool
}

func (m *messages) Read(p []byte) (int, error) {
	if m.spent {
		return 0, io.EOF
	}
	n, err := m.text.read(m.ReadCloser, p)
	m.frames.used.Store(0)
	if errors.Is(err, errLargeMessage) {
		m.end() // the gateway would only stop reading, and tell the client nothing
	}
	return n, err
}

// decoded ends a single call's body. A WebSocket's reader must go on, or it would never see its client leave.
func (m *messages) decoded() {
	if m.single && !m.spent {
		m.spent = true
		go io.Copy(io.Discard, m.ReadCloser) //nolint:errcheck // it ends with the request
	}
}

// BoundedJSON gives each message of a body a new allowance.
type BoundedJSON struct{ *gateway.JSONPb }

func (j BoundedJSON) NewDecoder(r io.Reader) gateway.Decoder {
	decoder := j.JSONPb.NewDecoder(r)
	return gateway.DecoderFunc(func(v any) error {
		if body, ok := r.(*messages); ok {
			body.text.used.Store(0)
			defer body.decoded()
		}
		return decoder.Decode(v)
	})
}

// upgrading hands over a connection whose reads are counted.
type upgrading struct {
	http.ResponseWriter
	frames *allowance
}

func (u upgrading) Unwrap() http.ResponseWriter { return u.ResponseWriter }

func (u upgrading) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(u.ResponseWriter).Hijack()
	return socket{conn, u.frames}, buffered, err
}

type socket struct {
	net.Conn
	frames *allowance
}

func (s socket) Read(p []byte) (int, error) { return s.frames.read(s.Conn, p) }
