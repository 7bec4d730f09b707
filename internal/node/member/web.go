package member

import (
	"net"
	"net/http"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"

	"requorum/internal/core/intake"
	"requorum/internal/node/jsonapi"
	"requorum/internal/node/liveintake"
	"requorum/internal/node/member/logins"
)

// serveWeb answers the tenant's HTTP requests. Those under /v3/ become gRPC calls inside the
// process, and pass the gate as such.
func (m *member) serveWeb(s *clientServers, l net.Listener, inside *jsonapi.Handoff) error {
	v3, err := jsonapi.NewGateway(s.closed, inside)
	if err != nil {
		return err
	}
	plain := http.NewServeMux()
	etcdhttp.HandleVersion(plain, m.node.EtcdServer)
	etcdhttp.HandleMetrics(plain)
	etcdhttp.HandleHealth(m.node.Logger(), plain, m.node.EtcdServer)
	mux := http.NewServeMux()
	mux.Handle("/", m.gate.HTTP(plain))
	// A supervisor must not restart a survivor for want of a quorum. These show nothing of the keys.
	mux.Handle("/livez", plain)
	mux.Handle("/livez/", plain)
	// JSON takes more bytes than the request that it becomes, above all for many small operations.
	maxBody := 16 * int64(m.node.Cfg.MaxRequestBytesWithOverhead())
	mux.Handle("/v3/", m.replies.named(jsonapi.BoundedStreams(v3, maxBody)))
	s.web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A busy client must be told before its connection is closed, or it loses the call that it is just sending.
		if s.givingNotice.Load() || s.listener.isLast(r.RemoteAddr) {
			w.Header().Set("Connection", "close")
		}
		if r.ProtoMajor != 2 || !strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
			if rest, old := strings.CutPrefix(r.URL.Path, "/v3beta/"); old { // etcd still answers to it
				r.URL.Path = "/v3/" + rest
			}
			m.withBody(mux, w, jsonapi.WithClient(r), s.listener.intakeOf(r.RemoteAddr), maxBody)
			return
		}
		call := *r
		call.TLS = new(logins.OfCertificate(*r.TLS).State)
		m.intake.ServeGRPC(s.inner, w, &call, s.listener.intakeOf(r.RemoteAddr))
	})
	return s.web.Serve(l)
}

// withBody serves an HTTP request once its body has been read, unless that is a stream. A large one waits for its turn first.
func (m *member) withBody(next http.Handler, w http.ResponseWriter, r *http.Request, from *liveintake.Conn, maxBody int64) {
	if jsonapi.Streamed(r) && (r.ContentLength < 0 || r.ContentLength > shortBody) {
		jsonapi.KeepReading(w, r)
		next.ServeHTTP(w, r)
		return
	}
	if jsonapi.IsLongerThan(w, r, intake.Window, bodyTimeout) {
		most := maxBody
		if r.ContentLength > 0 {
			most = min(r.ContentLength, most)
		}
		body := m.intake.AwaitBody(w, r, from, most)
		if body == nil {
			return
		}
		defer body.End(r.Context())
		whole := next
		next = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body.Read(r.ContentLength)
			whole.ServeHTTP(w, r)
		})
	}
	if jsonapi.ReadWhole(w, r, maxBody, bodyTimeout) {
		next.ServeHTTP(w, r)
	}
}

// bodyTimeout is how long the body of a single call may take to arrive, or a part of a snapshot to leave. Tests shorten it.
var bodyTimeout = time.Minute

// shortBody is the length up to which a stream's body is read whole, which leaves its connection fit for another request.
const shortBody = 16 << 10
