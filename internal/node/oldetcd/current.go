package oldetcd

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// throughTheLog returns a transaction that only compares. etcd logs it, since it has an empty one inside, which needs no right.
func throughTheLog(compare []*pb.Compare) *pb.TxnRequest {
	nothing := []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: new(pb.TxnRequest)}}}
	return &pb.TxnRequest{Compare: compare, Success: nothing, Failure: nothing}
}

// listLeases takes a list only from a member that has applied an entry since the call began, because etcd answers from memory.
// Calls go to the members in turn, so it makes more entries at each try.
func listLeases(ctx context.Context, conn *grpc.ClientConn) (*pb.LeaseLeasesResponse, error) {
	current := map[uint64]bool{}
	for try := 1; ; try++ {
		for range try {
			applied, err := pb.NewKVClient(conn).Txn(ctx, throughTheLog(nil), unbounded...)
			if err != nil {
				return nil, err
			}
			current[applied.GetHeader().GetMemberId()] = true
		}
		list, err := pb.NewLeaseClient(conn).LeaseLeases(ctx, new(pb.LeaseLeasesRequest), unbounded...)
		if err != nil || current[list.GetHeader().GetMemberId()] {
			return list, err
		}
	}
}
