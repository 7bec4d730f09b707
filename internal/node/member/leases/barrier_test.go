package leases

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestAGrantOutlastsABarrierThatWasLostWithItsLeader(t *testing.T) {
	t.Parallel()
	barriers := 0
	order := Order{Barrier: func(ctx context.Context) error {
		if barriers++; barriers == 1 {
			<-ctx.Done()
			return ctx.Err()
		}
		return nil
	}}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for _, r := range []*pb.InternalRaftRequest{{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 7}}, {LeaseGrant: &pb.LeaseGrantRequest{ID: 7}}} {
		entry, err := proto.Marshal(r)
		require.NoError(t, err)
		require.NoError(t, order.InTurn(ctx, entry, func(context.Context) error { return nil }))
	}
	require.Equal(t, 2, barriers)
}
