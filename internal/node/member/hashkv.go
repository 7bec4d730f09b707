package member

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// hashCurrent mends HashKV for revision 0, which means the current one. After a compaction at
// revision 0, etcd answers that with the hash that it noted then, which is of no keys.
func hashCurrent(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		reply, err := handler(ctx, req)
		if hash, ok := reply.(*pb.HashKVResponse); ok && err == nil && hash.HashRevision == 0 {
			return handler(ctx, &pb.HashKVRequest{Revision: hash.Header.Revision})
		}
		return reply, err
	}
}
