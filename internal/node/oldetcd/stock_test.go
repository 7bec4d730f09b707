package oldetcd

import (
	"context"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"requorum/internal/core/adoption"
)

// relayToStock returns a relay to a stock etcd, and a client at that one's own address.
func relayToStock(t *testing.T, changes ...func(*embed.Config)) (*Relay, *clientv3.Client) {
	config, anyPort := embed.NewConfig(), []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.Dir, config.ListenClientUrls, config.ListenPeerUrls = t.TempDir(), anyPort, anyPort
	config.UnsafeNoFsync, config.BcryptCost, config.ZapLoggerBuilder = true, 4, embed.NewZapLoggerBuilder(zap.NewNop())
	config.EnableGRPCGateway = false
	for _, change := range changes {
		change(config)
	}
	old, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(old.Close)
	<-old.Server.ReadyNotify()
	r, urls := NewRelay(), []string{"http://" + old.Clients[0].Addr().String()}
	t.Cleanup(r.Open)
	r.Point(adoption.Source{Endpoints: urls, User: "root", Password: "root"}, 0, true)
	direct, err := clientv3.New(clientv3.Config{Endpoints: urls, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = direct.Close() })
	return r, direct
}

// streamsOf returns a connection whose streams a relay passes on.
func streamsOf(t *testing.T, r *Relay) *grpc.ClientConn { return partingStreamsOf(t, r, nil) }

func partingStreamsOf(t *testing.T, r *Relay, part func(func())) *grpc.ClientConn {
	member := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, s grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(s)
		return r.Stream(t.Context(), s, method, part)
	}))
	conn, err := grpc.NewClient(serve(t, member), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func succeeds(t *testing.T) func(any, error) {
	return func(_ any, err error) { t.Helper(); require.NoError(t, err) }
}

// withUsers turns auth on, and returns the logins of root and of a user who may read app/.
func withUsers(t *testing.T, direct *clientv3.Client) (asRoot, asApp context.Context) {
	ctx, ok := t.Context(), succeeds(t)
	for _, name := range []string{"root", "app"} {
		ok(direct.UserAdd(ctx, name, name))
		ok(direct.RoleAdd(ctx, name))
		ok(direct.UserGrantRole(ctx, name, name))
	}
	ok(direct.RoleGrantPermission(ctx, "app", "app/", "app0", clientv3.PermissionType(clientv3.PermRead)))
	ok(direct.AuthEnable(ctx))
	as := func(name string) context.Context {
		login, err := direct.Authenticate(ctx, name, name)
		require.NoError(t, err)
		return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, login.Token)
	}
	return as("root"), as("app")
}

func watchApp(ctx context.Context, t *testing.T, conn *grpc.ClientConn) pb.Watch_WatchClient {
	watches, err := pb.NewWatchClient(conn).Watch(ctx)
	require.NoError(t, err)
	create := &pb.WatchCreateRequest{Key: []byte("app/"), RangeEnd: []byte("app0")}
	require.NoError(t, watches.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	created, err := watches.Recv()
	require.NoError(t, err)
	require.False(t, created.Canceled, created.CancelReason)
	return watches
}

func TestARelayedStreamEndsWithItsUsersRights(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(context.Context, *clientv3.Client) (any, error){
		"role": func(ctx context.Context, c *clientv3.Client) (any, error) { return c.UserRevokeRole(ctx, "app", "app") },
		"password": func(ctx context.Context, c *clientv3.Client) (any, error) {
			return c.UserChangePassword(ctx, "app", "new")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, direct := relayToStock(t)
			asRoot, asApp := withUsers(t, direct)
			conn, ok := streamsOf(t, r), succeeds(t)
			watches := watchApp(asApp, t, conn)
			ok(direct.Put(asRoot, "app/leader", "public"))
			ok(watches.Recv())
			leaders, err := v3electionpb.NewElectionClient(conn).Observe(asApp, &v3electionpb.LeaderRequest{Name: []byte("app")})
			require.NoError(t, err)
			ok(leaders.Recv())
			ok(direct.Put(asRoot, "app/leader", "public too"))
			ok(watches.Recv())
			ok(leaders.Recv())

			ok(end(asRoot, direct))
			ok(direct.Put(asRoot, "app/leader", "secret"))
			news, err := watches.Recv()
			require.Equal(t, codes.Unavailable, status.Code(err), news)
			leader, err := leaders.Recv()
			require.Equal(t, codes.Unavailable, status.Code(err), leader)
		})
	}
}

func TestAWatchFromNowBeginsAfterRootsPasswordHasChanged(t *testing.T) {
	t.Parallel()
	r, direct := relayToStock(t)
	asRoot, asApp := withUsers(t, direct)
	succeeds(t)(direct.UserChangePassword(asRoot, "root", "new"))
	ctx, cancel := context.WithTimeout(asApp, adoption.Patience)
	defer cancel()
	watchApp(ctx, t, streamsOf(t, r))
}

func TestACallThatHasLostItsPlaceInAQueueDoesNotWin(t *testing.T) {
	t.Parallel()
	const lease, key = 0xa, "queue/a"
	for method, req := range map[string]any{
		v3electionpb.Election_Campaign_FullMethodName: &v3electionpb.CampaignRequest{Name: []byte("queue"), Lease: lease},
		v3lockpb.Lock_Lock_FullMethodName:             &v3lockpb.LockRequest{Name: []byte("queue"), Lease: lease},
	} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			r, direct := relayToStock(t)
			ctx, ok, result := peer.NewContext(t.Context(), new(peer.Peer)), succeeds(t), make(chan error, 1)
			ok(pb.NewLeaseClient(direct.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: lease, TTL: 3600}, unbounded...))
			ok(direct.Put(ctx, "queue/first", ""))
			go func() {
				_, err := r.Unary(ctx, method, req, true)
				result <- err
			}()
			select {
			case <-direct.Watch(ctx, key, clientv3.WithRev(1)):
			case err := <-result:
				require.Fail(t, "it did not wait", err)
			}
			ok(direct.Delete(ctx, key))
			ok(direct.Put(ctx, "queue/next", ""))
			ok(direct.Put(ctx, key, "", clientv3.WithLease(lease))) // as another call with that lease does
			ok(direct.Delete(ctx, "queue/first"))
			require.Equal(t, codes.Aborted, status.Code(<-result))

			ok(direct.Delete(ctx, "queue/next"))
			ok(r.Unary(ctx, method, req, true))
		})
	}
}
