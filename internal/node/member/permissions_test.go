package member

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"requorum/internal/lab/slow"
)

// withApp returns root's client, and that of a user whose role has no permission yet.
func withApp(t *testing.T) (c *cluster, root, app *clientv3.Client) {
	c, first := servingAlone(t)
	ctx := c.context()
	require.NoError(t, errors.Join(errOf(first.UserAdd(ctx, "app", "secret")), errOf(first.RoleAdd(ctx, "r")), errOf(first.UserGrantRole(ctx, "app", "r"))))
	c.enableAuth(first)
	c.tenant = c.user("root")
	root = c.client(first.Endpoints()...)
	c.tenant = c.user("app")
	return c, root, c.client(first.Endpoints()...)
}

func TestAWatchEndsWithItsPermissionAndOthersGoOn(t *testing.T) {
	t.Parallel()
	c, root, app := withApp(t)
	ctx, watches := c.context(), map[string]clientv3.WatchChan{}
	for _, key := range []string{"secret", "open"} {
		require.NoError(t, errOf(root.RoleGrantPermission(ctx, "r", key, "", clientv3.PermissionType(clientv3.PermRead))))
		watches[key] = app.Watch(ctx, key, clientv3.WithCreatedNotify())
		require.True(t, (<-watches[key]).Created)
	}
	require.NoError(t, errOf(root.RoleRevokePermission(ctx, "r", "secret", "")))
	c.put(root, "secret", "v")
	c.put(root, "open", "v")

	denied := <-watches["secret"]
	require.Empty(t, denied.Events)
	require.ErrorContains(t, denied.Err(), "permission denied")
	require.Len(t, (<-watches["open"]).Events, 1)
}

func TestAPermissionThatIsGrantedAgainReplacesTheOldOne(t *testing.T) {
	t.Parallel()
	c, root, app := withApp(t)
	ctx, read, both := c.context(), clientv3.PermissionType(clientv3.PermRead), clientv3.PermissionType(clientv3.PermReadWrite)
	require.NoError(t, errors.Join(errOf(root.RoleGrantPermission(ctx, "r", "a", "", read)), errOf(root.RoleGrantPermission(ctx, "r", "a", "b", both))))
	c.put(app, "ax", "v")
	require.NoError(t, errOf(root.RoleGrantPermission(ctx, "r", "a", "b", read)))

	require.ErrorIs(t, errOf(app.Put(ctx, "ax", "later")), rpctypes.ErrPermissionDenied)
	require.Equal(t, "v", c.get(app, "ax"))
	role, err := root.RoleGet(ctx, "r")
	require.NoError(t, err)
	require.Len(t, role.Perm, 2)
}

func TestAGrantThatItsCallerGivesUpLeavesOnePermission(t *testing.T) {
	t.Parallel()
	c, root := servingAlone(t)
	ctx, read, both := c.context(), clientv3.PermissionType(clientv3.PermRead), clientv3.PermissionType(clientv3.PermReadWrite)
	const roles = 40
	for i := range roles {
		role := fmt.Sprint(i)
		require.NoError(t, errors.Join(errOf(root.RoleAdd(ctx, role)), errOf(root.RoleGrantPermission(ctx, role, "a", "", read))))
		began := time.Now()
		require.NoError(t, errOf(root.RoleGrantPermission(ctx, role, "a", "b", both)))
		brief, cancel := context.WithTimeout(ctx, time.Since(began)*time.Duration(3*i)/roles)
		_, _ = root.RoleGrantPermission(brief, role, "a", "b", read) // it may time out at any step
		cancel()
	}
	for i := range roles {
		require.Eventually(t, func() bool {
			role, err := root.RoleGet(ctx, fmt.Sprint(i))
			return err == nil && len(role.Perm) == 2
		}, 20*time.Second, 10*time.Millisecond)
	}
}

func TestTwoGrantsOfOneRangeAtOnceLeaveOne(t *testing.T) {
	t.Parallel()
	c, root := servingAlone(t)
	ctx := c.context()
	for i := range 40 {
		name := fmt.Sprint(i)
		grant := func(end string, kind authpb.Permission_Type) error {
			return errOf(root.RoleGrantPermission(ctx, name, "a", end, clientv3.PermissionType(kind)))
		}
		require.NoError(t, errors.Join(errOf(root.RoleAdd(ctx, name)), grant("", clientv3.PermRead), grant("b", clientv3.PermReadWrite)))
		var both errgroup.Group
		both.Go(func() error { return grant("b", clientv3.PermRead) })
		both.Go(func() error { return grant("b", clientv3.PermWrite) })
		require.NoError(t, both.Wait())
		role, err := root.RoleGet(ctx, name)
		require.NoError(t, err)
		require.Len(t, role.Perm, 2)
	}
}

// stepsOfRegrant counts the changes by which one permission replaces another. A reader can come between two.
func stepsOfRegrant(t *testing.T, from, to authpb.Permission_Type) uint64 {
	c, root, _ := withApp(t)
	ctx := c.context()
	grant := func(end string, kind authpb.Permission_Type) uint64 {
		require.NoError(t, errOf(root.RoleGrantPermission(ctx, "r", "a", end, clientv3.PermissionType(kind))))
		status, err := root.AuthStatus(ctx)
		require.NoError(t, err)
		return status.AuthRevision
	}
	grant("", clientv3.PermRead)
	before := grant("b", from)
	return grant("b", to) - before
}

func TestAGrantOfMoreRightsTakesNoneAwayMeanwhile(t *testing.T) {
	t.Parallel()
	require.EqualValues(t, 1, stepsOfRegrant(t, clientv3.PermRead, clientv3.PermReadWrite))
}

func TestAGrantOfFewerRightsIsOneChange(t *testing.T) {
	t.Parallel()
	require.EqualValues(t, 1, stepsOfRegrant(t, clientv3.PermReadWrite, clientv3.PermRead))
}

func TestAGrantOfFewerRightsReplacesTheOldOneThoughAMemberIsDown(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	members[2].kill()
	members[1].kill()
	members[1].run().grant(time.Hour)
	require.Eventually(t, func() bool { return members[1].ready(0) }, soon, 100*time.Millisecond) // a slow disk makes it unready for a while
	ctx, client := c.context(), members[1].client()
	grant := func(end string, kind authpb.Permission_Type) error {
		request := &pb.AuthRoleGrantPermissionRequest{Name: "r", Perm: &authpb.Permission{Key: key, RangeEnd: []byte(end), PermType: kind}}
		return errOf(pb.NewAuthClient(members[1].dial(c.tenant)).RoleGrantPermission(ctx, request))
	}
	require.NoError(t, errors.Join(errOf(client.RoleAdd(ctx, "r")), grant("", clientv3.PermRead), grant("l", clientv3.PermReadWrite)))
	require.NoError(t, grant("l", clientv3.PermRead))
	role, err := client.RoleGet(ctx, "r")
	require.NoError(t, err)
	require.Len(t, role.Perm, 2)
}

// The grants go through a follower, and the role's user is served by every member.
func TestAGrantOfFewerRightsKeepsTheRestMeanwhile(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	ctx, first := c.context(), members[0].client()
	require.NoError(t, errors.Join(errOf(first.UserAdd(ctx, "app", "secret")), errOf(first.RoleAdd(ctx, "r")), errOf(first.UserGrantRole(ctx, "app", "r"))))
	c.enableAuth(first)
	c.tenant = c.user("root")
	root := members[1].client()
	c.tenant = c.user("app")
	grant := func(key, end string, kind authpb.Permission_Type) {
		eventually(t, func() error {
			return errOf(root.RoleGrantPermission(ctx, "r", key, end, clientv3.PermissionType(kind)))
		})
	}
	read, write := clientv3.OpGet("ax"), clientv3.OpPut("cx", "")
	for _, kept := range []struct {
		key, end  string
		kind      authpb.Permission_Type
		use, lost clientv3.Op
	}{{"a", "b", clientv3.PermRead, read, clientv3.OpPut("ax", "")}, {"c", "d", clientv3.PermWrite, write, clientv3.OpGet("cx")}} {
		grant(kept.key, "", clientv3.PermRead)
		grant(kept.key, kept.end, clientv3.PermReadWrite)
		using, stop := context.WithCancel(ctx)
		defer stop()
		var users errgroup.Group
		for _, p := range members {
			app := p.client()
			for range 4 {
				users.Go(func() error {
					for using.Err() == nil {
						if _, err := app.Do(using, kept.use); errors.Is(err, rpctypes.ErrPermissionDenied) {
							return err
						}
					}
					return nil
				})
			}
		}
		for range 20 {
			grant(kept.key, kept.end, clientv3.PermReadWrite)
			grant(kept.key, kept.end, kept.kind)
		}
		stop()
		require.NoError(t, users.Wait(), "it had %v throughout", kept.kind)
		for _, p := range members {
			app := p.client()
			require.ErrorIs(t, errOf(app.Do(ctx, kept.lost)), rpctypes.ErrPermissionDenied)
			require.NoError(t, errOf(app.Do(ctx, kept.use)))
		}
	}
}
