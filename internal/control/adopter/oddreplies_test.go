package adopter

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"requorum/internal/core/adoption"
	"requorum/internal/wire/api"
)

// lookalike speaks etcd's API, and leaves out what every stock member says.
type lookalike struct {
	pb.UnimplementedClusterServer
	pb.UnimplementedMaintenanceServer
	pb.UnimplementedKVServer
	peer string
}

func (l lookalike) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	return &pb.MemberListResponse{Members: []*pb.Member{{ID: 1, PeerURLs: []string{l.peer}}}}, nil
}

func (lookalike) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return new(pb.StatusResponse), nil
}

func (lookalike) Range(_ context.Context, req *pb.RangeRequest) (*pb.RangeResponse, error) {
	if req.KeysOnly {
		return &pb.RangeResponse{Header: new(pb.ResponseHeader), More: true}, nil
	}
	return new(pb.RangeResponse), nil
}

func serveLookalike(t *testing.T, peer string) *oldCluster {
	server, l, member := grpc.NewServer(), listen(t), lookalike{peer: peer}
	pb.RegisterClusterServer(server, member)
	pb.RegisterMaintenanceServer(server, member)
	pb.RegisterKVServer(server, member)
	go func() { _ = server.Serve(l) }() // until it is stopped
	t.Cleanup(server.Stop)
	old := newOldCluster(adoption.Source{Endpoints: []string{"http://" + l.Addr().String()}}, 0)
	t.Cleanup(old.close)
	return old
}

func TestAnOldClustersOddReplyIsAnError(t *testing.T) {
	t.Parallel()
	const seat = "http://127.0.0.1:1"
	old, onlySeats := serveLookalike(t, "no-url"), serveLookalike(t, seat)
	client, err := old.any()
	require.NoError(t, err)
	s := startShop(t, adoption.Record{Stage: adoption.Following, OldPeers: onlySeats.Endpoints, Seats: []adoption.Seat{{URL: seat}}}, api.CopyState{})
	a := s.attempt()
	a.old = onlySeats
	a.doing.Store(new(api.Adopting))
	for name, c := range map[string]struct {
		call func(context.Context) (any, error)
		want string
	}{
		"a peer URL": {func(ctx context.Context) (any, error) { return old.members(ctx) }, "no peer URL"},
		"a status":   {func(ctx context.Context) (any, error) { return oldMember{client: client}.again(ctx) }, "lacks"},
		"a page":     {func(ctx context.Context) (any, error) { return readPage(ctx, client, new(pb.RangeRequest)) }, "lacks"},
		"more keys":  {func(ctx context.Context) (any, error) { return readPage(ctx, client, &pb.RangeRequest{KeysOnly: true}) }, "lacks"},
		"only seats": {func(ctx context.Context) (any, error) { return a.listOld(ctx, a.claimed) }, "lacks"},
	} {
		t.Run(name, func(t *testing.T) {
			var err error
			require.Eventually(t, func() bool { // a call may time out
				_, err = c.call(t.Context())
				return err == nil || strings.Contains(err.Error(), c.want)
			}, adoption.Patience, reviewEvery)
			require.ErrorContains(t, err, c.want)
		})
	}
}
