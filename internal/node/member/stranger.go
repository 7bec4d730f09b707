package member

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"requorum/internal/node/pace"
)

// etcd takes its own ID for fixed, and for that of a member. Here a process runs before it is added, and may change its ID.

// publicationField is ClusterMemberAttrSet, in an InternalRaftRequest.
const publicationField = 1301

// republish holds back the entry with which etcd logs its name and address, until the member has been added.
// etcd repeats that entry with the ID that it booted with, which may never be a member's.
func (n *node) republish(ctx context.Context, entry []byte) ([]byte, error) {
	var r pb.InternalRaftRequest
	if err := proto.Unmarshal(entry, &r); err != nil {
		return nil, err
	}
	if err := pace.Poll(ctx, func() (bool, error) {
		r.ClusterMemberAttrSet.Member_ID = uint64(n.id())
		return n.IsMemberExist(types.ID(r.ClusterMemberAttrSet.Member_ID)) && !n.port.frozen(), nil
	}); err != nil {
		return nil, err
	}
	return proto.Marshal(&r)
}

var errStranger = status.Error(codes.Unavailable, "requorum: this member has not joined yet, or has been removed")

func (n *node) isStranger() bool { return !n.IsMemberExist(n.MemberID()) }

// refuseAsStranger must be deferred. In a call, etcd looks whether it is a member, and then whether it is a learner.
// It panics if a rejoin or its removal comes between the two.
func refuseAsStranger(isStranger func() bool, err *error) {
	if cause := recover(); cause != nil {
		if !isStranger() {
			panic(cause)
		}
		*err = errStranger
	}
}
