package rescue

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/walfile"
)

// grow adds a member in etcd's usual way, and returns once it has caught up.
func (s *server) grow(name string) *server {
	joiner := newServer(s.t, s.version, name)
	s.eventually(func(ctx context.Context) error {
		_, err := s.client.MemberAddAsLearner(ctx, []string{joiner.peer})
		return err
	})
	joiner.start("--initial-cluster-state", "existing", "--initial-cluster", s.name+"="+s.peer+","+name+"="+joiner.peer)
	want := s.get("-").Header.Revision
	joiner.eventually(func(ctx context.Context) error {
		_, err := joiner.client.Get(ctx, "-", clientv3.WithSerializable(), clientv3.WithRev(want))
		return err
	})
	return joiner
}

func TestRescuedDirectoriesRunOnTheVersionThatWroteThem(t *testing.T) {
	slow.Test(t)
	eachVersion(t, func(t *testing.T, version string) {
		c := startCluster(t, version, 3, "--snapshot-count", "20")
		c[0].put("k", 70)
		lease, err := c[0].client.Grant(t.Context(), 3600)
		require.NoError(t, err)
		last, err := c[0].client.Put(t.Context(), "leased", "v", clientv3.WithLease(lease.ID))
		require.NoError(t, err)
		dirs := c.kill()
		require.NoError(t, os.RemoveAll(filepath.Join(dirs[0], "member")))
		before := fingerprint(t, dirs...)
		report, err := Inspect(given(dirs...))
		require.NoError(t, err)
		require.Equal(t, Safe, report.Verdict)
		require.Equal(t, before, fingerprint(t, dirs...))

		// The new member takes over an old one's address.
		next := newServer(t, version, "next")
		next.peer = c[1].peer
		_, err = Rescue(next.request(dirs...))
		require.NoError(t, err)
		for _, s := range c {
			select {
			case <-s.start().exited:
				require.Contains(t, s.said(), "member")
			case <-time.After(patience):
				t.Fatalf("%s started on a sealed directory", s.name)
			}
			s.kill()
		}
		again, err := Inspect(given(dirs...))
		require.NoError(t, err)
		require.Equal(t, report, again)
		_, err = Rescue(newServer(t, version, "rival").request(dirs...))
		require.Equal(t, fleet.Sealed, fleet.ReasonOf(err))

		keys := next.start().get("")
		require.Equal(t, []int64{71, last.Header.Revision}, []int64{keys.Count, keys.Header.Revision})
		require.NotEqual(t, last.Header.ClusterId, keys.Header.ClusterId)
		next.put("after", 1)
		next.kill()
		next.start().get("-")
		members, err := next.client.MemberList(t.Context())
		require.NoError(t, err)
		require.Len(t, members.Members, 1)
		require.Equal(t, []string{next.peer}, members.Members[0].PeerURLs)
		_, err = next.client.Revoke(t.Context(), lease.ID)
		require.NoError(t, err)
		joined, err := next.grow("joiner").client.Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithSerializable())
		require.NoError(t, err)
		require.EqualValues(t, 71, joined.Count)

		_, err = Unseal(dirs)
		require.Equal(t, fleet.Busy, fleet.ReasonOf(err))
		next.kill()
		_, err = Unseal(dirs)
		require.NoError(t, err)
		require.Equal(t, before, fingerprint(t, dirs...))
	})
}

func TestAMinorityIsRescuedOnlyWithARecordedReason(t *testing.T) {
	slow.Test(t)
	eachVersion(t, func(t *testing.T, version string) {
		c := startCluster(t, version, 3, "--backend-batch-interval", "1h")
		c[0].put("k", 10)
		c.sync()
		c[2].kill()
		c[0].put("lost", 5)
		dir, next := c.kill()[2], newServer(t, version, "next")
		before, request := fingerprint(t, dir), next.request(dir)
		report, err := Rescue(request)
		require.Equal(t, fleet.OutOfReach, fleet.ReasonOf(err))
		require.Equal(t, []any{Blocked, dir}, []any{report.Verdict, report.Source})
		require.NoDirExists(t, next.dir)

		request.LossAccepted, request.Dirs = "the zone burned", []string{dir, dir + "-mistyped"}
		_, err = Rescue(request)
		require.Equal(t, fleet.NotFound, fleet.ReasonOf(err))
		require.Equal(t, before, fingerprint(t, dir))

		request.Dirs = []string{dir}
		_, err = Rescue(request)
		require.NoError(t, err)
		record, err := os.ReadFile(filepath.Join(next.dir, recordName))
		require.NoError(t, err)
		require.Contains(t, string(record), "the zone burned")
		keys := next.start().get("")
		require.EqualValues(t, 10, keys.Count)
		require.Greater(t, keys.Header.Revision, int64(evidence.RevisionLeap))
		watch := <-next.client.Watch(t.Context(), "k0", clientv3.WithRev(17))
		require.ErrorIs(t, watch.Err(), rpctypes.ErrCompacted)
		next.put("after", 1)
		next.grow("joiner")
	})
}

func TestWhatCountsTowardAMajority(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, other := startCluster(t, "3.7", 3), startCluster(t, "3.7", 1)
	c[0].put("needle", 8)
	c.sync()
	learner := newServer(t, "3.7", "learner")
	c[0].eventually(func(ctx context.Context) error {
		_, err := c[0].client.MemberAddAsLearner(ctx, []string{learner.peer})
		return err
	})
	learner.start("--initial-cluster-state", "existing", "--initial-cluster", c[0].flags[1]+",learner="+learner.peer)
	learner.eventually(func(ctx context.Context) error { _, err := learner.client.Status(ctx, learner.front); return err })
	c[0].put("k", 3)
	c.sync()
	learner.kill()
	dirs, foreign := c.kill(), other.kill()[0]
	damaged, link := clone(t, dirs[1]), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(dirs[0], link))
	segment := filepath.Join(damaged, "member/wal/0000000000000000-0000000000000000.wal")
	b, err := os.ReadFile(segment)
	require.NoError(t, err)
	b[bytes.Index(b, []byte("needle2"))]++
	require.NoError(t, os.WriteFile(segment, b, 0o600))
	c[2].start().eventually(func(context.Context) error {
		if unlock, err := etcddir.LockToRead(dirs[2]); err == nil {
			unlock()
			return os.ErrNotExist
		}
		return nil
	})

	for path, want := range map[string]fleet.Reason{
		t.TempDir(): fleet.Empty, "/no/such/directory": fleet.Empty, c[0].log: fleet.Empty, segment: fleet.Damaged, damaged: fleet.Damaged,
		clone(t, dirs[0]): fleet.Duplicate, link: fleet.Duplicate, foreign: fleet.Foreign, dirs[2]: fleet.Unsealed, learner.dir: "",
	} {
		report, err := Inspect(given(dirs[0], path))
		require.NoError(t, err)
		require.Equal(t, []any{Blocked, false, want}, []any{report.Verdict, report.Volumes[1].Counts, report.Volumes[1].Code}, path)
		report, err = Inspect(given(dirs[0], dirs[1], path))
		require.NoError(t, err)
		require.Equal(t, []any{Safe, true, true}, []any{report.Verdict, report.Volumes[0].Counts, report.Volumes[1].Counts}, path)
	}

	next, before := newServer(t, "3.7", "next"), fingerprint(t, dirs[0], dirs[1], foreign)
	request := next.request(dirs...)
	request.LossAccepted = "no reason is enough"
	_, err = Rescue(request)
	require.Equal(t, fleet.Busy, fleet.ReasonOf(err))
	for _, spoil := range []func(*Request){
		func(r *Request) { r.Out = foreign }, func(r *Request) { r.Out = dirs[0] }, func(r *Request) { r.Out = segment },
		func(r *Request) { r.PeerURL = "10.0.0.1:2380" }, func(r *Request) { r.Name = " " },
	} {
		request := next.request(dirs[:2]...)
		spoil(&request)
		_, err = Rescue(request)
		require.Equal(t, fleet.Invalid, fleet.ReasonOf(err), "%+v", request)
	}
	require.NoDirExists(t, next.dir)

	// A seal that fails undoes the others.
	require.NoError(t, os.Symlink("nowhere", filepath.Join(damaged, "member/wal/ffffffffffffffff-ffffffffffffffff.wal")))
	_, err = Rescue(next.request(dirs[0], dirs[1], damaged))
	require.ErrorContains(t, err, "seal "+damaged)
	require.NoDirExists(t, next.dir)
	require.Equal(t, before, fingerprint(t, dirs[0], dirs[1], foreign))

	// An earlier try was killed after it had sealed one directory.
	held, err := Hold(given(dirs[0]), Successor{next.dir, "killed"})
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Join(next.dir, "member.staged/wal"), 0o700))
	require.NoError(t, etcddir.Seal(next.dir, held.note("", "")))
	require.NoError(t, held.Seal(""))
	held.Release()
	unrelated := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(unrelated, "notes"), nil, 0o600))
	_, err = Rescue(next.request(dirs[0], dirs[1], foreign, unrelated))
	require.NoError(t, err)
	require.Equal(t, []bool{true, false, false}, []bool{walfile.IsSealed(dirs[1]), walfile.IsSealed(foreign), walfile.IsSealed(unrelated)})
	require.EqualValues(t, 11, next.start().get("").Count)
}

// The note is written under another name first, and is then all that an empty directory holds.
func TestARescueThatWasKilledWhileItSealedAnEmptyDirectoryCanBeRunAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "3.7", 3)
	dirs, wiped, next := c.kill(), t.TempDir(), newServer(t, "3.7", "next")
	for _, dir := range []string{wiped, next.dir} {
		require.NoError(t, os.MkdirAll(dir, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, "member.sealed"), []byte("{"), 0o600))
	}
	_, err := Rescue(next.request(append(dirs, wiped)...))
	require.NoError(t, err)
	require.True(t, walfile.IsSealed(wiped), "etcd would start a new cluster there, under the old ID")
	require.Zero(t, next.start().get("").Count)
}

func TestWipedMembersThatStartedAgainAreAnotherHistory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "3.7", 3)
	c[0].put("old", 20)
	dirs := c.kill()
	for _, s := range c[1:] {
		require.NoError(t, os.RemoveAll(s.dir))
		s.start()
	}
	c[1].put("new", 5)
	c.kill()
	request := newServer(t, "3.7", "next").request(dirs...)
	request.LossAccepted = "that does not say which"
	report, err := Rescue(request)
	require.Equal(t, fleet.OutOfReach, fleet.ReasonOf(err))
	require.Contains(t, report.Why, "different histories")
}

func TestV2KeysAreNotDroppedSilently(t *testing.T) {
	t.Parallel()
	for _, snapshotCount := range []string{"100000", "5"} {
		c := startCluster(t, "3.5", 1, "--enable-v2", "--snapshot-count", snapshotCount)
		c[0].v2(http.MethodPut, "old?value=1")
		c[0].put("k", 20)
		dirs := c.kill()
		if snapshotCount == "5" { // as if the entry had been purged
			found, err := etcddir.Place{Dir: dirs[0]}.Open(false)
			require.NoError(t, err)
			found.Disk.Log = fleet.Log{}
			keys, err := found.V2Keys(time.Now())
			found.Close()
			require.NoError(t, err)
			require.Equal(t, []string{"/old"}, keys)
		}
		next := newServer(t, "3.5", "next")
		request := next.request(dirs...)
		report, err := Rescue(request)
		require.Error(t, err)
		require.Contains(t, report.Why, "v2 store")
		request.LossAccepted = "nobody reads them"
		_, err = Rescue(request)
		require.NoError(t, err)
		require.EqualValues(t, 20, next.start().get("").Count)
	}
}

func TestASnapshotOfAnyVersionSeedsTheCurrentOne(t *testing.T) {
	eachVersion(t, func(t *testing.T, version string) {
		c := startCluster(t, version, 3, "--backend-batch-interval", "1h")
		c[0].put("k", 20)
		want, next := c[0].get(""), newServer(t, "3.7", "next")
		held, err := Hold(given(c.kill()[1:]...), Successor{Name: "a fleet"})
		require.NoError(t, err)
		defer held.Release()
		snapshot := filepath.Join(t.TempDir(), "snapshot")
		require.NoError(t, held.WriteSnapshot(snapshot))
		require.NoError(t, etcddir.Rewrite(next.dir, etcddir.Target{
			Kind: fleet.AsSource, IDs: walfile.IDs{Cluster: 1, Member: fleet.NewMemberID(1, 1)}, Generation: 1, Name: next.name, PeerURL: next.peer, Snapshot: snapshot,
		}))
		got := next.start().get("")
		require.Equal(t, []int64{want.Count, want.Header.Revision}, []int64{got.Count, got.Header.Revision})
		next.put("after", 1)
	})
}
