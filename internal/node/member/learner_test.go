package member

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/metadata"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// leadAlone is recoverHot that returns the new generation's origin.
func (k *keeping) leadAlone(p *process, old fleet.MirrorID) (fleet.Origin, fleet.MirrorID) {
	req, id := k.prepare(p, old, p.Identity.Generation()+1)
	require.NoError(k.c.t, errOf(p.carry(req)))
	p.await(aligned)
	serve(time.Hour, p)
	return req.Origin, id
}

// rejoin makes a running member a joiner of the source's generation, and gives it a lease.
func (p *process) rejoin(source *process, origin fleet.Origin) error {
	p.c.serial++
	g, to := source.Identity.Generation(), p.Identity
	to.Member = fleet.NewMemberID(g, p.c.serial)
	req := message.RewriteRequest{Kind: fleet.AsWarm, From: p.Identity.Member, To: to.In(g, source.Identity.LineageOf()), Origin: origin, Shared: origin.Log.Last.Index}
	if _, err := api.RejoinMember.Call(p.c.context(), p.c.agent, p.Address.Control, req); err != nil {
		return err
	}
	p.Identity = req.To
	p.grant(time.Hour)
	return nil
}

func TestAMemberThatRejoinsAnswersItsClientsAsALearner(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	k, source, second := c.newKeeper(), members[1], members[2]
	old, conn, ctx := k.attach(members[0]), second.dial(c.tenant), clientv3.WithRequireLeader(c.context())
	lease := c.tenantLease(second.client(), 60)
	watch, err := pb.NewWatchClient(conn).Watch(ctx)
	require.NoError(t, err)
	require.NoError(t, ask(watch, watchKey))
	calls := []func() error{
		func() error { return errOf(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: key})) },
		func() error { return errOf(pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: key})) },
		func() error {
			return errOf(v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("lock"), Lease: int64(lease)}))
		},
		func() error {
			alive, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
			if err != nil {
				return err
			}
			return ask(alive, &pb.LeaseKeepAliveRequest{ID: int64(lease)})
		},
		func() error {
			reply, err := webClient(c.tenant.Client(pki.Member)).Post(second.Address.ClientURL()+"/v3/kv/put", "", strings.NewReader(`{"key":"anNvbg=="}`))
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			if reply.StatusCode != http.StatusOK {
				return fmt.Errorf("the JSON call got %s", reply.Status)
			}
			return nil
		},
	}
	results := make(chan error, len(calls))
	begin := func() {
		for _, call := range calls {
			go func() { results <- call() }()
		}
	}
	answered := func(version int) {
		for range calls {
			require.NoError(t, <-results)
		}
		event, err := watch.Recv()
		require.NoError(t, err)
		require.EqualValues(t, version, event.Events[0].Kv.Version)
		require.EqualValues(t, second.Identity.Member, event.Header.MemberId)
	}

	members[0].kill()
	second.freeze(1)
	origin, _ := k.leadAlone(source, old)
	begin()
	require.NoError(t, second.rejoin(source, origin))
	source.change(fleet.AddLearner, second)
	answered(1)
	begin()
	answered(2)

	status, err := second.client().Status(ctx, second.Address.ClientURL())
	require.NoError(t, err)
	require.True(t, status.IsLearner)
	require.EqualValues(t, second.Identity.Member, status.Header.MemberId)
	eventually(t, func() error {
		list, err := second.client().MemberList(ctx)
		if err == nil && list.Members[1].Name != string(second.Identity.Volume) {
			err = fmt.Errorf("the members are %v", list.Members)
		}
		return err
	})
}

func TestASourceKeepsItsClientsUntilItsGenerationOpens(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	k, source := c.newKeeper(), members[1]
	req, _ := k.prepare(source, k.attach(members[0]), 2)
	require.NoError(t, errOf(source.carry(req)))
	ctx, heard := context.WithCancel(c.context())
	var said api.Readiness
	_ = api.FollowNews(ctx, rpc.NewClient(c.issue(pki.Platform, "gateway"), pki.Member), source.Address.Control, api.ReadyRequest{Cluster: "shop"}, func(news api.News) {
		said = news.Readiness
		heard()
	}) // it ends with the context
	require.Equal(t, api.IsFrozen, said)
}

func TestALoginOutlivesARejoin(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	k, source, second, ctx := c.newKeeper(), members[1], members[2], c.context()
	old, client := k.attach(members[0]), second.client()
	require.NoError(t, errOf(client.UserAdd(ctx, "root", "secret")))
	require.NoError(t, errOf(client.UserGrantRole(ctx, "root", "root")))
	require.NoError(t, errOf(client.AuthEnable(ctx)))
	before, err := client.Authenticate(ctx, "root", "secret")
	require.NoError(t, err)

	members[0].kill()
	second.freeze(1)
	origin, _ := k.leadAlone(source, old)
	require.NoError(t, second.rejoin(source, origin))
	source.change(fleet.AddLearner, second)
	after, err := client.Authenticate(ctx, "root", "secret")
	require.NoError(t, err)
	for _, token := range []string{before.Token, after.Token} {
		require.NoError(t, errOf(client.Put(metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token), "k", "v")))
	}
	require.ErrorIs(t, errOf(client.Put(ctx, "k", "v")), rpctypes.ErrUserEmpty)
}

func TestAStalledMajorityRejoinsInItsOwnProcesses(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	k, stop := c.newKeeper(), c.load(members...)
	old := k.attach(members[0])
	// The second source is one that has rejoined, and the first then rejoins itself.
	for _, turn := range [][3]int{{2, 0, 1}, {0, 2, 1}} {
		source, stalled := members[turn[0]], []*process{members[turn[1]], members[turn[2]]}
		source.progresses(50)
		for _, p := range stalled {
			p.signal(syscall.SIGSTOP)
		}
		var origin fleet.Origin
		origin, old = k.leadAlone(source, old)
		for _, p := range stalled {
			p.signal(syscall.SIGCONT)
		}
		for _, p := range stalled {
			source.progresses(100) // while it calls on members that have left its generation
			require.NoError(t, p.rejoin(source, origin))
			source.join(p)
		}
	}
	keys := stop()
	for _, p := range members {
		p.holds(keys)
		p.kill()
		disk, err := etcddir.Read(p.dataDir())
		require.NoError(t, err)
		require.Equal(t, p.Identity.Member, disk.Member)
		serve(time.Hour, p.run())
		p.holds(keys)
	}
}

func TestAMemberRejoinsNoOtherHistory(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	k, source, p := c.newKeeper(), members[1], members[2]
	origin, _ := k.leadAlone(source, k.attach(members[0]))

	short := origin
	short.Log = origin.Log.Through(p.freeze(1).Commit.Index - 1)
	require.Equal(t, fleet.Diverged, fleet.ReasonOf(p.rejoin(source, short)))
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(p.rejoin(c.place(2), origin)), "a rewritten source has another etcd cluster")
	p.freeze(2)
	require.Equal(t, fleet.Sealed, fleet.ReasonOf(p.rejoin(source, origin)))
	require.True(t, p.state().Frozen)
}
