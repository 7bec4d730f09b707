package member

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"requorum/internal/wire/pki"
)

// proxy runs the watches and logins of `etcd grpc-proxy` in front of a member, and returns its address.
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
	pb.RegisterAuthServer(server, grpcproxy.NewAuthProxy(upstream))
	go func() { _ = server.Serve(l) }() // it ends with the test
	c.t.Cleanup(func() { server.Stop(); _ = upstream.Close() })
	return l.Addr().String()
}

func TestNoWatchThroughAProxyEndsUnseen(t *testing.T) {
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
				client, err := clientv3.New(clientv3.Config{Endpoints: []string{proxy}, Username: user, Password: "secret", Logger: zap.NewNop()})
				require.NoError(t, err)
				defer client.Close()
				watches = append(watches, client.Watch(ctx, user, clientv3.WithCreatedNotify()))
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
