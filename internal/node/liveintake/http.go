package liveintake

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	gateway "github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/status"

	"requorum/internal/core/intake"
)

// HTTP2 keeps net/http from taking more of a request that waits than gRPC does. The connection's window has room for all that
// may wait, or they would leave none for the request whose turn has come. It stays well below the protocol's limit, since
// net/http credits a cancelled request's body twice, and panics if that takes the window past the limit.
func HTTP2(streams int) *http.HTTP2Config {
	return &http.HTTP2Config{MaxConcurrentStreams: streams, MaxReceiveBufferPerStream: intake.Window, MaxReceiveBufferPerConnection: 1 << 30}
}

// ServeGRPC serves a gRPC call that came through net/http, in its turn. There gRPC reads a request as soon as it has the call.
func (p *Port) ServeGRPC(server http.Handler, w http.ResponseWriter, r *http.Request, from *Conn) {
	ctx := r.Context()
	if timeout, stated := timeoutOf(r.Header.Get("Grpc-Timeout")); stated {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	ctx, _ = p.Arrive(ctx, r.URL.Path, Caller{Conn: from}) // the ticket keeps a refusal, which gRPC then sends
	r = r.WithContext(ctx)
	if t, found := ctx.Value(ticketKey{}).(*ticket); found && t.await(ctx) == nil {
		defer t.end(intake.Untimed) // in case gRPC finds fault with the call
	} else if found {
		r.Body = http.NoBody
	}
	server.ServeHTTP(w, r)
}

var timeoutUnits = map[byte]time.Duration{'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond}

// timeoutOf reads gRPC's header. A time-out of a year or more is as good as none.
func timeoutOf(header string) (_ time.Duration, stated bool) {
	if header == "" {
		return 0, false
	}
	count, err := strconv.ParseUint(header[:len(header)-1], 10, 32)
	unit := timeoutUnits[header[len(header)-1]]
	return time.Duration(count) * unit, err == nil && unit > 0 && time.Duration(count) < 365*24*time.Hour/unit
}

// Body is the place of one JSON request whose body is larger than intake.Window. The call that it makes waits for a turn of its own.
type Body struct{ ticket *ticket }

// AwaitBody returns once the rest of a body of up to so many bytes may be read. It has answered a request for which it returns nil.
func (p *Port) AwaitBody(w http.ResponseWriter, r *http.Request, from *Conn, most int64) *Body {
	t := p.newTicket(kind{queue: bodies}, from, most)
	t.Unstated = true
	err := t.refuseEarly()
	if err == nil {
		err = t.await(r.Context())
	}
	if err == nil {
		return &Body{t}
	}
	refusal := status.Convert(err)
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(gateway.HTTPStatusFromCode(refusal.Code()))
	fmt.Fprintf(w, `{"code":%d,"message":%q}`, refusal.Code(), refusal.Message())
	return nil
}

// Read gives the body's true size.
func (b *Body) Read(bytes int64) { b.ticket.read(bytes) }

// End is called once the request has been answered.
func (b *Body) End(request context.Context) { b.ticket.end(outcomeOf(request, nil)) }
