package member

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// etcd's verdict on a range that ends before it begins depends on the order of the role's permissions.
func TestAfterADeniedGrantAMemberJudgesAsOneThatHasRestarted(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	admin, ctx, both := p.client(), c.context(), clientv3.PermissionType(clientv3.PermReadWrite)
	require.NoError(t, errors.Join(errOf(admin.UserAdd(ctx, "app", "secret")), errOf(admin.RoleAdd(ctx, "r")), errOf(admin.UserGrantRole(ctx, "app", "r")),
		errOf(admin.RoleGrantPermission(ctx, "r", "b", "e", both)), errOf(admin.RoleGrantPermission(ctx, "r", "b", "c", both))))
	c.enableAuth(admin)
	c.tenant = c.user("app")
	require.ErrorIs(t, errOf(p.client().RoleGrantPermission(ctx, "r", "b", "c", both)), rpctypes.ErrPermissionDenied)
	denied := func() bool {
		_, err := p.client().Txn(c.context()).Then(clientv3.OpPut("b1", "v"), clientv3.OpGet("c", clientv3.WithRange("b"))).Commit()
		if err != nil {
			require.ErrorIs(t, err, rpctypes.ErrPermissionDenied)
		}
		return err != nil
	}

	before := denied()
	p.kill()
	serve(time.Hour, p.run())
	require.Equal(t, before, denied())
}
