package retry

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"

	"requorum/internal/wire/proxied"
)

const statusField, messageField, timeoutField = "Grpc-Status", "Grpc-Message", "Grpc-Timeout"

// An exchange is one call of a client's, however many members it is sent to.
type exchange struct {
	*session
	w     http.ResponseWriter
	r     *http.Request
	began time.Time
	// begun is set once the client has been sent the beginning of its reply.
	begun bool
}

func (s *session) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
		http.Error(w, "requorum: a connection that offers only HTTP/2 is for gRPC", http.StatusUnsupportedMediaType)
		return
	}
	for _, own := range []string{proxied.TicketField, proxied.DoubtField, proxied.TermField} {
		r.Header.Del(own)
	}
	w.Header()["Date"], w.Header()["Content-Length"] = nil, nil // or else net/http adds them
	r.Body = liveBody{r.Body, r.Context()}
	x := &exchange{session: s, w: w, r: r, began: time.Now()}
	if !s.Charge(callBytes) {
		x.finish(unavailable(proxied.NotSent)) // etcd's clients try any call again after that
		return
	}
	defer s.Charge(-callBytes)
	switch r.URL.Path {
	case pb.Watch_Watch_FullMethodName:
		x.stream(newWatches())
	case pb.Lease_LeaseKeepAlive_FullMethodName:
		x.stream(newRenewals())
	default:
		x.call()
	}
}

// liveBody reads nothing more of a request that has been cancelled. net/http would credit those bytes to the connection's
// window a second time, and close the connection once that had added up to 2 GiB.
type liveBody struct {
	io.ReadCloser
	request context.Context
}

func (b liveBody) Read(p []byte) (int, error) {
	if err := b.request.Err(); err != nil {
		return 0, err
	}
	return b.ReadCloser.Read(p)
}

// request returns the call as it is sent to one member.
func (x *exchange) request(ctx context.Context, body io.ReadCloser) *http.Request {
	header := x.r.Header.Clone()
	header.Del("Content-Length")
	if left, stated := timeLeft(header.Get(timeoutField), time.Since(x.began)); stated {
		header.Set(timeoutField, left)
	}
	to := &url.URL{Scheme: "http", Host: "member", Path: x.r.URL.Path}
	return (&http.Request{Method: x.r.Method, URL: to, Host: x.r.Host, Header: header, Body: body}).WithContext(ctx)
}

// timeLeft takes the time that has passed off one of gRPC's time-outs, unless that is too little to matter.
func timeLeft(timeout string, passed time.Duration) (string, bool) {
	if len(timeout) < 2 || passed < time.Millisecond {
		return "", false
	}
	// The member is left a day at most. gRPC allows only eight digits.
	const longest = 24 * time.Hour
	unit := map[byte]time.Duration{'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': 1}[timeout[len(timeout)-1]]
	count, err := strconv.ParseInt(timeout[:len(timeout)-1], 10, 64)
	if err != nil || unit == 0 || count > int64(longest/unit) {
		return "", false
	}
	return fmt.Sprintf("%dm", max(time.Duration(count)*unit-passed, 0).Milliseconds()+1), true
}

// pass sends the client a message. If that fails half way, nothing more can be said in that call, and the session ends.
func (x *exchange) pass(from *http.Response, m message, flush bool) error {
	defer m.release()
	if !x.begun {
		x.begun = true
		for name, values := range from.Header {
			x.w.Header()[name] = values
		}
	}
	err := m.writeTo(x.w)
	if !m.whole() && m.rest.N > 0 && x.r.Context().Err() == nil {
		x.end()
	}
	if err == nil && flush {
		err = http.NewResponseController(x.w).Flush()
	}
	return err
}

// finish ends the client's call.
func (x *exchange) finish(e ending) {
	prefix := http.TrailerPrefix
	if !x.begun {
		prefix = ""
		x.w.Header().Set("Content-Type", "application/grpc")
	}
	for name, values := range e {
		if !strings.EqualFold(name, proxied.StampField) && !strings.EqualFold(name, proxied.TermField) {
			x.w.Header()[prefix+name] = values
		}
	}
}

// An ending has the fields that end a call, with its status. It is nil if the member was lost before it sent them.
type ending http.Header

// endingOf is for a reply that has been read to its end.
func endingOf(reply *http.Response) ending {
	for _, fields := range []http.Header{reply.Trailer, reply.Header} {
		if fields.Get(statusField) != "" {
			return ending(fields)
		}
	}
	return nil
}

// unavailable is the gateway's own ending. Its message must have only printable ASCII, with any other byte escaped as in a URL.
func unavailable(message string) ending {
	return ending{statusField: {strconv.Itoa(int(codes.Unavailable))}, messageField: {message}}
}

func (e ending) is(code codes.Code) bool {
	return http.Header(e).Get(statusField) == strconv.Itoa(int(code))
}

func (e ending) message() string { return http.Header(e).Get(messageField) }

func (e ending) says(message string) bool { return e.is(codes.Unavailable) && e.message() == message }

// deserted reports whether a call has ended only because its member is lost or has sent its clients away.
// Any other answer stands, since the next member would give it too.
func (u *upstream) deserted(e ending) bool {
	if e.says(proxied.Leaving) {
		u.retire() // its GOAWAY may be just behind
	}
	return e == nil || e.is(codes.Unavailable) && u.retired.Err() != nil
}
