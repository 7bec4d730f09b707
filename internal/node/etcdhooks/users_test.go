package etcdhooks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/protobuf/proto"
)

func TestACheckBetweenARevocationAndItsGrantIsJudgedByTheNextEntry(t *testing.T) {
	key, root := []byte("k"), &pb.RequestHeader{ID: 1, Username: "root"}
	grant := &pb.InternalRaftRequest{Header: root, AuthRoleGrantPermission: &pb.AuthRoleGrantPermissionRequest{Name: "app", Perm: &authpb.Permission{Key: key, PermType: authpb.Permission_READ}}}
	// A write is denied by the applier, which must not wait for itself.
	put := &pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 1, Username: "app", AuthRevision: 1000}, Put: &pb.PutRequest{Key: key}}
	for next, want := range map[*pb.InternalRaftRequest]error{grant: nil, put: auth.ErrPermissionDenied} {
		s := serve(t, func(s *etcdserver.EtcdServer) {
			BridgeRegrants(s, time.Hour)
			UseBackend(s, s.Backend(), nil) // after it, as an install is
			VetEntries(s, func(*pb.InternalRaftRequest) error { return nil }, func(*pb.InternalRaftRequest) {})
		})
		require.Eventually(t, func() bool { return s.ClusterVersion() != nil }, time.Minute, time.Millisecond) // its last entry of its own
		ctx, users := t.Context(), s.AuthStore()
		for _, name := range []string{"root", "app"} {
			must[*pb.AuthUserAddResponse](t)(s.UserAdd(ctx, &pb.AuthUserAddRequest{Name: name, Password: "secret"}))
			must[*pb.AuthRoleAddResponse](t)(s.RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: name}))
			must[*pb.AuthUserGrantRoleResponse](t)(s.UserGrantRole(ctx, &pb.AuthUserGrantRoleRequest{User: name, Role: name}))
		}
		must[*pb.AuthRoleGrantPermissionResponse](t)(s.RoleGrantPermission(ctx, grant.AuthRoleGrantPermission))
		must[*pb.AuthEnableResponse](t)(s.AuthEnable(ctx, &pb.AuthEnableRequest{}))
		propose := func(r *pb.InternalRaftRequest) {
			entry, err := proto.Marshal(r)
			require.NoError(t, err)
			require.NoError(t, (*RaftNode(s)).Propose(ctx, entry))
		}

		before := users.Revision()
		propose(RevocationBefore(grant))
		require.Eventually(t, func() bool { return users.Revision() > before }, time.Minute, time.Millisecond)
		verdict := make(chan error, 1)
		go func() {
			verdict <- users.IsRangePermitted(&auth.AuthInfo{Username: "app", Revision: before + 1}, key, nil)
		}()
		time.Sleep(100 * time.Millisecond)
		propose(next)
		require.Equal(t, want, <-verdict)
	}
}
