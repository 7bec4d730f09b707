package member

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/ownca"
	"requorum/internal/lab/slow"
	"requorum/internal/platform/gateway"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/proxied"
)

// front is a real gateway. It prefers the first of its members.
type front struct {
	c       *cluster
	address string
	stop    func()
	dials   atomic.Int32
}

func (c *cluster) front(members ...*process) *front {
	f := &front{c: c, address: newAddress().Client}
	route := orchestrator.Route{Cluster: "shop", Listen: f.address}
	for i, p := range members {
		route.Members, route.Zones = append(route.Members, p.Address), append(route.Zones, fleet.Zone(fmt.Sprint("z", i)))
	}
	config := gateway.Config{Credentials: c.issue(pki.Platform, "front"), Zone: "z0", Routes: func(ctx context.Context, after uint64) (orchestrator.RoutesReply, error) {
		if after > 0 {
			<-ctx.Done()
		}
		return orchestrator.RoutesReply{Version: 1, Routes: []orchestrator.Route{route}}, ctx.Err()
	}}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(c.t, gateway.Run(ctx, config)) })
	f.stop = func() { cancel(); running.Wait() }
	c.t.Cleanup(f.stop)
	eventually(c.t, func() error {
		conn, err := net.Dial("tcp", f.address)
		if err == nil {
			conn.Close()
		}
		return err
	})
	return f
}

// dial gives a bare connection, which repeats nothing by itself.
func (f *front) dial(config *tls.Config) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///"+f.address, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			f.dials.Add(1)
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}))
	require.NoError(f.c.t, err)
	f.c.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// serving returns the member that has a connection's calls.
func (c *cluster) serving(conn *grpc.ClientConn, members []*process) *process {
	status, err := pb.NewMaintenanceClient(conn).Status(c.context(), &pb.StatusRequest{})
	require.NoError(c.t, err)
	for _, p := range members {
		if uint64(p.Identity.Member) == status.Header.MemberId {
			return p
		}
	}
	panic("no such member")
}

func (c *cluster) watchOn(ctx context.Context, conn *grpc.ClientConn, key string) pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	require.NoError(c.t, err)
	require.NoError(c.t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}}))
	created, err := stream.Recv()
	require.NoError(c.t, err)
	require.True(c.t, created.Created && !created.Canceled, "%v", created)
	return stream
}

func TestAClientOfTheRetryingGatewayNoticesNoMembersEnd(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{
		"the leader dies": syscall.SIGKILL, "the leader hangs": syscall.SIGSTOP, "the leader is stopped": syscall.SIGTERM, "a follower dies": syscall.SIGKILL,
	} {
		t.Run(name, func(t *testing.T) {
			c, members := retrying(t, 3)
			if strings.Contains(name, "follower") {
				slices.Reverse(members)
			}
			term, f := members[0].state().Term, c.front(members...)
			conn := f.dial(c.tenant.Client(pki.Member))
			watch := c.watchOn(c.context(), conn, "count")
			lease, err := pb.NewLeaseClient(conn).LeaseGrant(c.context(), &pb.LeaseGrantRequest{TTL: 600})
			require.NoError(t, err)
			renewals, err := pb.NewLeaseClient(conn).LeaseKeepAlive(c.context())
			require.NoError(t, err)

			var answered atomic.Int64
			var versions sync.Map
			var clients sync.WaitGroup
			running, stop := context.WithCancel(t.Context())
			defer clients.Wait()
			defer stop()
			repeat := func(call func() error) {
				clients.Go(func() {
					for running.Err() == nil && assert.NoError(t, call()) {
					}
				})
			}
			for range 8 {
				repeat(func() error {
					reply, err := pb.NewKVClient(conn).Txn(c.context(), count)
					if err == nil {
						_, twice := versions.LoadOrStore(reply.Responses[1].GetResponseRange().Kvs[0].Version, true)
						assert.False(t, twice)
						answered.Add(1)
					}
					return err
				})
			}
			repeat(func() error {
				return errOf(pb.NewKVClient(conn).Range(c.context(), &pb.RangeRequest{Key: []byte("count")}))
			})
			repeat(func() error {
				_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease.ID}) // Recv has its error
				return errOf(renewals.Recv())
			})
			// A comparison that fails is withheld only if a leader has been deposed (rule 20).
			var withheld atomic.Bool
			for range 4 {
				repeat(func() error {
					_, err := pb.NewKVClient(conn).Txn(c.context(), never)
					if isWithheld(err) {
						withheld.Store(true)
						return nil
					}
					return err
				})
			}
			goesOn := func() {
				from := answered.Load()
				require.Eventually(t, func() bool { return answered.Load() >= from+50 || t.Failed() }, soon, time.Millisecond)
			}
			goesOn()
			victim := c.serving(conn, members)
			victim.signal(signal)
			if signal == syscall.SIGTERM {
				<-victim.exited
			}
			goesOn()
			if signal == syscall.SIGSTOP { // it now proposes the copies that it had
				victim.signal(syscall.SIGCONT)
				serve(time.Hour, victim)
				goesOn()
			}
			stop()
			clients.Wait()

			last, err := pb.NewKVClient(conn).Txn(c.context(), count)
			require.NoError(t, err)
			require.Equal(t, answered.Load()+1, last.Responses[1].GetResponseRange().Kvs[0].Version, "each write was applied once")
			require.False(t, withheld.Load() && fleet.Term(last.Header.RaftTerm) == term)
			for version := int64(1); version <= answered.Load()+1; {
				news, err := watch.Recv()
				require.NoError(t, err)
				require.False(t, news.Created || news.Canceled || news.WatchId != 0, "%v", news)
				for _, event := range news.Events {
					require.Equal(t, version, event.Kv.Version)
					version++
				}
			}
			require.EqualValues(t, 1, f.dials.Load())
		})
	}
}

func TestAMemberJudgesTheClientsOfTheRetryingGateway(t *testing.T) {
	t.Parallel()
	c, members := retrying(t, 1)
	p, own, f := members[0], ownca.New(t, "own"), c.front(members...)
	p.trust(own.PEM())
	require.NoError(t, turnAuthOn(c.context(), p.client()))
	put := func(ctx context.Context, config *tls.Config) error {
		return rpctypes.Error(errOf(pb.NewKVClient(f.dial(config)).Put(ctx, &pb.PutRequest{Key: []byte("k")})))
	}
	ownClient := func(name string) *tls.Config { return own.Client(name).ShownBy(c.tenant.Client(pki.Member)) }
	older := ownClient("root")
	older.MinVersion, older.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	require.NoError(t, put(c.context(), older))
	require.NoError(t, put(c.context(), c.user("root").Client(pki.Member)))
	require.ErrorIs(t, put(c.context(), ownClient("stranger")), rpctypes.ErrPermissionDenied)
	require.ErrorIs(t, put(c.context(), c.tenant.Client(pki.Member)), rpctypes.ErrUserEmpty)
	require.Error(t, put(c.context(), c.issue(pki.Tenant, pki.TenantOf("other", "other").Name).Client(pki.Member)))

	// A client can't give its own tickets, with which it could take another's reply.
	_, given := p.introduced()
	kv := pb.NewKVClient(f.dial(ownClient("root")))
	for version := range int64(2) {
		reply, err := kv.Txn(c.under(given), count)
		require.NoError(t, err)
		require.Equal(t, version+1, reply.Responses[1].GetResponseRange().Kvs[0].Version)
	}

	_, err := c.client("https://"+f.address).UserAdd(c.context(), "nobody", "x")
	require.ErrorIs(t, err, rpctypes.ErrUserEmpty)
	auth := pb.NewAuthClient(f.dial(ownClient("root")))
	require.NoError(t, errOf(auth.UserChangePassword(c.context(), &pb.AuthUserChangePasswordRequest{Name: "root", Password: "new"})))
	login, err := auth.Authenticate(c.context(), &pb.AuthenticateRequest{Name: "root", Password: "new"})
	require.NoError(t, err)
	require.NoError(t, put(metadata.AppendToOutgoingContext(c.context(), rpctypes.TokenFieldNameGRPC, login.Token), c.tenant.Client(pki.Member)))

	watch := c.watchOn(c.context(), f.dial(ownClient("root")), "k")
	p.trust("")
	require.NoError(t, put(c.context(), c.user("root").Client(pki.Member)))
	require.Error(t, errOf(watch.Recv()), "its authority was removed")
}

func TestTheRetryingGatewayPassesOnWhatItCannotRepeat(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := retrying(t, 3)
	f := c.front(members...)
	conn := f.dial(c.tenant.Client(pki.Member))

	web, err := webClient(c.tenant.Client(pki.Member)).Post("https://"+f.address+"/v3/kv/put", "application/json", strings.NewReader(`{"key": "anNvbg=="}`))
	require.NoError(t, err)
	web.Body.Close()
	require.Equal(t, http.StatusOK, web.StatusCode)

	// This reply is more than the gateway holds for a cluster.
	const values = 34
	for i := range values {
		require.NoError(t, errOf(pb.NewKVClient(conn).Put(c.context(), &pb.PutRequest{Key: fmt.Append(nil, "large/", i), Value: make([]byte, 1<<20)})))
	}
	all, err := pb.NewKVClient(conn).Range(c.context(), &pb.RangeRequest{Key: []byte("large/"), RangeEnd: []byte("large0")})
	require.NoError(t, err)
	require.Len(t, all.Kvs, values)
	require.ErrorContains(t, errOf(pb.NewKVClient(conn).Put(c.context(), &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 40<<20)})), "larger than max")
	snapshot, err := pb.NewMaintenanceClient(conn).Snapshot(c.context(), &pb.SnapshotRequest{})
	for err == nil {
		_, err = snapshot.Recv()
	}
	require.ErrorIs(t, err, io.EOF)

	lock := func() error {
		return errOf(v3lockpb.NewLockClient(conn).Lock(c.context(), &v3lockpb.LockRequest{Name: []byte("lock")}))
	}
	require.NoError(t, lock())
	waited := make(chan error)
	go func() { waited <- lock() }()
	require.Eventually(t, func() bool {
		queue, err := pb.NewKVClient(conn).Range(c.context(), &pb.RangeRequest{Key: []byte("lock/"), RangeEnd: []byte("lock0")})
		return err == nil && queue.Count == 2
	}, soon, time.Millisecond)
	c.serving(conn, members).kill()
	require.ErrorContains(t, <-waited, proxied.Unknown)

	watch := c.watchOn(c.context(), conn, "k")
	f.stop()
	require.ErrorContains(t, errOf(watch.Recv()), proxied.Leaving, "a gateway that stops sees its clients off")
}
