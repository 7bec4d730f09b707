package member

import (
	"bytes"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// withNoBackwardRange keeps a range that ends before it begins out of the log. Whether etcd permits one depends on the order
// in which it read the role's permissions, which can differ between members. An empty range has the same keys, and one verdict.
func withNoBackwardRange(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		if txn, ok := req.(*pb.TxnRequest); ok {
			emptyBackwardRanges(txn)
		}
		return handler(ctx, req)
	}
}

func emptyBackwardRanges(txn *pb.TxnRequest) {
	for _, c := range txn.GetCompare() {
		if backward(c) {
			c.RangeEnd = c.Key
		}
	}
	for _, op := range slices.Concat(txn.GetSuccess(), txn.GetFailure()) {
		switch read, del, inner := op.GetRequestRange(), op.GetRequestDeleteRange(), op.GetRequestTxn(); {
		case backward(read):
			read.RangeEnd = read.Key
		case backward(del):
			del.RangeEnd = del.Key
		case inner != nil:
			emptyBackwardRanges(inner)
		}
	}
}

type keyRange interface {
	GetKey() []byte
	GetRangeEnd() []byte
}

func backward(r keyRange) bool {
	end := r.GetRangeEnd()
	return len(end) > 0 && string(end) != "\x00" && bytes.Compare(end, r.GetKey()) < 0
}
