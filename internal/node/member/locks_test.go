package member

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"

	"requorum/internal/core/gate"
	"requorum/internal/lab/slow"
	"requorum/internal/node/livegate"
	"requorum/internal/node/pace"
)

func TestACancelledCallTakesOnlyItsOwnPlaceInTheQueue(t *testing.T) {
	slow.Test(t)
	for name, take := range map[string]func(context.Context, *grpc.ClientConn, clientv3.LeaseID) error{
		"lock": func(ctx context.Context, conn *grpc.ClientConn, lease clientv3.LeaseID) error {
			return errOf(v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: key, Lease: int64(lease)}))
		},
		"campaign": func(ctx context.Context, conn *grpc.ClientConn, lease clientv3.LeaseID) error {
			return errOf(v3electionpb.NewElectionClient(conn).Campaign(ctx, &v3electionpb.CampaignRequest{Name: key, Lease: int64(lease)}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, members := whole(t)
			client, sound, slow := members[0].client(), members[0].dial(c.tenant), members[1].dial(c.tenant)
			holder, waiter := c.tenantLease(client, 3600), c.tenantLease(client, 3600)
			queued := func() int64 {
				reply, err := client.Get(c.context(), "k/", clientv3.WithPrefix())
				require.NoError(t, err)
				return reply.Count
			}
			wait := func() context.CancelFunc {
				ctx, cancel := context.WithCancel(c.context())
				go func() {
					for ctx.Err() == nil && take(ctx, slow, waiter) != nil {
					}
				}()
				require.Eventually(t, func() bool { return queued() == 2 }, soon, 10*time.Millisecond)
				return cancel
			}
			eventually(t, func() error { return take(c.context(), sound, holder) })
			wait()()
			require.Eventually(t, func() bool { return queued() == 1 }, soon, 10*time.Millisecond, "a call that is given up leaves the queue")

			cancel := wait()
			members[1].signal(syscall.SIGSTOP)
			cancel()
			eventually(t, func() error {
				if err := errOf(client.Revoke(c.context(), holder)); err != rpctypes.ErrLeaseNotFound { //nolint:errorlint // the client's own value
					return err
				}
				return nil
			})
			eventually(t, func() error { return take(c.context(), sound, waiter) })
			members[1].signal(syscall.SIGCONT)
			for range 20 {
				c.put(members[1].client(), "other", "v")
				require.EqualValues(t, 1, queued(), "the waiter holds the lock")
			}
		})
	}
}

func TestAChangeThatReachedEtcdIsNeverCalledRefused(t *testing.T) {
	for _, req := range []any{
		&v3lockpb.LockRequest{}, &v3lockpb.UnlockRequest{}, &v3electionpb.CampaignRequest{}, &v3electionpb.ProclaimRequest{}, &v3electionpb.ResignRequest{},
		&pb.CompactionRequest{}, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE}, &pb.AuthEnableRequest{}, &pb.AuthDisableRequest{},
		&pb.AuthUserAddRequest{}, &pb.AuthUserDeleteRequest{}, &pb.AuthUserChangePasswordRequest{}, &pb.AuthUserGrantRoleRequest{}, &pb.AuthUserRevokeRoleRequest{},
		&pb.AuthRoleAddRequest{}, &pb.AuthRoleDeleteRequest{}, &pb.AuthRoleGrantPermissionRequest{}, &pb.AuthRoleRevokePermissionRequest{},
	} {
		withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
			require.ErrorContains(t, errOf(g.Unary(t.Context(), req, nil, during(&e.lapsed))), "outcome is unknown", "%T", req)
			require.ErrorIs(t, errOf(g.Unary(t.Context(), req, nil, during())), livegate.ErrNotSent, "%T", req)
		})
	}
}

func TestAWaitingLockEndsWhenItsGateStaysShut(t *testing.T) {
	for _, req := range []any{&v3lockpb.LockRequest{}, &v3electionpb.CampaignRequest{}} {
		withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
			err := errOf(g.Unary(t.Context(), req, nil, func(ctx context.Context, _ any) (any, error) {
				require.True(t, pace.Sleep(ctx, time.Minute), "it waits while the gate is open")
				e.lapsed.Store(true)
				require.False(t, pace.Sleep(ctx, 2*livegate.StreamPatience))
				return nil, ctx.Err()
			}))
			require.ErrorContains(t, err, "outcome is unknown: "+gate.ErrNoLease.Error())
		})
	}
}

func TestEachObserverWatchesAsItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client, ctx := p.client(), c.context()
	lease, users := int64(c.tenantLease(client, 3600)), []string{"a", "b"}
	for _, user := range users {
		require.NoError(t, errors.Join(errOf(client.RoleAdd(ctx, user)), errOf(client.UserAdd(ctx, user, "secret")), errOf(client.UserGrantRole(ctx, user, user)),
			errOf(client.RoleGrantPermission(ctx, user, user+"/", user+"0", clientv3.PermissionType(clientv3.PermReadWrite)))))
	}
	c.enableAuth(client)
	for _, user := range users {
		elections := v3electionpb.NewElectionClient(p.dial(c.user(user)))
		won, err := elections.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte(user), Lease: lease})
		require.NoError(t, err)
		seen, err := elections.Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte(user)})
		require.NoError(t, firstOf(seen, err))
		require.NoError(t, errOf(elections.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: won.Leader, Value: []byte("news")})))
		next, err := seen.Recv()
		require.NoError(t, err)
		require.Equal(t, "news", string(next.Kv.Value))
		require.NoError(t, errOf(elections.Resign(ctx, &v3electionpb.ResignRequest{Leader: won.Leader})))
	}
}

// holdAndCount takes the lock k, and returns its lease and a wait for so many keys in its queue.
func (c *cluster) holdAndCount(client *clientv3.Client) (holder clientv3.LeaseID, await func(int64)) {
	holder = c.tenantLease(client, 3600)
	require.NoError(c.t, errOf(v3lockpb.NewLockClient(client.ActiveConnection()).Lock(c.context(), &v3lockpb.LockRequest{Name: key, Lease: int64(holder)})))
	return holder, func(keys int64) {
		require.Eventually(c.t, func() bool {
			reply, err := client.Get(c.context(), "k/", clientv3.WithPrefix())
			return err == nil && reply.Count == keys
		}, soon, 10*time.Millisecond)
	}
}

func TestAWaiterWhoseKeyAnotherCallTookIsToldSo(t *testing.T) {
	t.Parallel()
	c, client := servingAlone(t)
	holder, await := c.holdAndCount(client)
	locks, request := v3lockpb.NewLockClient(client.ActiveConnection()), &v3lockpb.LockRequest{Name: key, Lease: int64(c.tenantLease(client, 3600))}
	first := make(chan error, 1)
	go func() { first <- errOf(locks.Lock(c.context(), request)) }()
	await(2)
	require.Eventually(t, func() bool { // until a repeat has come as far as its put
		brief, cancel := context.WithTimeout(c.context(), 200*time.Millisecond)
		defer cancel()
		_, _ = locks.Lock(brief, request) // it times out
		time.Sleep(100 * time.Millisecond)
		reply, err := client.Get(c.context(), "k/", clientv3.WithPrefix())
		return err == nil && reply.Count == 1
	}, soon, 10*time.Millisecond)
	require.NoError(t, errOf(client.Revoke(c.context(), holder)))
	require.ErrorIs(t, <-first, errPlaceLost)
	await(0)
}

func TestObserveSaysWhyItEnds(t *testing.T) {
	t.Parallel()
	c, _, app := withApp(t)
	stream, err := v3electionpb.NewElectionClient(app.ActiveConnection()).Observe(c.context(), &v3electionpb.LeaderRequest{Name: key})
	require.NoError(t, err)
	require.ErrorContains(t, errOf(stream.Recv()), "permission denied")
}
