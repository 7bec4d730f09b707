package member

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
)

var errShortDisk = status.Error(codes.ResourceExhausted,
	"requorum: that member's disk is short, so its alarm stands: delete keys and compact, and it ends by itself")

// withinQuota refuses new users, roles and grants once the database is over its quota, or its share of the disk. etcd counts
// only keys and leases. Nor may the tenant end an alarm that guards a disk, which others share.
func (m *member) withinQuota(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		switch r := req.(type) {
		case *pb.AuthUserAddRequest, *pb.AuthRoleAddRequest, *pb.AuthUserGrantRoleRequest, *pb.AuthRoleGrantPermissionRequest:
			if m.node.Backend().Size() > m.node.Cfg.QuotaBackendBytes || m.growth.stopped.Load() {
				return nil, rpctypes.ErrGRPCNoSpace
			}
		case *pb.AlarmRequest:
			if r.Action == pb.AlarmRequest_DEACTIVATE && r.Alarm == pb.AlarmType_NOSPACE && m.isOutOfDisk(ctx, fleet.MemberID(r.MemberID)) {
				return nil, errShortDisk
			}
		}
		return handler(ctx, req)
	}
}
