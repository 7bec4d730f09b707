package oldetcd

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestABacklogIsBounded(t *testing.T) {
	for size, held := range map[int]int{0: backlogMessages, backlogBytes / 4: 3, 2 * backlogBytes: 1} {
		synctest.Test(t, func(t *testing.T) {
			b := readAhead(t.Context(), func() (proto.Message, error) { return &pb.SnapshotResponse{Blob: make([]byte, size)}, nil })
			for range 3 {
				synctest.Wait()
				arrived, err := b.take()
				require.NoError(t, err)
				require.Len(t, arrived, held)
			}
		})
	}
}
