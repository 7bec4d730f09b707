package member

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

type calls map[string]func(context.Context) error

func errOf[T any](_ T, err error) error { return err }

func firstOf[T any](s grpc.ServerStreamingClient[T], err error) error {
	if err != nil {
		return err
	}
	return errOf(s.Recv())
}

func ask[Req, Reply any](s grpc.BidiStreamingClient[Req, Reply], req *Req) error {
	_ = s.Send(req) // Recv says why it failed
	return errOf(s.Recv())
}

var (
	key      = []byte("k")
	watchKey = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}}
)

// reads are the calls that stock etcd answers with no commit.
func (p *process) reads(conn *grpc.ClientConn, lease int64) calls {
	kv, leases, maintenance := pb.NewKVClient(conn), pb.NewLeaseClient(conn), pb.NewMaintenanceClient(conn)
	stale := &pb.RangeRequest{Key: key, Serializable: true}
	return calls{
		"range":        func(ctx context.Context) error { return errOf(kv.Range(ctx, &pb.RangeRequest{Key: key})) },
		"serializable": func(ctx context.Context) error { return errOf(kv.Range(ctx, stale)) },
		"range stream": func(ctx context.Context) error { return firstOf(kv.RangeStream(ctx, stale)) },
		"read txn": func(ctx context.Context) error {
			return errOf(kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: stale}}}}))
		},
		"compare txn": func(ctx context.Context) error {
			return errOf(kv.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{{Key: key}}}))
		},
		"watch": func(ctx context.Context) error {
			s, err := pb.NewWatchClient(conn).Watch(ctx)
			if err != nil {
				return err
			}
			return ask(s, watchKey)
		},
		"keep alive": func(ctx context.Context) error {
			s, err := leases.LeaseKeepAlive(ctx)
			if err != nil {
				return err
			}
			return ask(s, &pb.LeaseKeepAliveRequest{ID: lease})
		},
		"time to live": func(ctx context.Context) error {
			return errOf(leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: lease}))
		},
		"leases": func(ctx context.Context) error { return errOf(leases.LeaseLeases(ctx, &pb.LeaseLeasesRequest{})) },
		"members": func(ctx context.Context) error {
			return errOf(pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{}))
		},
		"snapshot": func(ctx context.Context) error { return firstOf(maintenance.Snapshot(ctx, &pb.SnapshotRequest{})) },
		"hash":     func(ctx context.Context) error { return errOf(maintenance.HashKV(ctx, &pb.HashKVRequest{})) },
		"json": func(context.Context) error {
			return p.web(http.MethodPost, "/v3/kv/range", `{"key":"aw==","serializable":true}`)
		},
		"health":  func(context.Context) error { return p.web(http.MethodGet, "/health?serializable=true", "") },
		"metrics": func(context.Context) error { return p.web(http.MethodGet, "/metrics", "") },
	}
}

func (p *process) writes(conn *grpc.ClientConn, lease int64) calls {
	kv, put := pb.NewKVClient(conn), &pb.PutRequest{Key: []byte("other")}
	return calls{
		"put": func(ctx context.Context) error { return errOf(kv.Put(ctx, put)) },
		"delete": func(ctx context.Context) error {
			return errOf(kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: put.Key}))
		},
		"txn": func(ctx context.Context) error {
			return errOf(kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}))
		},
		"grant": func(ctx context.Context) error {
			return errOf(pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600}))
		},
		"lock": func(ctx context.Context) error {
			return errOf(v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("lock"), Lease: lease}))
		},
		"campaign": func(ctx context.Context) error {
			return errOf(v3electionpb.NewElectionClient(conn).Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("chief"), Lease: lease}))
		},
		"json": func(context.Context) error { return p.web(http.MethodPost, "/v3/kv/put", `{"key":"b3RoZXI="}`) },
	}
}

// web makes a tenant's HTTP request. Any failure but the server's own refusal counts as Unavailable.
func (p *process) web(method, path, body string) error {
	request, err := http.NewRequest(method, p.Address.ClientURL()+path, strings.NewReader(body))
	require.NoError(p.c.t, err)
	reply, err := webClient(p.c.tenant.Client(pki.Member)).Do(request)
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	switch reply.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusServiceUnavailable:
		return status.Error(codes.Unavailable, string(text))
	}
	return fmt.Errorf("%s: %s", reply.Status, text)
}

func (c *cluster) each(check func(name string, err error), sets ...calls) {
	var all sync.WaitGroup
	for _, set := range sets {
		for name, call := range set {
			all.Go(func() { check(name, call(c.context())) })
		}
	}
	all.Wait()
}

func (c *cluster) answers(sets ...calls) {
	c.each(func(name string, err error) { assert.NoError(c.t, err, name) }, sets...)
}

func (c *cluster) refuses(sets ...calls) {
	c.each(func(name string, err error) {
		assert.Equal(c.t, codes.Unavailable, status.Code(err), "%s: %v", name, err)
	}, sets...)
}

func (c *cluster) tenantLease(client *clientv3.Client, seconds int64) clientv3.LeaseID {
	lease, err := client.Grant(c.context(), seconds)
	require.NoError(c.t, err)
	return lease.ID
}

func (p *process) status() *pb.StatusResponse {
	s, err := pb.NewMaintenanceClient(p.dial(p.c.tenant)).Status(p.c.context(), &pb.StatusRequest{})
	require.NoError(p.c.t, err)
	require.EqualValues(p.c.t, p.Identity.Member, s.Header.MemberId)
	return s
}

func (p *process) backup() error {
	stream, err := api.SnapshotMember.Open(p.c.context(), p.c.agent, p.Address.Control, p.Identity)
	if err != nil {
		return err
	}
	defer stream.Close()
	return errOf(io.Copy(io.Discard, stream))
}

func TestOnlyALeasedVoterAnswers(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	voters, joiner := c.form(2), c.create(fleet.AsEmpty).run()
	conn := voters[1].dial(c.tenant)
	c.refuses(voters[1].reads(conn, 1), voters[1].writes(conn, 1))
	require.False(t, voters[1].ready(0))
	require.Equal(t, fleet.Busy, fleet.ReasonOf(voters[1].backup()))
	require.False(t, voters[1].status().IsLearner)

	serve(time.Hour, voters...)
	lease := int64(c.tenantLease(voters[0].client(), 600))
	c.answers(voters[1].reads(conn, lease), voters[1].writes(conn, lease))

	joiner.grant(time.Hour)
	require.True(t, joiner.status().IsLearner)
	voters[0].change(fleet.AddLearner, joiner)
	joiner.await(func(s message.MemberState) bool { return len(s.Membership) == 3 })
	conn = joiner.dial(c.tenant)
	c.refuses(joiner.reads(conn, lease), joiner.writes(conn, lease))
	voters[0].change(fleet.Promote, joiner)
	require.True(t, joiner.ready(soon))
	c.answers(joiner.reads(conn, lease), joiner.writes(conn, lease))
}

func TestAMemberWithoutQuorumAnswersOnlyStatus(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	p := members[0]
	conn, lease := p.dial(c.tenant), int64(c.tenantLease(p.client(), 600))
	watch, err := pb.NewWatchClient(conn).Watch(c.context())
	require.NoError(t, err)
	require.NoError(t, ask(watch, watchKey))
	members[1].kill()
	members[2].kill()
	c.refuses(p.reads(conn, lease), p.writes(conn, lease))
	require.Equal(t, codes.Unavailable, status.Code(errOf(watch.Recv())), "a silent watch ends too")
	require.Zero(t, p.status().Leader)
	err = errOf(pb.NewKVClient(conn).Range(clientv3.WithRequireLeader(c.context()), &pb.RangeRequest{Key: key}))
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)

	p.kill()
	require.Zero(t, p.run().status().Leader, "even after a boot with no quorum")
}

// A majority whose volumes were taken away still exchanges heartbeats, so stock etcd would answer its reads for as long as nobody
// writes. Its first write ends it, and would hide a wrong answer to any other call. So each kind has a majority of its own.
func TestADetachedMajorityRefusesEachKindOfCall(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	kinds := func(p *process, conn *grpc.ClientConn, lease int64) calls {
		all := p.reads(conn, lease)
		for name, write := range p.writes(conn, lease) {
			all["write: "+name] = write
		}
		return all
	}
	names := slices.Sorted(maps.Keys(kinds(nil, nil, 0)))
	names = append(names, "open watch", "open keep alive")
	// The last two voters are detached, or else one's mirror is sealed, and the first leads.
	shapes := []struct {
		name          string
		voters, asked int
		mirrored      bool
	}{
		{"leader of a whole cluster", 2, 0, false},
		{"follower of a whole cluster", 2, 1, false},
		{"leader that keeps its volume", 3, 0, false},
		{"one disk and one mirror", 3, 0, true},
	}
	for i, name := range slices.Repeat(names, len(shapes)) {
		shape := shapes[i/len(names)]
		if shape.voters > 2 && strings.HasPrefix(name, "write") {
			continue // those shapes differ only for a poll
		}
		t.Run(shape.name+": "+name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			members := c.form(shape.voters)
			serve(time.Hour, members...)
			p := members[shape.asked]
			detached, seal := members[shape.voters-2:], func() {}
			if shape.mirrored {
				k := c.newKeeper()
				mirror := k.attach(detached[0])
				detached, seal = detached[1:], func() { k.read(mirror, true) }
			}
			conn, lease := p.dial(c.tenant), int64(c.tenantLease(p.client(), 600))
			call := kinds(p, conn, lease)[name]
			switch name {
			case "open watch":
				watch, err := pb.NewWatchClient(conn).Watch(c.context())
				require.NoError(t, err)
				require.NoError(t, ask(watch, watchKey))
				progress := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
				call = func(context.Context) error { return ask(watch, progress) }
			case "open keep alive":
				alive, err := pb.NewLeaseClient(conn).LeaseKeepAlive(c.context())
				require.NoError(t, err)
				call = func(context.Context) error { return ask(alive, &pb.LeaseKeepAliveRequest{ID: lease}) }
				require.NoError(t, call(c.context()))
			}
			p.awaitPolls()
			// With nothing left to write, they have no reason of their own to notice the cut.
			revision := c.put(p.client(), "unwatched", "v")
			for _, p := range members {
				p.await(func(s message.MemberState) bool { return s.Floor.Revision >= fleet.Revision(revision) })
			}
			time.Sleep(BatchInterval + time.Second)
			seal()
			for _, p := range detached {
				require.NoError(t, unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
			}
			c.refuses(calls{name: call})
		})
	}
}

// stoppedWithATail returns a cluster whose followers are dead, and whose leader is stopped with that many puts in its log.
// A leader gives up a second after it lost its followers, and on a starved host the puts may not have reached it by then.
// Such a cluster is of no use, so another is made.
func stoppedWithATail(t *testing.T, tail int) (*cluster, []*process, <-chan error) {
	for range 20 {
		c, members := whole(t)
		leader := members[0]
		kv := pb.NewKVClient(leader.dial(c.tenant))
		require.NoError(t, errOf(kv.Put(c.context(), &pb.PutRequest{Key: key})))
		committed := leader.state().Commit
		for _, p := range members[1:] {
			p.kill()
		}
		results := make(chan error, tail)
		for range tail {
			go func() { results <- errOf(kv.Put(c.context(), &pb.PutRequest{Key: []byte("tail")})) }()
		}
		if pace.Poll(c.contextFor(time.Second), func() (bool, error) {
			logged := 0
			return leader.loggedAt(committed, func(r *pb.InternalRaftRequest) bool {
				if string(r.GetPut().GetKey()) == "tail" {
					logged++
				}
				return logged == tail
			}) != 0, nil
		}) == nil {
			leader.signal(syscall.SIGSTOP)
			return c, members, results
		}
		leader.kill()
	}
	t.Fatal("no leader logged the puts before it gave up")
	return nil, nil, nil
}

// The new leader's heartbeat tells the old process to commit as far as its successor has got, and
// Raft believes it without comparing logs. The old process keeps its disk here, so that it lives to answer.
func TestAMovedLeadersOldProcessAcknowledgesNoneOfItsTail(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const tail = 100
	c, members, results := stoppedWithATail(t, tail)
	old, rest := members[0], members[1:]

	successor := &process{c: c, Config: old.Config}
	successor.Volume, successor.Address = old.Volume+".moved", newAddress()
	require.NoError(t, os.CopyFS(successor.Volume, os.DirFS(old.Volume)))
	restart := func() *process {
		for _, p := range rest {
			p.kill()
		}
		for _, p := range rest {
			p.start()
		}
		if rest[0].await(func(s message.MemberState) bool { return s.Leader != 0 }).Leader == rest[0].Identity.Member {
			return rest[0]
		}
		return rest[1]
	}
	restart().change(fleet.UpdateURL, successor)
	// The entries on their way to the old address would overwrite the tail. They are lost with their sender.
	leader := restart()
	require.NoError(t, errOf(leader.look(soon)))
	commit := leader.state().Commit
	successor.run().await(func(s message.MemberState) bool { return s.Floor.Commit.Index >= commit })
	successor.kill()

	old.signal(syscall.SIGCONT)
	for range tail {
		require.Error(t, <-results)
	}
}

func TestEveryReadSeesTheLastWrite(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	writer, kv := members[0].client(), pb.NewKVClient(members[2].dial(c.tenant))
	stale := &pb.RangeRequest{Key: key, Serializable: true}
	reads := []func(want string) bool{
		func(want string) bool {
			reply, err := kv.Range(c.context(), stale)
			require.NoError(t, err)
			return string(reply.Kvs[0].Value) == want
		},
		func(want string) bool {
			stream, err := kv.RangeStream(c.context(), stale)
			require.NoError(t, err)
			reply, err := stream.Recv()
			require.NoError(t, err)
			return string(reply.RangeResponse.Kvs[0].Value) == want
		},
		func(want string) bool {
			same := &pb.Compare{Key: key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(want)}}
			reply, err := kv.Txn(c.context(), &pb.TxnRequest{Compare: []*pb.Compare{same}})
			require.NoError(t, err)
			return reply.Succeeded
		},
	}
	for i := range 150 {
		// The reader is paused during the write, so it is behind when the read reaches it.
		members[2].signal(syscall.SIGSTOP)
		c.put(writer, "k", fmt.Sprint(i))
		members[2].signal(syscall.SIGCONT)
		require.True(t, reads[i%len(reads)](fmt.Sprint(i)), "read %d", i)
	}
}

func TestClientsCannotManageTheCluster(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	client, other, ctx := members[0].client(), uint64(members[1].Identity.Member), c.context()
	before := members[0].state().Membership
	for _, err := range []error{
		errOf(client.MemberAdd(ctx, []string{newAddress().PeerURL()})), errOf(client.MemberRemove(ctx, other)),
		errOf(client.MemberUpdate(ctx, other, []string{newAddress().PeerURL()})), errOf(client.MemberPromote(ctx, other)),
		errOf(client.MoveLeader(ctx, other)), errOf(client.Downgrade(ctx, clientv3.DowngradeEnable, "3.6")),
	} {
		require.Equal(t, codes.PermissionDenied, status.Code(err), err)
	}
	require.ErrorContains(t, members[0].web(http.MethodPost, "/v3/cluster/member/remove", fmt.Sprintf(`{"ID":"%d"}`, other)), "403")
	require.Equal(t, before, members[0].state().Membership)
}

func TestEachPortAdmitsOnlyItsOwn(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	get := func(creds *pki.Credentials, url string) error {
		reply, err := webClient(creds.Client(pki.Member)).Get(url)
		if err == nil && reply.Body.Close() == nil && reply.StatusCode != http.StatusOK {
			err = errors.New(reply.Status)
		}
		return err
	}
	peer, err := pki.Load(p.Credentials)
	require.NoError(t, err)
	operator, strangers := c.issue(pki.Operator, "op1"), []*pki.Credentials{c.issue(pki.Tenant, "bank"), c.issue(pki.Tenant, pki.TenantOf("shop", "deleted").Name), c.issue(pki.Member, "bank"),
		c.issue(pki.Member, "shop"), c.issue(pki.Member, pki.MemberOf("shop", "deleted").Name), c.issue(pki.Agent, "m1")}
	require.NoError(t, get(peer, p.Address.PeerURL()+"/members"))
	for _, creds := range append(strangers, c.tenant, operator) {
		require.Error(t, get(creds, p.Address.PeerURL()+"/members"), creds.Identity)
		// In TLS 1.3 the refusal follows the handshake, and a client that writes may see only a reset.
		conn, err := tls.Dial("tcp", p.Address.Peer, creds.Client(pki.Member))
		require.NoError(t, err)
		require.ErrorContains(t, errOf(conn.Read(make([]byte, 1))), "bad certificate", creds.Identity)
		_ = conn.Close()
	}
	require.NoError(t, get(c.tenant, p.Address.ClientURL()+"/version"))
	for _, creds := range append(strangers, peer, operator) {
		require.Error(t, get(creds, p.Address.ClientURL()+"/version"), creds.Identity)
		require.Error(t, p.reads(p.dial(creds), 0)["range"](c.context()), creds.Identity)
		require.Error(t, p.reads(p.dial(creds), 0)["watch"](c.context()), creds.Identity)
	}
}

func TestAuthAndAFullDatabaseStopNothingOfOurs(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.tuning.QuotaBytes = 1 << 20
	members := c.form(2)
	serve(time.Hour, members...)
	client, ctx := members[1].client(), c.context()
	c.put(client, "k", "v")
	require.NoError(t, errors.Join(errOf(client.UserAdd(ctx, "root", "secret")), errOf(client.UserGrantRole(ctx, "root", "root")), errOf(client.AuthEnable(ctx))))
	c.tenant = c.user("root")
	client = members[1].client()
	eventually(t, func() error {
		if err := errOf(client.Put(ctx, "big", strings.Repeat("x", 100<<10))); !errors.Is(err, rpctypes.ErrNoSpace) {
			return fmt.Errorf("no alarm yet: %w", err)
		}
		return nil
	})

	joiner := members[0].join(c.create(fleet.AsEmpty).run())
	serve(time.Hour, joiner)
	require.Equal(t, "v", c.get(joiner.client(), "k"))
	proved, err := joiner.look(soon)
	require.NoError(t, err)
	require.True(t, proved.Proved)
	require.NoError(t, joiner.backup())
	require.ErrorContains(t, joiner.web(http.MethodPost, "/v3/kv/range", `{"key":"aw=="}`), "user name is empty")
}

func TestALeaderNamesAVoterThatAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	members := c.form(3)
	require.NoError(t, members[2].cmd.Process.Signal(syscall.SIGSTOP))
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(members[:2], func(p *process) bool {
			s, err := api.LookMember.Call(t.Context(), c.operator, p.Address.Control, api.LookRequest{Identity: p.Identity, Prove: time.Second})
			return err == nil && s.Lagging && slices.Equal(s.Laggards, []fleet.MemberID{members[2].Identity.Member})
		})
	}, time.Minute, 100*time.Millisecond)
}
