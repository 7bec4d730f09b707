package etcdhooks

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"google.golang.org/grpc"
)

func TestNoDefragmentationWaitsForAnUnmappedSnapshot(t *testing.T) {
	s := serve(t, func(*etcdserver.EtcdServer) {})
	end := Unmap(s.Backend().Snapshot())
	require.NoError(t, s.Defragment())
	require.NoError(t, end())
}

type discarded struct{ grpc.ServerStream }

func (discarded) Context() context.Context        { return context.Background() }
func (discarded) Send(*pb.SnapshotResponse) error { return nil }

func TestAClientIsSentTheSnapshotThatIsTakenForIt(t *testing.T) {
	s, taken := serve(t, func(*etcdserver.EtcdServer) {}), 0
	server := SnapshotServer(s, func() backend.Snapshot { taken++; return s.Backend().Snapshot() })
	require.NoError(t, server.Snapshot(&pb.SnapshotRequest{}, discarded{}))
	require.Equal(t, 1, taken)
}
