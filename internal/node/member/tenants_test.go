package member

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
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
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
)

func (c *cluster) enableAuth(client *clientv3.Client) {
	ctx := c.context()
	require.NoError(c.t, errors.Join(errOf(client.UserAdd(ctx, "root", "secret")), errOf(client.UserGrantRole(ctx, "root", "root")), errOf(client.AuthEnable(ctx))))
}

func TestALoginOutlivesRestartsAndEndsWithItsPassword(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	members := c.form(2)
	serve(time.Hour, members...)
	c.enableAuth(members[0].client())
	login, err := members[0].client().Authenticate(c.context(), "root", "secret")
	require.NoError(t, err)
	for _, p := range members {
		p.kill()
	}
	serve(time.Hour, members[0].run(), members[1].run())
	with := func(token string) context.Context {
		return metadata.AppendToOutgoingContext(c.context(), rpctypes.TokenFieldNameGRPC, token)
	}
	conn := members[1].dial(c.tenant)
	read := func(token string) error {
		return errOf(pb.NewKVClient(conn).Range(with(token), &pb.RangeRequest{Key: key}))
	}
	require.NoError(t, read(login.Token))
	parts := strings.Split(login.Token, ".")
	for _, forged := range []string{parts[0] + ".other." + parts[2], parts[0] + "." + parts[1] + ".", "bm9ib2R5.x.", ""} {
		require.ErrorIs(t, read(forged), rpctypes.ErrGRPCInvalidAuthToken, forged)
	}
	require.NoError(t, errOf(pb.NewAuthClient(conn).UserChangePassword(with(login.Token), &pb.AuthUserChangePasswordRequest{Name: "root", Password: "new"})))
	require.ErrorIs(t, read(login.Token), rpctypes.ErrGRPCInvalidAuthToken)
}

func TestAClientThatOffersBothProtocolsGetsEither(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	c.enableAuth(p.client())
	put := func(creds *pki.Credentials) error {
		config := creds.Client(pki.Member)
		config.NextProtos = []string{"h2", "http/1.1"}
		conn, err := grpc.NewClient(p.Address.Client, grpc.WithTransportCredentials(credentials.NewTLS(config)))
		require.NoError(t, err)
		defer conn.Close()
		return errOf(pb.NewKVClient(conn).Put(c.context(), &pb.PutRequest{Key: key}))
	}
	require.NoError(t, put(c.user("root")))
	require.ErrorIs(t, put(c.releasedTenant()), rpctypes.ErrGRPCUserEmpty)
	require.NoError(t, p.web(http.MethodGet, "/version", ""))
}

func TestASurvivorIsLiveAndAdvertisesTheStableAddress(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.create(fleet.AsSource)
	p.Stable = "stable.test:2379"
	require.NoError(t, os.WriteFile(filepath.Join(p.dataDir(), "member/snap/db.tmp.123"), nil, 0o600))
	other := p.run().join(c.create(fleet.AsEmpty).run())
	require.NoFileExists(t, filepath.Join(p.dataDir(), "member/snap/db.tmp.123"))
	serve(time.Hour, p, other)
	client := p.client()
	require.Eventually(t, func() bool {
		list, err := client.MemberList(c.context())
		return err == nil && assert.ObjectsAreEqual([]string{"https://stable.test:2379"}, list.Members[0].ClientURLs)
	}, soon, 10*time.Millisecond)
	other.kill()
	p.await(func(s message.MemberState) bool { return s.Leader == 0 })
	require.NoError(t, p.web(http.MethodGet, "/livez", ""))
}

func TestAPlannedStopOrRemovalFailsNoWrite(t *testing.T) {
	slow.Test(t)
	for name, end := range map[string]func(members []*process) *process{
		"the leader is stopped": func(members []*process) *process {
			members[0].signal(syscall.SIGTERM)
			return members[0]
		},
		"a follower is removed": func(members []*process) *process {
			members[0].change(fleet.Remove, members[1])
			return members[1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, members := whole(t)
			var done atomic.Bool
			var writers sync.WaitGroup
			for range 4 {
				client, ctx := c.client(members[0].Address.ClientURL(), members[1].Address.ClientURL(), members[2].Address.ClientURL()), c.context()
				writers.Go(func() {
					for !done.Load() && assert.NoError(t, errOf(client.Put(ctx, "k", "v"))) {
					}
				})
			}
			var watches []pb.Watch_WatchClient
			for _, p := range members[:2] {
				watch, err := pb.NewWatchClient(p.dial(c.tenant)).Watch(c.context())
				require.NoError(t, err)
				require.NoError(t, ask(watch, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("idle")}}}))
				watches = append(watches, watch)
			}
			members[2].progresses(20)
			gone := end(members)
			<-gone.exited
			members[2].progresses(20)
			done.Store(true)
			writers.Wait()
			require.Equal(t, codes.Unavailable, status.Code(errOf(watches[uint32(gone.Identity.Member)-1].Recv())))
		})
	}
}

func TestAMemberThatIsNotRemovedAfterAllServesAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	require.NoError(t, errOf(seeOff.Call(c.context(), p.peerClient(), p.Address.Peer, peering.RefOf(p.Identity, p.Identity.Member))))
	c.put(p.client(), "k", "v")
	require.NoError(t, p.web(http.MethodPost, "/v3/kv/put", `{"key":"aw=="}`))
}

func TestTheQuotaIsKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.tuning.QuotaBytes = 16 << 20
	p := c.form(1)[0]
	serve(time.Hour, p)
	client, value, taken := p.client(), strings.Repeat("v", 900<<10), 0
	for ; ; taken++ {
		if err := errOf(client.Put(c.context(), "k", value)); err != nil {
			require.ErrorIs(t, err, rpctypes.ErrNoSpace)
			break
		}
	}
	require.Less(t, taken*len(value), 20<<20)
}

func TestKeptEntriesAreBoundedInBytes(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const keptBytes = 64 << 20
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client, value := p.client(), strings.Repeat("v", 1<<20)
	// The condition is false, so the database stays small.
	for range 3 * keptBytes / len(value) {
		require.NoError(t, errOf(client.Txn(c.context()).If(clientv3.Compare(clientv3.Version("k"), "<", 0)).Then(clientv3.OpPut("k", value)).Commit()))
	}
	for range 2 { // each is a mark's worth of entries, and a beat
		time.Sleep(2 * pace.ChoreEvery)
		for range maxReplayBytes / len(value) {
			require.NoError(t, errOf(client.Txn(c.context()).If(clientv3.Compare(clientv3.Version("k"), "<", 0)).Then(clientv3.OpPut("k", value)).Commit()))
		}
	}
	require.Greater(t, p.freeze(1).Log.Base.Index, fleet.Index(keptBytes/len(value)))
}

func TestALongLeaseKeepsItsTimeLeftThroughAHandOver(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	client := members[2].client()
	lease := c.tenantLease(client, 3600)
	left := func() int64 {
		reply, err := client.TimeToLive(c.context(), lease)
		require.NoError(t, err)
		return reply.TTL
	}
	require.Eventually(t, func() bool { return left() <= 3590 }, soon, 100*time.Millisecond)
	members[0].signal(syscall.SIGTERM)
	<-members[0].exited
	require.Less(t, left(), int64(3598))
}

// The old majority lives on, with nothing sealed but one mirror and the survivor.
func TestAMajorityWithASealedMirrorAnswersNoRead(t *testing.T) {
	slow.Test(t)
	for name, mirrored := range map[string]int{"the leader's": 0, "a follower's": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			k, members := c.newKeeper(), c.form(3)
			serve(time.Hour, members...)
			old, client := k.attach(members[mirrored]), members[0].client()
			c.put(client, "k", "old")
			k.recoverHot(members[2], old)
			c.put(members[2].client(), "k", "new")
			c.refuses(members[0].reads(members[0].dial(c.tenant), 1), members[1].reads(members[1].dial(c.tenant), 1))
		})
	}
}
