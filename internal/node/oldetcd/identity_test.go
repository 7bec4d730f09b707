package oldetcd

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"requorum/internal/core/adoption"
	"requorum/internal/lab/known"
)

// counting is a stock member that counts its calls. Behind a balancer, a watch and a put may reach two clusters.
type counting struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedClusterServer
	watchID, putID uint64
	// peers are what it lists, unless it has a refusal.
	peers         Peers
	refusal       error
	watches, puts atomic.Int32
}

func (c *counting) Put(context.Context, *pb.PutRequest) (*pb.PutResponse, error) {
	c.puts.Add(1)
	return &pb.PutResponse{Header: &pb.ResponseHeader{ClusterId: c.putID}}, nil
}

func (c *counting) Watch(s pb.Watch_WatchServer) error {
	c.watches.Add(1)
	return s.Send(&pb.WatchResponse{Header: &pb.ResponseHeader{ClusterId: c.watchID}})
}

func (c *counting) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	return &pb.MemberListResponse{Members: []*pb.Member{{PeerURLs: c.peers}}}, c.refusal
}

// relayTo returns a put through a relay for the cluster 1, whose peers are a, b and a seat.
func relayTo(t *testing.T, members ...*counting) func() error {
	var source adoption.Source
	for _, m := range members {
		s := grpc.NewServer()
		pb.RegisterKVServer(s, m)
		pb.RegisterWatchServer(s, m)
		pb.RegisterClusterServer(s, m)
		source.Endpoints = append(source.Endpoints, "http://"+serve(t, s))
	}
	r := NewRelay()
	t.Cleanup(r.Open)
	r.Expect(Peers{"a", "b", "seat"})
	r.Point(source, 1, true)
	return func() error {
		_, err := r.Unary(peer.NewContext(t.Context(), new(peer.Peer)), pb.KV_Put_FullMethodName, new(pb.PutRequest), true)
		return err
	}
}

func TestAnotherClusterAtAnOldMembersAddressGetsNoCall(t *testing.T) {
	for name, other := range map[string]*counting{
		"of another ID":          {watchID: 2, putID: 2},
		"that was set up alike":  {watchID: 1, putID: 1, peers: Peers{"x"}},
		"whose list is not read": {watchID: 1, putID: 1, refusal: status.Error(codes.DeadlineExceeded, "it is slow")},
	} {
		t.Run(name, func(t *testing.T) {
			old := &counting{watchID: 1, putID: 1, peers: Peers{"a", "b"}}
			put := relayTo(t, other, old)
			for ; old.puts.Load() < 20 || other.watches.Load() < 2; time.Sleep(time.Millisecond) {
				require.NoError(t, put())
				require.Zero(t, other.puts.Load())
			}
		})
	}
}

func TestAnOldMemberGetsCallsThoughItsPeersHaveChanged(t *testing.T) {
	for name, old := range map[string]*counting{
		"it lags":                   {peers: Peers{"gone", "a"}},
		"all have moved":            {peers: Peers{"x", "y", "seat"}},
		"it lists only for a login": {refusal: rpctypes.ErrGRPCUserEmpty},
		"it lists none":             {},
	} {
		old.watchID, old.putID = 1, 1
		require.NoError(t, relayTo(t, old)(), name)
	}
}

func TestAnEtcdThatCannotBeToldByItsPeersGetsNoCall(t *testing.T) {
	for _, other := range []*counting{{peers: Peers{"a"}}, {refusal: rpctypes.ErrGRPCUserEmpty}} {
		other.watchID, other.putID = 1, 1
		result := relayTo(t, other)()
		if other.puts.Load() > 0 {
			result = errors.New("the other etcd got a write")
		}
		known.Bug{Name: "an-etcd-with-the-same-id-and-peer-gets-calls", Symptom: "got a write"}.Always(t, result)
	}
}

func TestAnotherClustersAnswerIsNotPassedOn(t *testing.T) {
	require.ErrorContains(t, relayTo(t, &counting{watchID: 1, putID: 2})(), "the cluster 2 answers")
}
