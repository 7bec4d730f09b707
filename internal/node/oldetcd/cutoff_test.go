package oldetcd

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/adoption"
)

// cutOff is an old member that is behind. A comparison holds only by its own state.
type cutOff struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
}

func (cutOff) Txn(_ context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	return &pb.TxnResponse{Succeeded: txn.IsTxnSerializable(r), Responses: make([]*pb.ResponseOp, len(r.Failure))}, nil
}

func (cutOff) Watch(stream pb.Watch_WatchServer) error {
	if len(metadata.ValueFromIncomingContext(stream.Context(), rpctypes.MetadataRequireLeaderKey)) > 0 {
		return rpctypes.ErrGRPCNoLeader
	}
	return nil
}

func relayToCutOff(t *testing.T) (*Relay, context.Context) {
	old, r := grpc.NewServer(), NewRelay()
	pb.RegisterKVServer(old, cutOff{})
	pb.RegisterWatchServer(old, cutOff{})
	t.Cleanup(r.Open)
	r.Point(adoption.Source{Endpoints: []string{"http://" + serve(t, old)}}, 0, true)
	return r, peer.NewContext(t.Context(), new(peer.Peer))
}

func TestATransactionThatOnlyComparesIsLinearizable(t *testing.T) {
	r, ctx := relayToCutOff(t)
	reply, err := r.Unary(ctx, pb.KV_Txn_FullMethodName, &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("owner")}}}, false)
	require.NoError(t, err)
	require.False(t, reply.(*pb.TxnResponse).Succeeded)
	require.Empty(t, reply.(*pb.TxnResponse).Responses)
}

// unaware learns of a lease only when it next applies an entry.
type unaware struct {
	pb.UnimplementedKVServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedMaintenanceServer
	pb.UnimplementedWatchServer
	id     uint64
	leases atomic.Int32
}

func (l *unaware) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	l.leases.Store(1)
	return &pb.TxnResponse{Header: &pb.ResponseHeader{MemberId: l.id}}, nil
}

func (l *unaware) LeaseLeases(context.Context, *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	return &pb.LeaseLeasesResponse{Header: &pb.ResponseHeader{MemberId: l.id}, Leases: make([]*pb.LeaseStatus, l.leases.Load())}, nil
}

func (l *unaware) LeaseTimeToLive(context.Context, *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	return &pb.LeaseTimeToLiveResponse{Header: &pb.ResponseHeader{MemberId: l.id}, TTL: int64(l.leases.Load())}, nil
}

func (l *unaware) Snapshot(_ *pb.SnapshotRequest, s pb.Maintenance_SnapshotServer) error {
	return s.Send(&pb.SnapshotResponse{Blob: make([]byte, l.leases.Load())})
}

// login stands for a token that another member has just given out.
func (l *unaware) login() error {
	if l.leases.Load() == 0 {
		return rpctypes.ErrGRPCInvalidAuthToken
	}
	return nil
}

func (l *unaware) Put(context.Context, *pb.PutRequest) (*pb.PutResponse, error) {
	return new(pb.PutResponse), l.login()
}

func (l *unaware) Watch(s pb.Watch_WatchServer) error {
	return s.Send(&pb.WatchResponse{Created: true, Canceled: l.login() != nil})
}

func relayToUnaware(t *testing.T) *Relay {
	var source adoption.Source
	for id := range uint64(2) {
		old, member := grpc.NewServer(), &unaware{id: id}
		pb.RegisterKVServer(old, member)
		pb.RegisterLeaseServer(old, member)
		pb.RegisterWatchServer(old, member)
		pb.RegisterMaintenanceServer(old, member)
		source.Endpoints = append(source.Endpoints, "http://"+serve(t, old))
	}
	r := NewRelay()
	t.Cleanup(r.Open)
	r.Point(source, 0, true)
	return r
}

func TestTheListOfLeasesIsLinearizable(t *testing.T) {
	reply, err := relayToUnaware(t).Unary(peer.NewContext(t.Context(), new(peer.Peer)), pb.Lease_LeaseLeases_FullMethodName, new(pb.LeaseLeasesRequest), false)
	require.NoError(t, err)
	require.Len(t, reply.(*pb.LeaseLeasesResponse).Leases, 1)
}

func TestALeasesTimeToLiveIsLinearizable(t *testing.T) {
	reply, err := relayToUnaware(t).Unary(peer.NewContext(t.Context(), new(peer.Peer)), pb.Lease_LeaseTimeToLive_FullMethodName, new(pb.LeaseTimeToLiveRequest), false)
	require.NoError(t, err)
	sent, err := proto.Marshal(reply.(proto.Message))
	require.NoError(t, err)
	left := new(pb.LeaseTimeToLiveResponse)
	require.NoError(t, proto.Unmarshal(sent, left))
	require.EqualValues(t, 1, left.TTL)
}

func TestASnapshotHasEveryAcknowledgedWrite(t *testing.T) {
	parts, err := pb.NewMaintenanceClient(streamsOf(t, relayToUnaware(t))).Snapshot(t.Context(), new(pb.SnapshotRequest))
	require.NoError(t, err)
	part, err := parts.Recv()
	require.NoError(t, err)
	require.Len(t, part.Blob, 1)
}

func TestANewTokenIsGoodAtAnOldMemberThatLags(t *testing.T) {
	token := metadata.Pairs(rpctypes.TokenFieldNameGRPC, "new.7")
	_, err := relayToUnaware(t).Unary(metadata.NewIncomingContext(peer.NewContext(t.Context(), new(peer.Peer)), token), pb.KV_Put_FullMethodName, new(pb.PutRequest), true)
	assert.NoError(t, err)
	watches, err := pb.NewWatchClient(streamsOf(t, relayToUnaware(t))).Watch(metadata.NewOutgoingContext(t.Context(), token))
	require.NoError(t, err)
	created, err := watches.Recv()
	require.NoError(t, err)
	require.False(t, created.Canceled)
}

type leaderless struct{ pb.UnimplementedKVServer }

func (leaderless) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	return nil, rpctypes.ErrGRPCNoLeader
}

func TestAnOldMemberWithNoLeaderFailsNoSnapshot(t *testing.T) {
	r, old := relayToUnaware(t), grpc.NewServer()
	pb.RegisterKVServer(old, leaderless{})
	source, _, _ := r.Source()
	r.Point(adoption.Source{Endpoints: append([]string{"http://" + serve(t, old)}, source.Endpoints...)}, 0, true)
	maintenance := pb.NewMaintenanceClient(streamsOf(t, r))
	for range 10 {
		parts, err := maintenance.Snapshot(t.Context(), new(pb.SnapshotRequest))
		require.NoError(t, err)
		succeeds(t)(parts.Recv())
	}
}

type idleClient struct {
	grpc.ServerStream
	ctx context.Context
}

func (c idleClient) Context() context.Context { return c.ctx }

func (c idleClient) RecvMsg(any) error {
	<-c.ctx.Done()
	return c.ctx.Err()
}

func TestEveryWatchLeavesAnOldMemberWithNoQuorum(t *testing.T) {
	r, ctx := relayToCutOff(t)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.ErrorContains(t, r.Stream(ctx, idleClient{ctx: ctx}, pb.Watch_Watch_FullMethodName, nil), "has no quorum")
	}, adoption.Patience, againAfter)
}

// guarded is an old member that knows of another's logins only when it next applies an entry.
type guarded struct {
	pb.UnimplementedKVServer
	pb.UnimplementedAuthServer
	pb.UnimplementedWatchServer
	logins  *atomic.Int64
	applied atomic.Int64
}

func (g *guarded) Authenticate(context.Context, *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	login := g.logins.Add(1)
	g.applied.Store(login)
	return &pb.AuthenticateResponse{Token: strconv.FormatInt(login, 10)}, nil
}

func (g *guarded) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	g.applied.Store(g.logins.Load())
	return new(pb.TxnResponse), nil
}

func (g *guarded) Watch(s pb.Watch_WatchServer) error {
	login, err := strconv.ParseInt(strings.Join(metadata.ValueFromIncomingContext(s.Context(), rpctypes.TokenFieldNameGRPC), " "), 10, 64)
	return s.Send(&pb.WatchResponse{Created: true, Canceled: err != nil || login > g.applied.Load()})
}

func TestTheRelaysOwnTokenIsGoodAtAnOldMemberThatLags(t *testing.T) {
	source, logins := adoption.Source{User: root, Password: "secret"}, new(atomic.Int64)
	for range 3 {
		old, member := grpc.NewServer(), &guarded{logins: logins}
		pb.RegisterKVServer(old, member)
		pb.RegisterAuthServer(old, member)
		pb.RegisterWatchServer(old, member)
		source.Endpoints = append(source.Endpoints, "http://"+serve(t, old))
	}
	r := NewRelay()
	t.Cleanup(r.Open)
	r.Point(source, 0, true)
	roots := credentials.TLSInfo{State: tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{Subject: pkix.Name{CommonName: root}}}}}}
	for range 20 {
		client := &oneWatch{ctx: peer.NewContext(t.Context(), &peer.Peer{AuthInfo: roots})}
		require.Eventually(t, func() bool { // the first login has a time-out
			return r.Stream(t.Context(), client, pb.Watch_Watch_FullMethodName, nil) == nil
		}, time.Minute, time.Millisecond)
		require.True(t, client.got.Created)
		require.False(t, client.got.Canceled)
	}
}

// oneWatch sends nothing, and keeps the last response.
type oneWatch struct {
	grpc.ServerStream
	ctx context.Context
	got *pb.WatchResponse
}

func (w *oneWatch) Context() context.Context { return w.ctx }
func (*oneWatch) RecvMsg(any) error          { return io.EOF }

func (w *oneWatch) SendMsg(m any) error {
	w.got = m.(*pb.WatchResponse)
	return nil
}
