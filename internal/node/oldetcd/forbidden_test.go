package oldetcd

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/adoption"
)

func TestAForbiddenWatchIsRefusedAfterRootsPasswordHasChanged(t *testing.T) {
	t.Parallel()
	r, direct := relayToStock(t)
	asRoot, asApp := withUsers(t, direct)
	succeeds(t)(direct.UserChangePassword(asRoot, "root", "new"))
	ctx, cancel := context.WithTimeout(asApp, adoption.Patience)
	defer cancel()
	watches, err := pb.NewWatchClient(streamsOf(t, r)).Watch(ctx)
	require.NoError(t, err)
	watch := func(key string) *pb.WatchResponse {
		require.NoError(t, watches.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}}))
		created, err := watches.Recv()
		require.NoError(t, err)
		return created
	}
	require.Contains(t, watch("secret").CancelReason, "permission denied")
	require.False(t, watch("app/k").Canceled, "the stream goes on")
}
