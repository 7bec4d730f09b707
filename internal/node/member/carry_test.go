package member

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestAWriteThatMayHaveCrossedTheQuotaIsNotProposedAgain(t *testing.T) {
	const quota = 1 << 20
	put, waits := &pb.PutRequest{Key: key, Value: make([]byte, 1000)}, func(uint64) bool { return true }
	for _, request := range []*pb.InternalRaftRequest{
		{Put: put},
		{Txn: &pb.TxnRequest{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}},
		{LeaseGrant: &pb.LeaseGrantRequest{}},
		{DeleteRange: &pb.DeleteRangeRequest{Key: key}},
	} {
		proposal, err := proto.Marshal(request)
		require.NoError(t, err)
		require.True(t, awaited(proposal, waits, quota/2, quota))
		require.Equal(t, request.DeleteRange != nil, awaited(proposal, waits, quota-10, quota), "%v", request)
		require.False(t, awaited(proposal, func(uint64) bool { return false }, quota/2, quota))
	}
}
