package oldetcd

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"requorum/internal/core/adoption"
)

// electing fails its first login as etcd does in an election.
type electing struct {
	pb.UnimplementedAuthServer
	elected atomic.Bool
}

func (e *electing) Authenticate(context.Context, *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	if !e.elected.Swap(true) {
		return nil, rpctypes.ErrGRPCLeaderChanged
	}
	return &pb.AuthenticateResponse{}, nil
}

// etcd's client logs in to resume a watch, and ends the watch for good if that fails, or the stream does with an unknown code.
func TestAnElectionInTheOldClusterEndsNoWatch(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	old := grpc.NewServer()
	pb.RegisterAuthServer(old, new(electing))
	go func() { _ = old.Serve(l) }()
	defer old.Stop()
	r, ctx := NewRelay(), peer.NewContext(t.Context(), new(peer.Peer))
	defer r.Open()
	r.Point(adoption.Source{Endpoints: []string{"http://" + l.Addr().String()}}, 0, true)

	_, err = r.Unary(ctx, pb.Auth_Authenticate_FullMethodName, new(pb.AuthenticateRequest), false)
	require.NoError(t, err)
	err = r.pass(ctx, stream, func() {}, func(context.Context, *target, *grpc.ClientConn) error { return rpctypes.ErrLeaderChanged }) // as the relay's own login fails
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestTheWishForALeaderIsPassedOn(t *testing.T) {
	r := NewRelay()
	defer r.Open()
	r.Point(adoption.Source{Endpoints: []string{"http://" + serve(t, grpc.NewServer())}}, 0, true)
	ctx := metadata.NewIncomingContext(peer.NewContext(t.Context(), new(peer.Peer)), metadata.Pairs(rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader))
	var sent metadata.MD
	require.Eventually(t, func() bool {
		return r.pass(ctx, stream, func() {}, func(ctx context.Context, _ *target, _ *grpc.ClientConn) error {
			sent, _ = metadata.FromOutgoingContext(ctx)
			return nil
		}) == nil
	}, adoption.Patience, againAfter)
	require.Equal(t, []string{rpctypes.MetadataHasLeader}, sent.Get(rpctypes.MetadataRequireLeaderKey))
}
