package member

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"requorum/internal/pki"
)

// serveClients answers the cluster's tenant, and nobody else.
func (m *member) serveClients(ctx context.Context, l net.Listener) error {
	config := m.admit(pki.Tenant)
	// gRPC clients offer only h2. Whoever can speak HTTP/1.1 is not one.
	config.NextProtos = []string{"http/1.1", "h2"}
	web, inside := newHandoff(l.Addr()), newHandoff(l.Addr())
	// An interceptor given this way runs before etcd's own.
	server := v3rpc.Server(m.node.EtcdServer, nil, nil,
		grpc.Creds(clientPort{credentials.NewTLS(config), config, web}), grpc.ConnectionTimeout(headerTimeout),
		grpc.UnaryInterceptor(m.unary), grpc.StreamInterceptor(m.stream),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: embed.DefaultGRPCKeepAliveMinTime}))
	local := v3client.New(m.node.EtcdServer)
	v3lockpb.RegisterLockServer(server, v3lock.NewLockServer(local))
	v3electionpb.RegisterElectionServer(server, v3election.NewElectionServer(local))
	failed := make(chan error, 3)
	go func() { failed <- server.Serve(l) }()
	go func() { failed <- server.Serve(inside) }()
	go func() { failed <- m.serveWeb(ctx, web, inside) }()
	return <-failed
}

func (m *member) unary(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if _, ok := req.(*pb.StatusRequest); ok && !m.node.IsMemberExist(m.node.MemberID()) {
		// etcd panics if it is asked before it has learned of itself.
		header := &pb.ResponseHeader{ClusterId: uint64(m.node.Cluster().ID()), MemberId: uint64(m.Identity.Member)}
		return &pb.StatusResponse{Header: header, Version: version.Version, IsLearner: true, Errors: []string{"requorum: this member has not joined yet, or has been removed"}}, nil
	}
	return m.gate.Unary(m.voidLostToken(ctx), req, info, handler)
}

// clientPort shares one port between gRPC and HTTP. etcd does that by running gRPC inside net/http,
// which is slower than gRPC's own transport.
type clientPort struct {
	credentials.TransportCredentials
	config *tls.Config
	web    *handoff
}

func (p clientPort) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if _, ok := raw.(insideConn); ok {
		return raw, credentials.TLSInfo{}, nil
	}
	conn := tls.Server(raw, p.config)
	if err := conn.Handshake(); err != nil {
		if len(conn.ConnectionState().PeerCertificates) > 0 {
			slog.Warn("refused a client", "address", raw.RemoteAddr(), "error", err)
		}
		return nil, nil, err
	}
	state := conn.ConnectionState()
	if state.NegotiatedProtocol == "h2" {
		return conn, credentials.TLSInfo{State: state}, nil
	}
	if err := conn.SetDeadline(time.Time{}); err != nil {
		return nil, nil, err
	}
	p.web.conns <- conn
	return nil, nil, credentials.ErrConnDispatched
}
