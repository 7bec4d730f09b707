package member

import (
	"context"
	"net"
	"net/http"

	gateway "github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/tmc/grpc-websocket-proxy/wsproxy"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	electiongw "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb/gw"
	lockgw "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb/gw"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"
)

// maxReplyBytes is etcd's own limit on a reply.
const maxReplyBytes = 1<<31 - 1

// serveWeb answers the tenant's HTTP requests. Those under /v3/ become gRPC calls inside the
// process, and pass the gate as such.
func (m *member) serveWeb(ctx context.Context, l net.Listener, inside *handoff) error {
	conn, err := grpc.NewClient("passthrough:///member", grpc.WithContextDialer(inside.dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReplyBytes)))
	if err != nil {
		return err
	}
	defer conn.Close()
	v3 := gateway.NewServeMux(gateway.WithMarshalerOption(gateway.MIMEWildcard, &gateway.JSONPb{
		MarshalOptions: protojson.MarshalOptions{UseProtoNames: true}, UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
	}))
	for _, register := range []func(context.Context, *gateway.ServeMux, *grpc.ClientConn) error{
		gw.RegisterKVHandler, gw.RegisterWatchHandler, gw.RegisterLeaseHandler, gw.RegisterClusterHandler,
		gw.RegisterMaintenanceHandler, gw.RegisterAuthHandler, lockgw.RegisterLockHandler, electiongw.RegisterElectionHandler,
	} {
		if err := register(ctx, v3, conn); err != nil {
			return err
		}
	}
	plain := http.NewServeMux()
	etcdhttp.HandleVersion(plain, m.node.EtcdServer)
	etcdhttp.HandleMetrics(plain)
	etcdhttp.HandleHealth(m.node.Logger(), plain, m.node.EtcdServer)
	mux := http.NewServeMux()
	mux.Handle("/", m.gate.HTTP(plain))
	mux.Handle("/v3/", wsproxy.WebsocketProxy(v3, wsproxy.WithMaxRespBodyBufferSize(maxReplyBytes),
		wsproxy.WithRequestMutator(func(_, r *http.Request) *http.Request {
			r.Method = http.MethodPost
			return r
		})))
	return (&http.Server{Handler: mux, ReadHeaderTimeout: headerTimeout}).Serve(l)
}

// handoff is a listener for connections that the process already has.
type handoff struct {
	addr  net.Addr
	conns chan net.Conn
}

func newHandoff(addr net.Addr) *handoff { return &handoff{addr, make(chan net.Conn)} }

func (h *handoff) Accept() (net.Conn, error) { return <-h.conns, nil }
func (h *handoff) Addr() net.Addr            { return h.addr }
func (h *handoff) Close() error              { return nil }

// insideConn never leaves the process, so it needs no TLS. It names no user, as in stock etcd.
type insideConn struct{ net.Conn }

func (h *handoff) dial(context.Context, string) (net.Conn, error) {
	client, server := net.Pipe()
	h.conns <- insideConn{server}
	return client, nil
}
