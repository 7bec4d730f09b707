package oldetcd

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"requorum/internal/core/adoption"
)

// counting is a stock member that counts its calls. Behind a balancer, a watch and a put may reach two clusters.
type counting struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	watchID, putID uint64
	watches, puts  atomic.Int32
}

func (c *counting) Put(context.Context, *pb.PutRequest) (*pb.PutResponse, error) {
	c.puts.Add(1)
	return &pb.PutResponse{Header: &pb.ResponseHeader{ClusterId: c.putID}}, nil
}

func (c *counting) Watch(s pb.Watch_WatchServer) error {
	c.watches.Add(1)
	return s.Send(&pb.WatchResponse{Header: &pb.ResponseHeader{ClusterId: c.watchID}})
}

// relayTo returns a put through a relay for the cluster 1.
func relayTo(t *testing.T, members ...*counting) func() error {
	var source adoption.Source
	for _, m := range members {
		s := grpc.NewServer()
		pb.RegisterKVServer(s, m)
		pb.RegisterWatchServer(s, m)
		source.Endpoints = append(source.Endpoints, "http://"+serve(t, s))
	}
	r := NewRelay()
	t.Cleanup(r.Open)
	r.Point(source, 1, true)
	return func() error {
		_, err := r.Unary(peer.NewContext(t.Context(), new(peer.Peer)), pb.KV_Put_FullMethodName, new(pb.PutRequest), true)
		return err
	}
}

func TestAnotherClusterAtAnOldMembersAddressGetsNoCall(t *testing.T) {
	old, other := &counting{watchID: 1, putID: 1}, &counting{watchID: 2, putID: 2}
	put := relayTo(t, other, old)
	for ; old.puts.Load() < 20 || other.watches.Load() < 2; time.Sleep(time.Millisecond) {
		require.NoError(t, put())
		require.Zero(t, other.puts.Load())
	}
}

func TestAnotherClustersAnswerIsNotPassedOn(t *testing.T) {
	require.ErrorContains(t, relayTo(t, &counting{watchID: 1, putID: 2})(), "the cluster 2 answers")
}
