package member

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/lab/known"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/pki"
)

// proxy runs the reads, leases, watches and logins of `etcd grpc-proxy` in front of a member, and returns its address.
func (c *cluster) proxy(endpoints []string) string {
	upstream, err := clientv3.New(clientv3.Config{
		Endpoints: endpoints, TLS: c.user("").Client(pki.Member), Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(grpcproxy.AuthUnaryClientInterceptor), grpc.WithStreamInterceptor(grpcproxy.AuthStreamClientInterceptor)},
	})
	require.NoError(c.t, err)
	l, err := net.Listen("tcp", newAddress().Client)
	require.NoError(c.t, err)
	server := grpc.NewServer()
	watches, _ := grpcproxy.NewWatchProxy(upstream.Ctx(), zap.NewNop(), upstream)
	pb.RegisterWatchServer(server, watches)
	kv, _ := grpcproxy.NewKvProxy(upstream)
	pb.RegisterKVServer(server, kv)
	leases, _ := grpcproxy.NewLeaseProxy(upstream.Ctx(), upstream)
	pb.RegisterLeaseServer(server, leases)
	pb.RegisterAuthServer(server, grpcproxy.NewAuthProxy(upstream))
	go func() { _ = server.Serve(l) }() // it ends with the test
	c.t.Cleanup(func() {
		server.Stop()
		go upstream.Close() // etcd's client can deadlock there with the proxy's own watch
	})
	return l.Addr().String()
}

func throughProxy(t *testing.T, proxy, user string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{proxy}, Username: user, Password: "secret", Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// The member is dead by the last reads, so nothing that it does could change them.
func TestAProxyAnswersNoReadStaleOrToTheWrongUser(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	ctx, first := c.context(), p.client()
	require.NoError(t, errOf(first.UserAdd(ctx, "app", "secret")))
	c.put(first, "k", "old")
	c.enableAuth(first)
	proxy := c.proxy(first.Endpoints())
	root, app := throughProxy(t, proxy, "root"), throughProxy(t, proxy, "app")
	require.Equal(t, "old", c.get(root, "k"))
	c.tenant = c.user("root")
	c.put(p.client(), "k", "new")
	p.kill()
	for name, client := range map[string]*clientv3.Client{"a-proxys-cache-is-stale": root, "a-proxys-cache-knows-no-users": app} {
		var result error
		if reply, err := client.Get(ctx, "k", clientv3.WithSerializable()); err == nil {
			result = fmt.Errorf("it answered %s", reply.Kvs[0].Value)
		}
		known.Bug{Name: name, Symptom: "it answered old"}.Always(t, result)
	}
}

// The proxy renews with no token, so a member can't tell the holder's renewal from anybody else's.
func TestAProxyRenewsALeaseWithAuthOn(t *testing.T) {
	t.Parallel()
	c, root, _ := withApp(t)
	holder := throughProxy(t, c.proxy(root.Endpoints()), "root")
	id := c.tenantLease(holder, 600)
	require.NoError(t, errOf(root.KeepAliveOnce(c.context(), id)))
	c.tenant = c.user("")
	require.ErrorIs(t, errOf(c.client(root.Endpoints()...).KeepAliveOnce(c.context(), id)), rpctypes.ErrUserEmpty)

	ctx, cancel := context.WithTimeout(c.context(), 3*time.Second)
	defer cancel()
	result := errOf(holder.KeepAliveOnce(ctx, id))
	if errors.Is(result, context.DeadlineExceeded) || status.Code(result) == codes.DeadlineExceeded {
		result = errors.New("the renewal was never answered")
	}
	known.Bug{Name: "a-proxy-renews-with-no-token", Symptom: "never answered"}.Always(t, result)
}

func TestNoWatchThroughAProxyEndsUnseen(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, change := range map[string]func(context.Context, *clientv3.Client) error{
		"password": func(ctx context.Context, root *clientv3.Client) error {
			return errOf(root.UserChangePassword(ctx, "app", "new"))
		},
		"role": func(ctx context.Context, root *clientv3.Client) error {
			return errOf(root.UserRevokeRole(ctx, "app", "r"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, root, _ := withApp(t)
			ctx, proxy := c.context(), c.proxy(root.Endpoints())
			require.NoError(t, errOf(root.RoleGrantPermission(ctx, "r", "a", "z", clientv3.PermissionType(clientv3.PermRead))))
			var watches []clientv3.WatchChan
			for _, user := range []string{"app", "root"} { // the proxy has both under the first one's token
				watches = append(watches, throughProxy(t, proxy, user).Watch(ctx, user, clientv3.WithCreatedNotify()))
				require.True(t, (<-watches[len(watches)-1]).Created)
			}
			require.NoError(t, errors.Join(change(ctx, root), errOf(root.Put(ctx, "root", "v"))))
			for _, watch := range watches {
				told := <-watch
				require.ErrorIs(t, told.Err(), rpctypes.ErrCompacted)
			}
		})
	}
}

func TestAWatchLikeAProxysIsRefusedWithItsReason(t *testing.T) {
	t.Parallel()
	c, _, app := withApp(t)
	c.proxy(app.Endpoints())
	denied := <-app.Watch(c.context(), "secret", clientv3.WithPrevKV(), clientv3.WithProgressNotify())
	require.ErrorContains(t, denied.Err(), "permission denied")
}
