package oldetcd

import (
	"bytes"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Stock etcd lets a call win once the keys before its own have gone, even if its own has gone too, or was put again behind others.

var errPlaceLost = status.Error(codes.Aborted, "requorum: this call's key was deleted while it waited: call again, with a new lease if its own has ended")

func lock(ctx context.Context, conn *grpc.ClientConn, req *v3lockpb.LockRequest) (*v3lockpb.LockResponse, error) {
	won := new(v3lockpb.LockResponse)
	if err := invoke(ctx, conn, v3lockpb.Lock_Lock_FullMethodName, req, won); err != nil {
		return nil, err
	}
	return won, checkFirst(ctx, conn, req.Name, won.Key, won.GetHeader().GetRevision())
}

func campaign(ctx context.Context, conn *grpc.ClientConn, req *v3electionpb.CampaignRequest) (*v3electionpb.CampaignResponse, error) {
	won := new(v3electionpb.CampaignResponse)
	if err := invoke(ctx, conn, v3electionpb.Election_Campaign_FullMethodName, req, won); err != nil {
		return nil, err
	}
	return won, checkFirst(ctx, conn, req.Name, won.GetLeader().GetKey(), won.GetLeader().GetRev())
}

// checkFirst fails unless a key that was created by a revision is the oldest under a name.
func checkFirst(ctx context.Context, conn *grpc.ClientConn, name, key []byte, createdBy int64) error {
	prefix, first := string(name)+"/", new(pb.RangeResponse)
	err := invoke(ctx, conn, pb.KV_Range_FullMethodName, &pb.RangeRequest{
		Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND, Limit: 1,
	}, first)
	if err == nil && (len(first.Kvs) == 0 || !bytes.Equal(first.Kvs[0].Key, key) || first.Kvs[0].CreateRevision > createdBy) {
		return errPlaceLost
	}
	return err
}
