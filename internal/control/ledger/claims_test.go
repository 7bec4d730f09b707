package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/lab/bubble"
)

func TestOneOfTwoClaimsInABatchLeavesRoomForTheOther(t *testing.T) {
	bubble.Parallel(t, testOneOfTwoClaimsInABatchLeavesRoomForTheOther)
}

func testOneOfTwoClaimsInABatchLeavesRoomForTheOther(t *testing.T) {
	s, _ := withBackups(t)
	claim := roomClaim{3, time.Now().Add(time.Hour).UTC()}
	other, err := encode(claim, "other")
	require.NoError(t, err)
	both, err := s.swap(t.Context(), claimsPrefix+"a", 0, claim, &pb.TxnRequest{Success: []*pb.RequestOp{putOp(claimsPrefix+"b", other)}})
	require.NoError(t, err)
	for key, want := range map[string]int{"a": 0, "b": 3} {
		claimed, err := s.claimedBefore(t.Context(), claimsPrefix+key, both)
		require.NoError(t, err)
		require.Equal(t, want, claimed, key)
	}
}
