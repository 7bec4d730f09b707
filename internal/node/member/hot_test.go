package member

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/keptlog"
	"requorum/internal/node/livegate"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/tally"
	"requorum/internal/wire/api"
)

func TestASurvivorBecomesTheNextGenerationWithEveryWrite(t *testing.T) {
	slow.Test(t)
	// The first member leads. The mirrored one is always lost.
	for name, c := range map[string]struct {
		mirrored, survivor int
		lags, othersLive   bool
	}{
		"it follows":                  {mirrored: 0, survivor: 2},
		"it leads":                    {mirrored: 1, survivor: 0},
		"it lags":                     {mirrored: 1, survivor: 2, lags: true},
		"the majority goes on":        {mirrored: 0, survivor: 2, othersLive: true},
		"it leads, and the rest live": {mirrored: 1, survivor: 0, othersLive: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, members := whole(t)
			k, survivor := cluster.newKeeper(), members[c.survivor]
			old, stop := k.attach(members[c.mirrored]), cluster.load(members...)
			survivor.progresses(50)
			if c.lags {
				survivor.kill()
				members[0].progresses(200)
			}
			for _, p := range members {
				if p != survivor && !c.othersLive {
					p.kill()
				}
			}
			if c.lags {
				survivor.run()
			}
			k.recoverHot(survivor, old)
			survivor.progresses(50)
			joiner := survivor.join(survivor.joiner().run())
			serve(time.Hour, joiner)
			joiner.progresses(20)
			keys := stop()
			survivor.holds(keys)
			joiner.holds(keys)

			survivor.kill()
			serve(time.Hour, survivor.run())
			survivor.holds(keys)
			for _, p := range members {
				if p != survivor && c.othersLive {
					p.refusesAll()
				}
			}
		})
	}
}

func TestASurvivorsClientsNoticeOnlyADelay(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	k, survivor := c.newKeeper(), members[2]
	old, conn, ctx := k.attach(members[0]), survivor.dial(c.tenant), clientv3.WithRequireLeader(c.context())
	lease := c.tenantLease(survivor.client(), 2)
	c.put(survivor.client(), "held", "v", clientv3.WithLease(lease))
	watch, err := pb.NewWatchClient(conn).Watch(ctx)
	require.NoError(t, err)
	require.NoError(t, ask(watch, watchKey))
	alive, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
	require.NoError(t, err)
	renew := func() error { return ask(alive, &pb.LeaseKeepAliveRequest{ID: int64(lease)}) }
	require.NoError(t, renew())

	members[0].signal(syscall.SIGSTOP)
	members[1].signal(syscall.SIGSTOP)
	results, kv := make(chan error, 4), pb.NewKVClient(conn)
	// The first write goes to the leader that is gone.
	go func() { results <- errOf(kv.Put(ctx, &pb.PutRequest{Key: key})) }()
	go func() { results <- errOf(kv.Range(ctx, &pb.RangeRequest{Key: key})) }()
	go func() { results <- renew() }()
	survivor.await(func(s message.MemberState) bool { return s.Alarm && s.Leader == 0 })
	go func() { results <- errOf(kv.Put(ctx, &pb.PutRequest{Key: []byte("later")})) }()
	k.recoverHot(survivor, old)
	for range cap(results) {
		require.NoError(t, <-results)
	}
	require.Equal(t, "v", c.get(survivor.client(), "held"))
	event, err := watch.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 1, event.Events[0].Kv.Version)
	require.False(t, survivor.state().Alarm)
}

func TestACarriedMemberAnswersNobodyUntilItsGenerationOpens(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	k, p := c.newKeeper(), members[2]
	old, before := k.attach(members[0]), p.Identity
	req, _ := k.prepare(p, old, 2)
	require.True(t, p.state().Frozen)
	for range 2 {
		s, err := p.carry(req)
		require.NoError(t, err)
		require.True(t, s.Proved && !s.Frozen && !s.Leased && s.Leader == p.Identity.Member, "%+v", s)
	}
	late := api.Lease{Identity: before, Until: api.Now().Add(time.Hour), Duration: time.Hour}
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(errOf(api.PushLease.Call(c.context(), c.agent, p.Address.Control, late))))
	require.Error(t, errOf(api.Freeze.Call(c.context(), c.agent, p.Address.Control, api.FreezeRequest{Identity: before, Through: 1})))
	p.refusesAll()
	p.kill()
	p.run().refusesAll() // the mark on its volume is the old generation's, so its own challenge gives no lease
	serve(time.Hour, p)
	c.put(p.client(), "k", "v")
}

func TestAnOldMemberGetsNoLeaseFromOneThatWasCarried(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	k, p := c.newKeeper(), members[2]
	before := peering.RefOf(members[0].Identity, p.Identity.Member)
	k.recoverHot(p, k.attach(members[0]))
	peers := p.peerClient()
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(errOf(challenge.Call(c.context(), peers, p.Address.Peer, before))))
	require.NoError(t, errOf(challenge.Call(c.context(), peers, p.Address.Peer, peering.RefOf(p.Identity, p.Identity.Member))))
}

// A leader counts itself when its save returns. If the freeze let the save go before it ended the term,
// the member would commit and apply an entry that its sealed mirror lacks.
func TestAFreezeLetsGoOfAHeldSaveWithoutCommittingIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	k, p := c.newKeeper(), c.form(1)[0]
	serve(time.Hour, p)
	old := k.attach(p)
	revision := fleet.Revision(c.put(p.client(), "k", "v"))
	wake := k.hang()
	result := make(chan error, 1)
	go func() { result <- errOf(pb.NewKVClient(p.dial(c.tenant)).Put(c.context(), &pb.PutRequest{Key: key})) }()
	p.await(func(s message.MemberState) bool { return s.Mirrors[0].Stalls })
	kept, disk := k.read(old, true), p.freeze(1)
	require.Greater(t, disk.Log.Last.Index, kept.Log.Last.Index)
	require.LessOrEqual(t, disk.Commit.Index, kept.Log.Last.Index)
	require.LessOrEqual(t, p.state().Floor.Commit.Index, kept.Log.Last.Index)
	require.Equal(t, revision, p.state().Revision)
	onDisk, err := etcddir.Read(p.dataDir())
	require.NoError(t, err)
	require.Equal(t, onDisk.Log.Last, disk.Log.Last)
	require.Empty(t, result)

	// The write is part of the freshest log, so it is kept, and not proposed a second time.
	wake()
	k.recoverHot(p, old)
	require.NoError(t, <-result)
	require.EqualValues(t, revision+2, c.put(p.client(), "k", "w"))
}

func TestASourceOfAnAbandonedGenerationIsCarriedAgain(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	k, p := c.newKeeper(), members[2]
	old, stop := k.attach(members[0]), c.load(members...)
	p.progresses(20)
	req, second := k.prepare(p, old, 2)
	require.NoError(t, errOf(p.carry(req)))
	p.await(aligned)
	third, _ := k.prepare(p, second, 3)
	require.Equal(t, fleet.Sealed, fleet.ReasonOf(errOf(p.carry(req))), "a late order for an abandoned generation")
	require.True(t, p.state().Frozen)
	require.NoError(t, errOf(p.carry(third)))
	p.await(aligned)
	serve(time.Hour, p)
	p.progresses(20)
	p.holds(stop())
}

func TestALearnerCanBeTheSource(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	k, voter, learner := c.newKeeper(), c.form(1)[0], c.create(fleet.AsEmpty).run()
	serve(time.Hour, voter)
	old := k.attach(voter)
	voter.change(fleet.AddLearner, learner)
	stop := c.load(voter)
	learner.progresses(20)
	voter.kill()
	k.recoverHot(learner, old)
	learner.holds(stop())
}

func TestATailOverwritesWhatADeposedLeaderNeverCommitted(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	k, deposed, rest := c.newKeeper(), members[0], members[1:]
	old, kv := k.attach(rest[0]), pb.NewKVClient(deposed.dial(c.tenant))
	require.NoError(t, errOf(kv.Put(c.context(), &pb.PutRequest{Key: key})))
	for _, p := range rest {
		p.kill()
	}
	brief, cancel := context.WithTimeout(c.context(), 300*time.Millisecond)
	defer cancel()
	require.Error(t, errOf(kv.Put(brief, &pb.PutRequest{Key: []byte("stale")})))
	deposed.freeze(1)
	serve(time.Hour, rest[0].run(), rest[1].run())
	stop := c.load(rest...)
	rest[0].progresses(20)
	k.recoverHot(deposed, old)
	deposed.holds(stop())
	require.Empty(t, c.get(deposed.client(), "stale"))
}

func TestAMemberWaitsForItsMirrorUntilItIsReleased(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	k, members := c.newKeeper(), c.form(2)
	serve(time.Hour, members...)
	p := members[1]
	id := k.attach(p)
	k.hang()
	brief, cancel := context.WithTimeout(c.context(), 2*time.Second)
	defer cancel()
	require.Error(t, errOf(members[0].client().Put(brief, "k", "v")))
	require.False(t, members[0].state().Alarm, "a member that answers is no lost majority")

	p.kill()
	p.start().await(func(s message.MemberState) bool { return len(s.Mirrors) == 1 && s.Mirrors[0].Stalls })
	time.Sleep(time.Second)
	require.False(t, p.await(func(message.MemberState) bool { return true }).Booted, "it takes no part until the mirror is aligned")
	p.tell(fleet.MirrorNotes{Released: []fleet.MirrorID{id}})
	p.tell(fleet.MirrorNotes{Waits: []fleet.MirrorLink{{ID: id, Keeper: "k", Address: k.address}}})
	require.Empty(t, p.state().Mirrors)
	c.put(members[0].client(), "k", "v")
}

func TestALoneVoterThatCantBeToppedUpDoesNotStart(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	k, p := c.newKeeper(), c.form(1)[0]
	id := k.attach(p)
	p.kill()
	require.NoError(t, os.CopyFS(p.Volume+".old", os.DirFS(p.Volume)))
	serve(time.Hour, p.run())
	c.put(p.client(), "k", "v")
	p.kill()
	kept := k.read(id, false)
	k.unreadable.Store(true)
	p.Volume += ".old"
	require.False(t, p.start().await(func(s message.MemberState) bool { return len(s.Mirrors) == 1 && s.Mirrors[0].Ahead }).Booted)
	require.Equal(t, kept.Log, k.read(id, false).Log)
}

func TestAVoterThatCantBeToppedUpStartsOnlyOnceItsMirrorIsReleased(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	k, members := c.newKeeper(), c.form(3)
	p := members[1]
	id := k.attach(p)
	p.kill()
	require.NoError(t, os.CopyFS(p.Volume+".old", os.DirFS(p.Volume)))
	serve(time.Hour, p.run())
	c.put(p.client(), "k", "v")
	p.await(func(s message.MemberState) bool { return s.Floor.Revision > 1 })
	for _, other := range members {
		other.kill()
	}
	kept := k.read(id, false)
	k.unreadable.Store(true)
	p.Volume += ".old"
	require.False(t, p.start().await(func(s message.MemberState) bool { return len(s.Mirrors) == 1 && s.Mirrors[0].Ahead }).Booted)
	require.Equal(t, kept.Log, k.read(id, false).Log)
	p.tell(fleet.MirrorNotes{Released: []fleet.MirrorID{id}})
	p.await(hasBooted)
}

func TestAStartThatWaitsForAKeeperSaysWhetherItsLogHasTheAlarm(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	k, members := c.newKeeper(), c.form(3)
	p := members[1]
	k.attach(p)
	restart := func() message.MemberState {
		p.kill()
		wake := k.hang()
		waiting := p.start().await(func(s message.MemberState) bool { return len(s.Mirrors) == 1 && s.Mirrors[0].Stalls })
		wake()
		p.await(func(s message.MemberState) bool { return s.Leader != 0 })
		return waiting
	}
	require.Zero(t, restart().ShutBy)
	require.Eventually(t, func() bool {
		return errOf(api.RaiseAlarm.Call(c.context(), c.operator, p.Address.Control, p.Identity)) == nil
	}, time.Minute, 10*time.Millisecond)
	p.await(func(s message.MemberState) bool { return s.Corrupt && s.Floor.Commit.Index >= s.Applied })
	require.NotZero(t, restart().ShutBy)
}

// dropEntries restarts a member so that it has in memory none of the entries that it has now. A boot keeps none
// from before the last mark in the log.
func (p *process) dropEntries() {
	client := p.client()
	eventually(p.c.t, func() error {
		p.c.put(client, "big", strings.Repeat("v", 1<<20))
		if marks, _ := filepath.Glob(filepath.Join(p.dataDir(), "member/snap/*.snap")); len(marks) == 0 {
			return errors.New("etcd has marked no snapshot")
		}
		return nil
	})
	p.c.put(client, "big", "v")
	p.kill()
	serve(time.Hour, p.run())
}

func TestAWriteThatASnapshotMayHoldIsNotProposedAgain(t *testing.T) {
	t.Parallel()
	port := new(raftPort)
	leadAlone(port, swallower{})
	write := context.WithValue(t.Context(), livegate.TenantWrite{}, true)
	require.NoError(t, port.Propose(write, []byte("before")))
	dir := t.TempDir()
	c := newCluster(t)
	source := c.form(1)[0]
	source.kill()
	require.NoError(t, os.CopyFS(dir, os.DirFS(source.dataDir())))
	require.NoError(t, os.Rename(filepath.Join(dir, "member/snap/db"), filepath.Join(dir, "member/snap/0000000000000009.snap.db")))
	log := &mirroredLog{Storage: swallower{}, memory: memoryLog{keptlog.New(raft.NewMemoryStorage(), dir, 0)}, dataDir: dir, port: port, leads: func() bool { return false }, tally: new(tally.Counter)}
	require.NoError(t, log.SaveSnap(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(9))}}))
	require.NoError(t, port.Propose(write, []byte("after")))

	port.freeze(1)
	var lost []string
	require.True(t, port.thaw(2))
	next := fleet.Generation(2).FirstTerm() + 1
	for _, write := range port.takeLost(gate.Terms{Applied: next, Current: next}, true) {
		lost = append(lost, string(write.data))
	}
	require.Equal(t, []string{"after"}, lost)
}

// swallower takes proposals and snapshots, and does nothing with them.
type swallower struct {
	raft.Node
	storage.Storage
}

func (swallower) Step(context.Context, *raftpb.Message) error { return nil }
func (swallower) SaveSnap(*raftpb.Snapshot) error             { return nil }

func TestAMirrorFollowsASnapshot(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	k, leader, joiner := c.newKeeper(), c.form(1)[0], c.create(fleet.AsEmpty).run()
	serve(time.Hour, leader)
	gone := c.create(fleet.AsEmpty)
	leader.change(fleet.AddLearner, gone)
	leader.change(fleet.Remove, gone)
	leader.dropEntries()
	id := k.attach(joiner)
	serve(time.Hour, leader.join(joiner))
	stop := c.load(leader)
	joiner.progresses(20)
	stop()
	kept, own := k.read(id, true), joiner.freeze(1)
	require.Positive(t, kept.Log.Base.Index, "an empty learner needs a snapshot")
	require.True(t, own.Log.Has(kept.Log.Last))
	require.Equal(t, []fleet.MemberID{gone.Identity.Member}, kept.Removed)
	require.Equal(t, own.Membership, evidence.Memberships(kept, kept.Log.Last.Index)[0])
}

func TestOnlyALostMajorityRaisesTheAlarm(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	members := c.form(5)
	serve(time.Hour, members...)
	members[0].signal(syscall.SIGSTOP)
	members[1].signal(syscall.SIGSTOP)
	c.put(members[4].client(), "k", "v")
	for _, p := range members[2:] {
		p.await(func(s message.MemberState) bool { return !s.Alarm })
	}
	members[2].signal(syscall.SIGSTOP)
	for _, p := range members[3:] {
		p.await(func(s message.MemberState) bool { return s.Alarm })
	}
	members[0].signal(syscall.SIGCONT)
	for _, p := range members[3:] {
		p.await(func(s message.MemberState) bool { return !s.Alarm && s.Leader != 0 })
	}
}
