package etcddir

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/walfile"
)

// appendTail adds uncommitted entries with etcd's own writer, as a leader that then died would.
func (n *node) appendTail(entries ...*raftpb.Entry) *fleet.Disk {
	n.t.Helper()
	last := n.read().Log.Last
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walfile.Locate(n.dir).WAL())
	require.NoError(n.t, err)
	at := snapshots[len(snapshots)-1]
	w, err := wal.Open(zap.NewNop(), walfile.Locate(n.dir).WAL(), &walpb.Snapshot{Index: at.Index, Term: at.Term})
	require.NoError(n.t, err)
	_, state, _, err := w.ReadAll()
	require.NoError(n.t, err)
	for i, e := range entries {
		e.Term, e.Index = state.Term, new(uint64(last.Index)+uint64(i)+1)
	}
	require.NoError(n.t, w.Save(state, entries))
	require.NoError(n.t, w.Close())
	awaitUnlocked(n.t, n.dir)
	return n.read()
}

func asEntry(r *pb.InternalRaftRequest) *raftpb.Entry {
	if r.Header == nil {
		r.Header = &pb.RequestHeader{ID: 1}
	}
	return &raftpb.Entry{Data: pbutil.MustMarshalMessage(r)}
}

func putEntry(key string) *raftpb.Entry {
	return asEntry(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte(key)}})
}

func changeEntry(kind raftpb.ConfChangeType, id fleet.MemberID, m *membership.Member) *raftpb.Entry {
	var l newLog
	l.change(kind, id, m)
	return l.appended[0]
}

func TestSourceKeepsItsTailAndOthersJoinWarmOrEmpty(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	a, b, c := firstGeneration(t, nil)
	a.put("k", 30, 4000)
	b.get("")
	b.stop()
	a.put("later", 20, 4000)
	c.get("")
	c.stop()
	a.stop()
	stale := b.appendTail(putEntry("never")) // stands for a deposed leader's, and is overwritten
	phantom, refused := fleet.NewMemberID(1, 8), fleet.NewMemberID(1, 9)
	source := a.appendTail(putEntry("tail0"),
		changeEntry(raftpb.ConfChangeAddNode, phantom, newMember(phantom, "", newURL())),
		changeEntry(raftpb.ConfChangeAddNode, refused, newMember(refused, "", a.peer)), putEntry("tail1"))
	require.Equal(t, source.Commit.Index+4, source.Log.Last.Index)
	require.Len(t, source.Changes, 2)
	require.Equal(t, fleet.Generation(1), source.Log.Last.Term.Generation())

	// The source keeps its old address, and b takes the one that c had.
	target := a.target(fleet.AsSource, 2, 4, source.Log)
	target.KeepFrom, b.peer = stale.Commit.Index, c.peer
	require.Equal(t, stale.Commit, a.become(target).read().Log.Base)
	b.forgetTail(stale)
	warm := b.become(b.target(fleet.AsWarm, 2, 5, source.Log)).read()
	d := newNode(t, "d")
	empty := d.become(d.target(fleet.AsEmpty, 2, 6, source.Log)).read()
	b.start()
	d.start()
	a.start().ready().admit(b)
	a.admit(d)
	requireSame(t, a, b, d)
	require.False(t, b.tookSnapshot(warm))
	require.True(t, d.tookSnapshot(empty))
	for prefix, count := range map[string]int{"k": 30, "later": 20, "tail": 2, "never": 0} {
		require.Len(t, b.get(prefix).Kvs, count, prefix)
	}
	require.Equal(t, fleet.Generation(2), b.read().Log.Last.Term.Generation())

	// A restart replays every old membership entry again.
	for _, n := range []*node{a, b, d} {
		n.stop()
		n.start()
	}
	a.ready().put("again", 1, 1)
	requireSame(t, a, b, d)
}

// forgetTail gives the entry after the commit another term than the source's, as two leaders would.
func (n *node) forgetTail(d *fleet.Disk) {
	l := newLog{Metadata: walfile.Metadata{IDs: walfile.IDs{Cluster: d.EtcdCluster, Member: d.Member}, Name: n.name}, members: d.Membership, term: d.Log.Last.Term + 1, commit: d.Commit.Index}
	l.kept = walfile.After(d.Log, d.Applied)
	l.kept.Last = d.Commit
	stale := putEntry("never")
	stale.Term, stale.Index = new(uint64(l.term)), new(uint64(d.Commit.Index+1))
	l.appended = []*raftpb.Entry{stale}
	from, m := walfile.Locate(clone(n.t, n.dir)), walfile.Locate(n.dir)
	require.NoError(n.t, os.RemoveAll(m.WAL()))
	require.NoError(n.t, os.Mkdir(m.WAL(), 0o700))
	l.from = walfile.Source{Dir: from}
	require.NoError(n.t, writeLog(m, l))
}

func TestAbandonedGenerationsAreRewrittenAgain(t *testing.T) {
	t.Parallel()
	a, b, c := firstGeneration(t, func(c *embed.Config) { c.SnapshotCount, c.SnapshotCatchUpEntries = 10, 5 })
	a.put("k", 40, 4000)
	for _, n := range []*node{b, c, a} {
		n.get("")
	}
	for _, n := range []*node{b, c, a} {
		n.stop()
	}
	first := a.appendTail(putEntry("tail")).Log
	a.become(a.target(fleet.AsSource, 2, 4, first))
	b.become(b.target(fleet.AsWarm, 2, 5, first))
	second := a.read().Log
	a.become(a.target(fleet.AsSource, 3, 6, second))
	b.become(b.target(fleet.AsWarm, 3, 7, second)).start()
	c.become(c.target(fleet.AsEmpty, 3, 8, second)).start()
	require.DirExists(t, filepath.Join(c.dir, "member.before-300000008", "wal"), "data that a rewrite does not use is kept")
	require.NoError(t, RemoveSuperseded(c.dir, time.Now().Add(-time.Hour)))
	require.DirExists(t, filepath.Join(c.dir, "member.before-300000008"), "until it is old")
	require.NoError(t, RemoveSuperseded(c.dir, time.Now().Add(time.Hour)))
	require.NoDirExists(t, filepath.Join(c.dir, "member.before-300000008"))
	a.start().ready().admit(b)
	a.admit(c)
	requireSame(t, a, b, c)
	require.Len(t, c.get("").Kvs, 41)
}

func TestRefusedRewritesChangeNothing(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("k", 5, 10)
	require.Equal(t, fleet.Busy, fleet.ReasonOf(Rewrite(n.dir, n.target(fleet.AsSource, 2, 2, n.read().Log))))
	n.stop()
	n.appendTail(asEntry(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("tail")}})) // as a stop sometimes leaves
	d, before := n.read(), fingerprint(t, n.dir)
	shorter, behind, other := d.Log, d.Log, d.Log
	shorter.Last.Index--
	behind.Last.Index = d.Commit.Index - 1
	other.Runs = []fleet.Position{{Term: 7, Index: 1}}
	badURL := n.target(fleet.AsSource, 2, 2, d.Log)
	badURL.PeerURL = "host:1"
	for name, c := range map[string]struct {
		target Target
		want   fleet.Reason
	}{
		"another end":     {n.target(fleet.AsSource, 2, 2, shorter), fleet.Mismatch},
		"same generation": {n.target(fleet.AsSource, 1, 2, d.Log), fleet.Mismatch},
		"empty origin":    {n.target(fleet.AsSource, 2, 2, fleet.Log{}), fleet.Mismatch},
		"ahead":           {n.target(fleet.AsWarm, 2, 2, behind), fleet.Diverged},
		"another history": {n.target(fleet.AsWarm, 2, 2, other), fleet.Diverged},
		"bad URL":         {badURL, fleet.Invalid},
		"zero":            {Target{}, fleet.Invalid},
	} {
		require.Equal(t, c.want, fleet.ReasonOf(Rewrite(n.dir, c.target)), name)
		require.Equal(t, before, fingerprint(t, n.dir), name)
	}
	gone := filepath.Join(t.TempDir(), "detached")
	require.Error(t, Rewrite(filepath.Join(gone, "etcd"), n.target(fleet.AsEmpty, 2, 2, d.Log)))
	require.NoDirExists(t, gone)
}

// tenant has a lease, a user without permissions and a tail that depends on both.
func tenant(t *testing.T) (n *node, revision int64) {
	n = alone(t, "a")
	ctx := t.Context()
	must := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	must(n.etcd.Server.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 7, TTL: 3600}))
	must(n.etcd.Server.Put(ctx, &pb.PutRequest{Key: []byte("leased"), Lease: 7}))
	must(n.client.UserAdd(ctx, "root", "secret"))
	must(n.client.UserAdd(ctx, "guest", "secret"))
	must(n.client.UserGrantRole(ctx, "root", "root"))
	must(n.client.AuthEnable(ctx))
	revision = n.get("leased").Header.Revision
	as := func(user string) *pb.RequestHeader {
		return &pb.RequestHeader{ID: 1, Username: user, AuthRevision: n.etcd.Server.AuthStore().Revision()}
	}
	swap := func(on, key string, modified int64) *raftpb.Entry {
		return asEntry(&pb.InternalRaftRequest{Header: as("root"), Txn: &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte(on), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: modified}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Lease: 7}}}},
		}})
	}
	tail := []*raftpb.Entry{
		swap("leased", "swap1", revision), swap("swap1", "swap2", revision+1),
		asEntry(&pb.InternalRaftRequest{Authenticate: &pb.InternalAuthenticateRequest{Name: "root", SimpleToken: "token"}}),
		asEntry(&pb.InternalRaftRequest{Header: as("root"), Compaction: &pb.CompactionRequest{Revision: revision}}),
		asEntry(&pb.InternalRaftRequest{Header: as("root"), LeaseGrant: &pb.LeaseGrantRequest{ID: 8, TTL: 3600}}),
		asEntry(&pb.InternalRaftRequest{Header: as("guest"), Put: &pb.PutRequest{Key: []byte("denied")}}),
		asEntry(&pb.InternalRaftRequest{Header: as("root"), Alarm: &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: uint64(n.id), Alarm: pb.AlarmType_NOSPACE}}),
		asEntry(&pb.InternalRaftRequest{Header: as("root"), Put: &pb.PutRequest{Key: []byte("full")}}),
	}
	n.stop()
	n.appendTail(tail...)
	return n, revision + 2
}

func TestEveryKindOfSourceKeepsLeasesAuthAndAlarms(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name     string
		snapshot bool
		bump     fleet.Revision
		doubtful bool
	}{
		{"log", false, 0, false}, {"override", false, 1000, false}, {"override with a tail in doubt", false, 1000, true},
		{"snapshot", true, 0, false}, {"override from a snapshot", true, 1000, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			a, revision := tenant(t)
			b, log := newNode(t, "b"), a.read().Log
			b.dir = clone(t, a.dir)
			target := a.target(fleet.AsSource, 2, 2, log)
			target.Origin.MinRevision, target.Origin.Committed = c.bump, log.Last
			if c.doubtful {
				target.Origin.Committed = a.read().Commit
			}
			if c.snapshot {
				target.Snapshot = filepath.Join(t.TempDir(), "snapshot")
				require.NoError(t, WriteSnapshot(a.dir, log.Last, target.Snapshot))
				at, reached, err := ReadSnapshot(target.Snapshot)
				require.NoError(t, err)
				require.Equal(t, []any{log.Last, fleet.Revision(revision)}, []any{at, reached})
				a.dir = filepath.Join(t.TempDir(), "fresh")
			}
			a.become(target).start()
			warm := b.become(b.target(fleet.AsWarm, 2, 3, log)).read()
			a.ready().admit(b.start())
			require.Equal(t, c.snapshot || c.bump != 0, b.tookSnapshot(warm))

			server, keys := b.etcd.Server, b.get("")
			require.Len(t, keys.Kvs, 3)
			if c.doubtful {
				require.Greater(t, keys.Kvs[2].ModRevision, int64(c.bump), "the tail is applied after the revision moves")
			} else {
				require.Equal(t, max(revision, int64(c.bump)), keys.Header.Revision)
				require.Equal(t, revision, keys.Kvs[2].ModRevision, "the tail is applied before the revision moves")
			}
			require.True(t, server.AuthStore().IsAuthEnabled())
			root := server.AuthStore().WithRoot(t.Context())
			_, err := server.Range(root, &pb.RangeRequest{Key: []byte("leased"), Revision: revision})
			require.Equal(t, c.bump != 0, err != nil, "only an override compacts history: %v", err)
			_, err = server.Put(root, &pb.PutRequest{Key: []byte("full")})
			require.ErrorContains(t, err, "no space")
			b.eventually(func(ctx context.Context) error {
				_, err := server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: server.Alarms()[0].MemberID, Alarm: pb.AlarmType_NOSPACE})
				return err
			})
			b.eventually(func(ctx context.Context) error {
				_, err := server.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: 7})
				return err
			})
			_, err = server.LeaseRevoke(root, &pb.LeaseRevokeRequest{ID: 8})
			require.NoError(t, err, "the tail granted it")
			require.Empty(t, a.get("").Kvs, "the keys are still on their lease")
			requireSame(t, a, b)
			_, err = a.client.Get(t.Context(), "k")
			require.ErrorIs(t, err, rpctypes.ErrUserEmpty)
		})
	}
}

func TestOnlyAnOverrideUsesADamagedLog(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("k", 3, 10)
	n.stop()
	for i := range 6 {
		n.appendTail(putEntry(fmt.Sprint("tail", i)))
	}
	flip(t, n.dir, "tail3")
	d, err := Read(n.dir)
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(err))
	target := n.target(fleet.AsSource, 2, 2, d.Log)
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(Rewrite(n.dir, target)))
	target.Origin.MinRevision, target.Origin.Committed = 500, d.Log.Last
	keys := n.become(target).start().ready().get("tail")
	require.Equal(t, []int64{3, 500}, []int64{keys.Count, keys.Header.Revision})
}

func TestABadDatabasePageFailsAnOverrideAndNotItsCaller(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("needle", 1, 10)
	n.put("k", 50, 4000)
	n.stop()
	d := n.appendTail(putEntry("tail"))
	edit(t, walfile.Locate(n.dir).DB(), func(b []byte) []byte {
		for _, at := range occurrences(b, "needle") {
			clear(b[at&^4095:][:4096])
		}
		return b
	})
	before := fingerprint(t, n.dir)
	target := n.target(fleet.AsSource, 2, 2, d.Log)
	target.Origin.MinRevision = 500
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(Rewrite(n.dir, target)))
	require.Equal(t, before, fingerprint(t, n.dir))
}

func TestABadSnapshotIsRefused(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("needle", 1, 10)
	n.stop()
	for name, spoil := range map[string]func([]byte) []byte{
		"flipped":             func(b []byte) []byte { b[occurrences(b, "needle")[0]]++; return b },
		"cut":                 func(b []byte) []byte { return b[:8192] },
		"a member's database": func(b []byte) []byte { return b[:len(b)-32] },
		"empty":               func([]byte) []byte { return nil },
	} {
		fresh := newNode(t, "b")
		target := fresh.target(fleet.AsSource, 1, 1, fleet.Log{})
		target.Snapshot = filepath.Join(t.TempDir(), name)
		require.NoError(t, WriteSnapshot(n.dir, n.read().Log.Last, target.Snapshot))
		edit(t, target.Snapshot, spoil)
		require.Equal(t, fleet.Damaged, fleet.ReasonOf(Rewrite(fresh.dir, target)), name)
		_, err := Read(fresh.dir)
		require.Equal(t, fleet.Empty, fleet.ReasonOf(err))
	}
}

const rewriteEnv = "ETCDDIR_TEST_REWRITE"

type rewriteJob struct {
	Dir    string
	Target Target
}

func rewriteAndExit(encoded string) {
	var job rewriteJob
	if err := json.Unmarshal([]byte(encoded), &job); err != nil {
		panic(err)
	}
	fmt.Println("begun")
	if err := Rewrite(job.Dir, job.Target); err != nil {
		panic(err)
	}
	os.Exit(0)
}

// rewriteInChild kills the rewrite after the delay unless that is negative, and says how long it ran.
func rewriteInChild(t *testing.T, job rewriteJob, delay time.Duration) time.Duration {
	encoded, err := json.Marshal(job)
	require.NoError(t, err)
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), rewriteEnv+"="+string(encoded)), os.Stderr
	out, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	_, err = out.Read(make([]byte, 16))
	require.NoError(t, err)
	began := time.Now()
	if delay >= 0 {
		time.Sleep(delay)
		require.NoError(t, cmd.Process.Kill())
	}
	if err := cmd.Wait(); err != nil {
		require.ErrorContains(t, err, "killed")
	}
	return time.Since(began)
}

func TestAKilledRewriteLeavesTheOldOrTheNewAndCanBeRunAgain(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := alone(t, "a")
	n.put("k", 100, 8000)
	n.stop()
	old := n.appendTail(putEntry("tail"))
	random := rand.New(rand.NewPCG(1, 1))
	override := n.target(fleet.AsSource, 2, 2, old.Log)
	override.Origin.MinRevision = 500
	for _, target := range []Target{n.target(fleet.AsSource, 2, 2, old.Log), n.target(fleet.AsWarm, 2, 2, old.Log), override} {
		job := rewriteJob{clone(t, n.dir), target}
		took := rewriteInChild(t, job, -1)
		want, err := Read(job.Dir)
		require.NoError(t, err)
		sides := map[fleet.MemberID]int{}
		for range 20 {
			job.Dir = clone(t, n.dir)
			rewriteInChild(t, job, time.Duration(random.Int64N(int64(took)*5/4)))
			got, err := Read(job.Dir)
			require.NoError(t, err)
			owner, err := walfile.Owner(job.Dir)
			require.NoError(t, err)
			sides[owner.Member]++
			require.Equal(t, map[fleet.MemberID]*fleet.Disk{old.Member: old, want.Member: want}[owner.Member].Log, got.Log)
			require.NoError(t, Rewrite(job.Dir, target))
			got, err = Read(job.Dir)
			require.NoError(t, err)
			got.Bytes = want.Bytes
			require.Equal(t, want, got)
			require.NoDirExists(t, filepath.Join(job.Dir, stagedName))
		}
		t.Logf("%s: took %v, killed as %v", target.Kind, took, sides)
		if target.Kind == fleet.AsSource {
			again := newNode(t, "a")
			again.dir = job.Dir
			require.Len(t, again.start().ready().get("").Kvs, 101)
			again.stop()
		}
	}
}

func TestALockThatOutlivesItsProcessIsWaitedFor(t *testing.T) {
	t.Parallel()
	dir := written(t)
	lingering, err := Lock(dir)
	require.NoError(t, err)
	time.AfterFunc(20*time.Millisecond, lingering)
	unlock, err := Lock(dir)
	require.NoError(t, err)
	defer unlock()
	_, err = LockToRead(dir)
	require.Equal(t, fleet.Busy, fleet.ReasonOf(err))
}
