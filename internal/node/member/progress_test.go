package member

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func createWatch(key string, start int64) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key), StartRevision: start}}}
}

func askProgress() *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
}

// A client that resumed from that progress would lose the watch's events.
func TestNoEarlierProgressPassesTheEventsOfANewWatch(t *testing.T) {
	t.Parallel()
	c, client := servingAlone(t)
	old := c.put(client, "old", "")
	for range 10 {
		stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(c.context())
		require.NoError(t, err)
		for _, r := range []*pb.WatchRequest{createWatch("idle", 0), askProgress(), askProgress(), askProgress(), createWatch("old", old)} {
			require.NoError(t, stream.Send(r))
		}
		for created := 0; ; {
			r, err := stream.Recv()
			require.NoError(t, err)
			if len(r.Events) > 0 {
				break
			} else if r.Created {
				created++
			}
			require.False(t, created == 2 && r.WatchId == clientv3.InvalidWatchID, "progress to revision %d came before the event at %d", r.Header.Revision, old)
		}
	}
}
