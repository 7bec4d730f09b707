package adopter

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// proxy answers as etcd's grpc-proxy does: with its cluster's ID, and with itself as the only member.
type proxy struct {
	pb.UnimplementedClusterServer
	pb.UnimplementedWatchServer
	cluster uint64
}

func (proxy) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	return &pb.MemberListResponse{Members: []*pb.Member{{Name: "proxy", ClientURLs: []string{"127.0.0.1:23790"}}}}, nil
}

func (p proxy) Watch(s pb.Watch_WatchServer) error {
	return s.Send(&pb.WatchResponse{Header: &pb.ResponseHeader{ClusterId: p.cluster}})
}

func TestAProxyIsNotTakenForAnOldMember(t *testing.T) {
	t.Parallel()
	old, server, l := startLone(t), grpc.NewServer(), listen(t)
	pb.RegisterClusterServer(server, proxy{})
	pb.RegisterWatchServer(server, proxy{cluster: old.record.OldID})
	go func() { _ = server.Serve(l) }() // until it is stopped
	defer server.Stop()
	url, s := "http://"+l.Addr().String(), startShop(t, adoption.Record{}, api.CopyState{})
	recorded := newOldCluster(adoption.Source{Endpoints: []string{url}}, old.record.OldID) // as an earlier release may have left it
	defer recorded.close()
	require.EventuallyWithT(t, func(c *assert.CollectT) { // one that is slow counts as silent
		_, err := recorded.members(t.Context())
		require.ErrorContains(c, err, "proxy")
		require.True(c, mayTakeWrites(t.Context(), recorded.Source, recorded.id))
		_, err = s.start(t.Context(), api.AdoptRequest{Spec: fleet.Spec{Name: "shop"}, Source: adoption.Source{Endpoints: []string{old.record.Source.Endpoints[0], url}}})
		require.ErrorContains(c, err, url)
		require.Equal(c, fleet.Mismatch, fleet.ReasonOf(err))
	}, adoption.Patience, reviewEvery)
}
