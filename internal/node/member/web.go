package member

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	gateway "github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	electiongw "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb/gw"
	lockgw "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb/gw"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
)

// maxReplyBytes is etcd's own limit on a reply.
const maxReplyBytes = 1<<31 - 1

// serveWeb answers the tenant's HTTP requests. Those under /v3/ become gRPC calls inside the
// process, and pass the gate as such.
func (m *member) serveWeb(s *clientServers, l net.Listener, inside *handoff) error {
	conn, err := grpc.NewClient("passthrough:///member", grpc.WithContextDialer(inside.dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReplyBytes)))
	if err != nil {
		return err
	}
	context.AfterFunc(s.closed, func() { _ = conn.Close() })
	v3 := gateway.NewServeMux(gateway.WithMarshalerOption(gateway.MIMEWildcard, boundedJSON{&gateway.JSONPb{
		MarshalOptions: protojson.MarshalOptions{UseProtoNames: true}, UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
	}}), gateway.WithMetadata(nameClient))
	for _, register := range []func(context.Context, *gateway.ServeMux, *grpc.ClientConn) error{
		gw.RegisterKVHandler, gw.RegisterWatchHandler, gw.RegisterLeaseHandler, gw.RegisterClusterHandler,
		gw.RegisterMaintenanceHandler, gw.RegisterAuthHandler, lockgw.RegisterLockHandler, electiongw.RegisterElectionHandler,
	} {
		if err := register(s.closed, v3, conn); err != nil {
			return err
		}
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
	mux.Handle("/v3/", m.replies.named(boundedStreams(v3, maxBody)))
	s.web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A busy client must be told before its connection is closed, or it loses the call that it is just sending.
		if s.givingNotice.Load() || s.listener.leavingOf(r.RemoteAddr).Err() != nil {
			w.Header().Set("Connection", "close")
		}
		if r.ProtoMajor != 2 || !strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
			if rest, old := strings.CutPrefix(r.URL.Path, "/v3beta/"); old { // etcd still answers to it
				r.URL.Path = "/v3/" + rest
			}
			if streamed(r) && (r.ContentLength < 0 || r.ContentLength > shortBody) {
				keepReading(w, r)
			} else if !readWhole(w, r, maxBody) {
				return
			}
			mux.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), clientAddress{}, r.RemoteAddr)))
			return
		}
		call := *r
		call.TLS = new(loginOf(*r.TLS).State)
		s.inner.ServeHTTP(w, &call)
	})
	return s.web.Serve(l)
}

// clientAddress is the key of where an HTTP request came from. Unlike RemoteAddr, it is still there behind a WebSocket.
type clientAddress struct{}

// fromField carries that to the gRPC call, so that a stream ends when its client's connection is sent away.
const fromField = "requorum-from"

func nameClient(_ context.Context, r *http.Request) metadata.MD {
	address, _ := r.Context().Value(clientAddress{}).(string)
	return metadata.Pairs(fromField, address)
}

// relayedFrom returns "" for a call that did not come as JSON. A client that sets the field can only end its own stream at another time.
func relayedFrom(ctx context.Context) string {
	if values := metadata.ValueFromIncomingContext(ctx, fromField); len(values) > 0 {
		return values[len(values)-1]
	}
	return ""
}

// bodyTimeout is how long the body of a single call may take to arrive, or a part of a snapshot to leave. Tests shorten it.
var bodyTimeout = time.Minute

// streamed reports whether a request's body is a stream of calls, which lasts as long as its client likes.
func streamed(r *http.Request) bool {
	return r.URL.Path == "/v3/watch" || r.URL.Path == "/v3/lease/keepalive"
}

// shortBody is the length up to which a stream's body is read whole, which leaves its connection fit for another request.
const shortBody = 16 << 10

// keepReading stops HTTP/1 from throwing the rest of a body away at the first reply. Any that is left would be taken for the next request.
func keepReading(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 1 {
		w.Header().Set("Connection", "close")
		_ = http.NewResponseController(w).EnableFullDuplex() // this protocol supports it
	}
}

// readWhole bounds a request's time and memory. It has answered one for which it reports false.
func readWhole(w http.ResponseWriter, r *http.Request, limit int64) bool {
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(bodyTimeout)) // both protocols support it
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if _, large := errors.AsType[*http.MaxBytesError](err); large {
		http.Error(w, errLargeMessage.Error(), http.StatusRequestEntityTooLarge)
	} else if err != nil {
		http.Error(w, "requorum: the request's body did not arrive: "+err.Error(), http.StatusRequestTimeout)
	} else {
		_ = control.SetReadDeadline(time.Time{}) // or it would end a call that waits
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
	return err == nil
}

// handoff is a listener for connections that the process already has.
type handoff struct {
	addr   net.Addr
	conns  chan net.Conn
	closed context.Context
	close  context.CancelFunc
}

func newHandoff(addr net.Addr) *handoff {
	h := &handoff{addr: addr, conns: make(chan net.Conn)}
	h.closed, h.close = context.WithCancel(context.Background())
	return h
}

func (h *handoff) Addr() net.Addr { return h.addr }

func (h *handoff) Close() error {
	h.close()
	return nil
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed.Done():
		return nil, net.ErrClosed
	}
}

func (h *handoff) give(conn net.Conn) error {
	select {
	case h.conns <- conn:
		return nil
	case <-h.closed.Done():
		return net.ErrClosed
	}
}

// dial's connection never leaves the process, so it needs no TLS. It names no user, as in stock etcd.
func (h *handoff) dial(context.Context, string) (net.Conn, error) {
	client, server := eagerPipe()
	return client, h.give(server)
}
