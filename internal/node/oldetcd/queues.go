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
	won, err := v3lockpb.NewLockClient(conn).Lock(ctx, req, unbounded...)
	if err != nil {
		return nil, err
	}
	return won, checkFirst(ctx, conn, req.Name, won.Key, won.GetHeader().GetRevision())
}

func campaign(ctx context.Context, conn *grpc.ClientConn, req *v3electionpb.CampaignRequest) (*v3electionpb.CampaignResponse, error) {
	won, err := v3electionpb.NewElectionClient(conn).Campaign(ctx, req, unbounded...)
	if err != nil {
		return nil, err
	}
	return won, checkFirst(ctx, conn, req.Name, won.GetLeader().GetKey(), won.GetLeader().GetRev())
}

// checkFirst fails unless a key that was created by a revision is the oldest under a name.
func checkFirst(ctx context.Context, conn *grpc.ClientConn, name, key []byte, createdBy int64) error {
	prefix := string(name) + "/"
	first, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{
		Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND, Limit: 1,
	}, unbounded...)
	if err == nil && (len(first.Kvs) == 0 || !bytes.Equal(first.Kvs[0].Key, key) || first.Kvs[0].CreateRevision > createdBy) {
		return errPlaceLost
	}
	return err
}
