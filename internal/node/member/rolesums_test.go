package member

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/node/etcddir"
	"requorum/internal/node/sums"
)

func TestAGrantThatIsDeniedMakesNoOldCopyDiffer(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	stopped := func() *sums.Table {
		p.kill()
		table, err := sums.Read(etcddir.DatabasePath(p.dataDir()))
		require.NoError(t, err)
		return table
	}
	admin, ctx, read := p.client(), c.context(), clientv3.PermissionType(clientv3.PermRead)
	require.NoError(t, errors.Join(errOf(admin.UserAdd(ctx, "app", "secret")), errOf(admin.RoleAdd(ctx, "r")),
		errOf(admin.RoleGrantPermission(ctx, "r", "a", "", read)), errOf(admin.RoleGrantPermission(ctx, "r", "a", "b", read))))
	c.enableAuth(admin)
	old := stopped()

	serve(time.Hour, p.run())
	c.tenant = c.user("app")
	require.ErrorIs(t, errOf(p.client().RoleGrantPermission(c.context(), "r", "a", "b", read)), rpctypes.ErrPermissionDenied)
	require.Nil(t, old.DiffersFrom(stopped()))
}
