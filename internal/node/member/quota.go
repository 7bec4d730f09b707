package member

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// withinQuota refuses new users, roles and grants once the database is over its quota. etcd counts only keys and leases.
func (m *member) withinQuota(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		switch req.(type) {
		case *pb.AuthUserAddRequest, *pb.AuthRoleAddRequest, *pb.AuthUserGrantRoleRequest, *pb.AuthRoleGrantPermissionRequest:
			if m.node.Backend().Size() > m.node.Cfg.QuotaBackendBytes {
				return nil, rpctypes.ErrGRPCNoSpace
			}
		}
		return handler(ctx, req)
	}
}
