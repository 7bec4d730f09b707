package etcddir

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/node/etcddb"
)

// The first grants are as an older log has them, and leave the range with two permissions.
func TestALogThatIsAppliedOutsideAMemberReplacesAPermissionToo(t *testing.T) {
	t.Parallel()
	grant := func(end string, kind authpb.Permission_Type, replacing bool) *raftpb.Entry {
		r := &pb.AuthRoleGrantPermissionRequest{Name: "r", Perm: &authpb.Permission{Key: []byte("a"), RangeEnd: []byte(end), PermType: kind}}
		etcddb.MarkReplacing(r, replacing)
		return asEntry(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 1}, AuthRoleGrantPermission: r})
	}
	n := alone(t, "a")
	_, err := n.etcd.Server.RoleAdd(t.Context(), &pb.AuthRoleAddRequest{Name: "r"})
	require.NoError(t, err)
	n.stop()
	d := n.appendTail(grant("", authpb.Permission_READ, false), grant("b", authpb.Permission_READWRITE, false),
		grant("b", authpb.Permission_WRITE, false), grant("b", authpb.Permission_READ, true))
	n.override(d.Log.Last)
	defer n.stop()
	role, err := n.etcd.Server.RoleGet(t.Context(), &pb.AuthRoleGetRequest{Role: "r"})
	require.NoError(t, err)
	require.Len(t, role.Perm, 2)
	for _, p := range role.Perm {
		require.Equal(t, authpb.Permission_READ, p.PermType)
	}
}
