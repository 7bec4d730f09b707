package member

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"requorum/internal/core/intake"
	"requorum/internal/node/jsonapi"
	"requorum/internal/node/livegate"
	"requorum/internal/node/liveintake"
	"requorum/internal/node/member/logins"
	"requorum/internal/node/pace"
	"requorum/internal/wire/proxied"
)

const (
	// With fixed windows gRPC sends no ping after each request to size them. It widens a stream's when it begins to read a larger request.
	streamWindow, connectionWindow = intake.Window, 16 << 20
	// callWorkers keep their stacks from call to call. Further calls get goroutines of their own.
	callWorkers = 4
	// readBuffer is each connection's. TLS has one of its own below it, so a larger one would save no system call.
	readBuffer = 4 << 10
)

// reservedFiles are kept from clients, as in stock etcd. A member that can't open its next log file dies.
const reservedFiles = 150

// clientServers answer on the client port, from when it is opened until the member sees its clients off.
type clientServers struct {
	listener *clientListener
	// direct has the connections that can only be gRPC's. inner has the calls that come through web.
	direct, inner *grpc.Server
	web           *http.Server
	// givingNotice is set once HTTP clients are to dial again.
	givingNotice atomic.Bool
	// leaving ends when streams must, and closed when the calls in flight have had their time.
	leaving, closed   context.Context
	leave, markClosed context.CancelFunc
}

// serveClients answers the cluster's tenant, and nobody else.
func (m *member) serveClients(ctx context.Context, l net.Listener) error {
	go m.creds.Expel(ctx, m.withGateways)
	for {
		s, failed := m.openClientPort(ctx, l)
		m.clients.Store(s)
		m.gate.Wake()
		if err := <-failed; s.leaving.Err() == nil {
			return err
		}
		// The stop or removal that it made way for may not come.
		<-s.closed.Done()
		if !pace.Sleep(ctx, stayAway) {
			return ctx.Err()
		}
		m.upkeep.defragmenting.Lock()
		m.upkeep.defragmenting.Unlock() //nolint:staticcheck // only to wait
		var err error
		if l, err = net.Listen("tcp", m.Address.Client); err != nil {
			return err
		}
	}
}

func (m *member) openClientPort(ctx context.Context, l net.Listener) (*clientServers, <-chan error) {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // fails only for an unknown resource
	s := &clientServers{}
	s.leaving, s.leave = context.WithCancel(ctx)
	s.listener = &clientListener{Listener: m.intake.Listen(l, max(1, int(min(files.Cur, math.MaxInt32))-reservedFiles)), leaving: s.leaving}
	s.closed, s.markClosed = context.WithCancel(ctx)
	web, inside := jsonapi.NewHandoff(l.Addr()), jsonapi.NewHandoff(l.Addr())
	s.direct = m.newGRPCServer(s.listener, clientPort{credentials.NewTLS(nil), m, web})
	s.inner = m.newGRPCServer(s.listener, insidePort{insecure.NewCredentials()})
	s.web = &http.Server{ReadHeaderTimeout: headerTimeout, ConnState: noteIdle, HTTP2: liveintake.HTTP2(int(min(m.node.Cfg.MaxConcurrentStreams, math.MaxInt32)))}
	failed := make(chan error, 3)
	go func() { failed <- s.direct.Serve(s.listener) }()
	go func() { failed <- s.inner.Serve(inside) }()
	go func() { failed <- m.serveWeb(s, web, inside) }()
	return s, failed
}

func (m *member) newGRPCServer(clients *clientListener, creds credentials.TransportCredentials) *grpc.Server {
	stream := func(srv any, s grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		closed, err := m.node.limiter.OpenStream(info.FullMethod)
		if err != nil {
			return err
		}
		defer closed()
		ctx, end := context.WithCancel(s.Context())
		defer end()
		s = m.intake.Stream(ctx, s, info.FullMethod, clients.callerOf(ctx))
		handler = m.streamEvenAsLearner(info, handler)
		from, _ := peer.FromContext(ctx)
		leaving := clients.leavingFor(ctx)
		served := ctx
		switch {
		case info.FullMethod == pb.Lease_LeaseKeepAlive_FullMethodName:
			renewals := &finishing{ServerStream: s, began: time.Now()}
			defer context.AfterFunc(leaving, func() { renewals.endIfOpen(ctx, end) })()
			s = renewals
		case info.FullMethod == pb.Watch_Watch_FullMethodName: // a watch never ends by itself
			if conn := clients.from(from.Addr.String()); conn != nil {
				s = &proxyWatches{ServerStream: s, conn: conn}
			}
			counted := m.node.limiter.Watches(s)
			defer counted.Close()
			watches := newPartingWatches(counted)
			defer m.moveOn(s.Context(), watches)
			defer context.AfterFunc(leaving, func() {
				watches.part(ctx, m.compactedTo)
				end()
			})()
			s, served = watches, watches.progress.For(ctx)
		case info.IsClientStream, info.FullMethod == v3electionpb.Election_Observe_FullMethodName:
			defer context.AfterFunc(leaving, end)()
		}
		if info.FullMethod == pb.Maintenance_Snapshot_FullMethodName {
			handler = m.download(handler)
		}
		s = livegate.StreamIn(served, s)
		if info.FullMethod == pb.Lease_LeaseKeepAlive_FullMethodName {
			s, handler = m.leases.Renewals(s, handler)
		}
		err = m.gate.Stream(srv, s, info, m.logins.Stream(handler))
		if ctx.Err() != nil && leaving.Err() != nil {
			return errLeaving
		}
		return err
	}
	arrive := func(ctx context.Context, info *tap.Info) (context.Context, error) {
		return m.intake.Arrive(ctx, info.FullMethodName, clients.callerOf(ctx))
	}
	// An interceptor given this way runs before etcd's own.
	server := v3rpc.Server(m.node.EtcdServer, nil, m.logins.PasswordCalls, append(m.gatewayOptions(), grpc.Creds(creds), grpc.ConnectionTimeout(headerTimeout), grpc.InTapHandle(arrive),
		grpc.StaticStreamWindowSize(streamWindow), grpc.StaticConnWindowSize(connectionWindow), grpc.NumStreamWorkers(callWorkers), grpc.ReadBufferSize(readBuffer),
		grpc.UnaryInterceptor(m.callPath(clients)), grpc.ForceServerCodecV2(replyCodec{}), grpc.StreamInterceptor(m.node.copy.Stream(m.relayStream(clients), stream)),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: embed.DefaultGRPCKeepAliveMinTime}))...)
	m.serveQueues(server)
	return server
}

var errLeaving = status.Error(codes.Unavailable, proxied.Leaving)

// leavingFor ends when the stream that has a context must.
func (l *clientListener) leavingFor(ctx context.Context) context.Context {
	from, _ := peer.FromContext(ctx)
	return l.leavingOf(cmp.Or(jsonapi.RelayedFrom(ctx), from.Addr.String()))
}

// callerOf tells the intake whose call has a context.
func (l *clientListener) callerOf(ctx context.Context) liveintake.Caller {
	if from, _ := peer.FromContext(ctx); from.Addr.Network() == "tcp" {
		return liveintake.Caller{Conn: l.intakeOf(from.Addr.String())}
	}
	return liveintake.Caller{Conn: l.intakeOf(jsonapi.RelayedFrom(ctx)), JSON: true}
}

// intakeOf returns nil for a connection that has been closed.
func (l *clientListener) intakeOf(address string) *liveintake.Conn {
	if c := l.from(address); c != nil {
		return c.intake
	}
	return nil
}

// clientPort shares one port between gRPC and HTTP. etcd does that by running gRPC inside net/http, which is
// slower than gRPC's own transport. That is needed only for a client that offers HTTP/1.1 too.
type clientPort struct {
	credentials.TransportCredentials
	*member
	web *jsonapi.Handoff
}

func (p clientPort) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if p.intake.Crowded() {
		collectLess()
	}
	onlyGRPC, ofGateway := false, false
	conn := tls.Server(raw, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if ofGateway = slices.Contains(hello.SupportedProtos, proxied.Protocol); ofGateway {
			return p.gatewayTLS()
		}
		onlyGRPC = proxied.OnlyGRPC(hello)
		return p.clientTLS(), nil
	}})
	c, intro := raw.(*clientConn), introduction{member: p.member, conn: conn}
	if err := c.intake.Handshake(headerTimeout, func() error {
		if err := conn.Handshake(); err != nil || !ofGateway {
			return err
		}
		return intro.hear()
	}); err != nil {
		if state := conn.ConnectionState(); len(state.PeerCertificates) > 0 && (!ofGateway || !state.HandshakeComplete) {
			slog.Warn("refused a client", "address", raw.RemoteAddr(), "error", err)
		}
		return nil, nil, err
	}
	client := conn.ConnectionState()
	if ofGateway {
		c.gateway, client, onlyGRPC = client.PeerCertificates[0], intro.client, true
	}
	c.certify(client)
	if err := p.clientCA.check(c); err != nil { // it may have changed during the handshake
		return nil, nil, err
	}
	p.clientCA.sightings.note(client.PeerCertificates[0], p.clientCA.current.Load().fleets)
	p.ending.watch(c)
	if ofGateway {
		if err := intro.begin(c); err != nil {
			return nil, nil, err
		}
	}
	if onlyGRPC {
		frames := &framedConn{Conn: conn}
		c.frames.Store(frames)
		return frames, logins.OfCertificate(client), nil
	}
	if err := errors.Join(conn.SetDeadline(time.Time{}), p.web.Give(conn)); err != nil {
		return nil, nil, err
	}
	return nil, nil, credentials.ErrConnDispatched
}

// insidePort gives etcd the only kind of credentials that it can read.
type insidePort struct {
	credentials.TransportCredentials
}

func (insidePort) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return raw, credentials.TLSInfo{}, nil
}
