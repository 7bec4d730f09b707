package rescue

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
)

func inspect(t *testing.T, dirs ...string) Report {
	report, err := Inspect(given(dirs...))
	require.NoError(t, err)
	return report
}

// rescued returns a running etcd that was rescued from the directories.
func rescued(t *testing.T, version, lossAccepted string, dirs ...string) (*server, Report) {
	t.Helper()
	next := newServer(t, version, "next")
	request := next.request(dirs...)
	request.LossAccepted = lossAccepted
	report, err := Rescue(request)
	require.NoError(t, err, "%+v", report)
	return next.start(), report
}

// stop ends the members once their databases have all that they applied.
func (c cluster) stop() []string {
	c.sync()
	for _, s := range c {
		s.eventually(func(ctx context.Context) error { _, err := s.client.Defragment(ctx, s.front); return err })
	}
	return c.kill()
}

func editDatabase(t *testing.T, dir string, edit func(*bbolt.Tx) error) {
	db, err := bbolt.Open(etcddir.DatabasePath(dir), 0o600, nil)
	require.NoError(t, err)
	require.NoError(t, db.Update(edit))
	require.NoError(t, db.Close())
}

func (s *server) v2(method, request string) {
	r, err := http.NewRequestWithContext(s.t.Context(), method, s.front+"/v2/keys/"+request, http.NoBody)
	require.NoError(s.t, err)
	reply, err := http.DefaultClient.Do(r)
	require.NoError(s.t, err)
	require.NoError(s.t, reply.Body.Close())
	require.Less(s.t, reply.StatusCode, 300)
}

func (s *server) alarm(member uint64, kind pb.AlarmType) {
	s.eventually(func(ctx context.Context) error {
		_, err := pb.NewMaintenanceClient(s.client.ActiveConnection()).Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: member, Alarm: kind})
		return err
	})
}

// promoted returns a founder and two voters that joined as learners.
func promoted(t *testing.T, version string, flags ...string) cluster {
	c := startCluster(t, version, 1, flags...)
	peers := c[0].name + "=" + c[0].peer
	for _, name := range []string{"b", "c"} {
		s := newServer(t, version, name)
		var added *clientv3.MemberAddResponse
		c[0].eventually(func(ctx context.Context) (err error) {
			added, err = c[0].client.MemberAddAsLearner(ctx, []string{s.peer})
			return err
		})
		_, err := c[0].client.MemberAdd(t.Context(), []string{s.peer})
		require.Error(t, err, "this stays in the log, and adds nobody")
		peers += "," + name + "=" + s.peer
		s.flags = append([]string{"--initial-cluster-state", "existing", "--initial-cluster", peers}, flags...)
		c = append(c, s.start())
		c[0].eventually(func(ctx context.Context) error {
			list, err := c[0].client.MemberList(ctx)
			if err == nil && slices.ContainsFunc(list.Members, func(m *pb.Member) bool { return m.IsLearner }) {
				_, err = c[0].client.MemberPromote(ctx, added.Member.ID)
			}
			return err
		})
		c.sync()
	}
	return c
}

func TestPromotedLearnersAreVoters(t *testing.T) {
	slow.Test(t)
	eachVersion(t, func(t *testing.T, version string) {
		for _, snapshotCount := range []string{"100000", "4"} {
			c := promoted(t, version, "--snapshot-count", snapshotCount)
			c[0].put("old", 5)
			founder := c[:1].stop()[0]
			c[1].put("late", 20)
			dirs := c[1:].stop()
			require.Equal(t, Blocked, inspect(t, founder).Verdict)
			require.Equal(t, Blocked, inspect(t, dirs[0]).Verdict)
			next, report := rescued(t, version, "", dirs...)
			require.Contains(t, report.NotSealed[0], c[0].peer)
			require.EqualValues(t, 25, next.get("").Count)
			next.put("after", 1)
			next.grow("joiner")
		}
	})
}

func TestAMemberThatOnlyTheDatabaseKnowsIsNoVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "3.5", 1)
	c[0].put("k", 5)
	dir := c.stop()[0]
	editDatabase(t, dir, func(tx *bbolt.Tx) error {
		return tx.Bucket([]byte("members")).Put([]byte("abc"), []byte(`{"id":2748,"peerURLs":["http://127.0.0.1:1"]}`))
	})
	next, _ := rescued(t, "3.5", "", dir)
	next.put("after", 1)
	require.EqualValues(t, 6, next.get("").Count)
}

func TestAWipedMemberIsNoWitness(t *testing.T) {
	eachVersion(t, func(t *testing.T, version string) {
		c := startCluster(t, version, 3)
		c[0].put("old", 5)
		stale := c[2:].stop()[0]
		c[0].put("late", 20)
		wiped := c.kill()[1]
		require.NoError(t, os.RemoveAll(wiped))
		c[1].start().eventually(func(context.Context) error {
			if disk, err := etcddir.Read(wiped); err != nil || disk.Commit.Index < 3 {
				return os.ErrNotExist
			}
			return nil
		})
		c.kill()
		report := inspect(t, wiped, stale)
		require.Equal(t, []any{Blocked, false, stale}, []any{report.Verdict, report.Volumes[0].Counts, report.Source})
		require.Contains(t, report.Volumes[0].Reason, "wiped")
		next, _ := rescued(t, version, "", wiped, stale, c[0].dir)
		require.EqualValues(t, 25, next.get("").Count)
	})
}

func TestACopyFromBeforeAVoteForItIsNoWitness(t *testing.T) {
	t.Parallel()
	member := func(id fleet.MemberID, term fleet.Term, vote fleet.MemberID) *finding {
		last := fleet.Position{Term: 2, Index: 9}
		return &finding{Copy: &etcddir.Copy{Term: term, Vote: vote, Disk: &fleet.Disk{Member: id, Log: fleet.Log{Last: last}}}}
	}
	for term, forgot := range map[fleet.Term]bool{2: true, 3: false} {
		f := member(1, term, 1)
		f.crossExamine([]*finding{f, member(2, 3, 1), member(3, 7, 3)})
		require.Equal(t, forgot, f.is(fleet.Damaged))
	}
}

func TestCopiesThatDifferAreForAPersonToChoose(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := startCluster(t, "3.7", 3)
	c[0].put("k", 10)
	c[0].put("k", 5)
	_, err := c[0].client.Delete(t.Context(), "k9")
	require.NoError(t, err)
	_, err = c[0].client.Grant(t.Context(), 3600)
	require.NoError(t, err)
	behind := c[2:].stop()[0]
	_, err = c[0].client.Compact(t.Context(), 17, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	c[0].put("late", 3)
	dirs := c[:2].stop()
	require.Equal(t, Safe, inspect(t, dirs[0], dirs[1], behind).Verdict, "compaction and lag are no difference")

	alter := func(key string) func(*bbolt.Tx) error {
		return func(tx *bbolt.Tx) error {
			rows := tx.Bucket([]byte("key")).Cursor()
			for k, v := rows.Last(); ; k, v = rows.Prev() {
				if bytes.Contains(v, []byte(key)) {
					return rows.Bucket().Put(k, append(bytes.Clone(v[:len(v)-1]), 'w'))
				}
			}
		}
	}
	for name, spoil := range map[string]func(*bbolt.Tx) error{
		"a recent value": alter("late1"), "a value from before the compaction": alter("k7"),
		"a write that is missing": func(tx *bbolt.Tx) error { rows := tx.Bucket([]byte("key")).Cursor(); rows.Last(); return rows.Delete() },
		"a lease": func(tx *bbolt.Tx) error {
			rows := tx.Bucket([]byte("lease")).Cursor()
			rows.Last()
			return rows.Delete()
		},
		"entries that were skipped": func(tx *bbolt.Tx) error {
			rows := tx.Bucket([]byte("key")).Cursor()
			for range 3 {
				rows.Last()
				require.NoError(t, rows.Delete())
			}
			meta, key := tx.Bucket([]byte("meta")), []byte("consistent_index")
			return meta.Put(key, binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(meta.Get(key))-1))
		},
	} {
		wrong := clone(t, dirs[0])
		editDatabase(t, wrong, spoil)
		request := newServer(t, "3.7", "next").request(wrong, dirs[1], behind)
		request.LossAccepted = "that does not say which"
		report, err := Rescue(request)
		require.Equal(t, fleet.OutOfReach, fleet.ReasonOf(err), name)
		require.Contains(t, report.Why, "differ", name)
		require.Contains(t, report.Why, wrong, name)
	}
}

func TestABadPageIsNeverRescued(t *testing.T) {
	slow.Test(t)
	eachVersion(t, func(t *testing.T, version string) {
		c := startCluster(t, version, 3, "--snapshot-count", "50")
		c[0].put("k"+strings.Repeat("-", 500), 60)
		behind := c[2:].stop()[0]
		c[0].put("late", 60)
		dirs := c[:2].stop()
		file, err := os.ReadFile(etcddir.DatabasePath(dirs[0]))
		require.NoError(t, err)
		for page := range slices.Chunk(file, os.Getpagesize()) {
			if bytes.Contains(page, []byte("-20")) {
				clear(page)
			}
		}
		require.NoError(t, os.WriteFile(etcddir.DatabasePath(dirs[0]), file, 0o600))
		noDatabase := clone(t, dirs[1])
		require.NoError(t, os.Remove(etcddir.DatabasePath(noDatabase)))

		for name, trial := range map[string]struct {
			loss string
			dirs []string
		}{
			"the others are a majority":     {"", []string{dirs[0], dirs[1], behind}},
			"its log on another's database": {"one is gone", []string{dirs[0], behind}},
			"its log from the start":        {"two are gone", []string{dirs[0]}},
			"no database at all":            {"two are gone", []string{noDatabase}},
		} {
			var copies []string
			for _, dir := range trial.dirs {
				copies = append(copies, clone(t, dir))
			}
			next, report := rescued(t, version, trial.loss, copies...)
			require.Equal(t, fleet.Damaged, report.Volumes[0].Code, name)
			require.EqualValues(t, 120, next.get("").Count, name)
			next.put("after", 1)
			require.Equal(t, Safe, inspect(t, cluster{next}.stop()...).Verdict, name)
		}
	})
}

func TestAlarmsAreNamedAndNotInherited(t *testing.T) {
	eachVersion(t, func(t *testing.T, version string) {
		c := startCluster(t, version, 3)
		c[0].put("k", 5)
		accused := c[0].get("-").Header.MemberId
		c[0].alarm(accused, pb.AlarmType_NOSPACE)
		c.sync()
		c[0].alarm(accused, pb.AlarmType_CORRUPT)
		for _, s := range c { // it refuses reads now
			s.eventually(func(ctx context.Context) error { _, err := s.client.AlarmList(ctx); return err })
		}
		dirs := c.kill()
		require.ErrorContains(t, inspect(t, dirs[:2]...).Refusal(), dirs[0]+" does not count (damaged: etcd raised a CORRUPT alarm")
		next, report := rescued(t, version, "", dirs...)
		require.Contains(t, report.Volumes[0].Reason, "CORRUPT")
		require.Len(t, report.Alarms, 2)
		next.put("after", 1)
		require.EqualValues(t, 6, next.get("").Count)
	})
}

func TestV2KeysThatAreGoneBlockNothing(t *testing.T) {
	t.Parallel()
	for _, snapshotCount := range []string{"100000", "2"} {
		c := startCluster(t, "3.5", 1, "--enable-v2", "--snapshot-count", snapshotCount)
		c[0].v2(http.MethodPut, "brief?value=1&ttl=0")
		c[0].v2(http.MethodPut, "dir/a?value=1")
		c[0].v2(http.MethodPut, "gone?value=1")
		c[0].put("k", 5)
		c[0].v2(http.MethodDelete, "gone")
		c[0].v2(http.MethodDelete, "dir?recursive=true")
		require.Equal(t, Safe, inspect(t, c.kill()...).Verdict)
		c[0].start().get("-")
		c[0].v2(http.MethodPut, "lasting?value=1&ttl=3600")
		c[0].put("k", 5)
		require.Contains(t, inspect(t, c.kill()...).Why, "/lasting")
	}
}

func (s *server) requireRefusal() {
	s.t.Helper()
	s.start()
	require.Eventually(s.t, func() bool {
		select {
		case <-s.exited:
			return true
		default:
			return false
		}
	}, patience, patience/1000, "%s started on sealed data", s.name)
	s.kill()
}

func TestAPathNearADataDirectoryLeadsToIt(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := startCluster(t, "3.7", 3)
	c[0].put("old", 5)
	stale := c[2:].stop()[0]
	c[0].put("late", 20)
	fresh := c.kill()[0]
	for name, near := range map[string]func(dir string) string{
		"member": func(dir string) string { return dir + "/member/" }, "db": etcddir.DatabasePath,
		"wal": func(dir string) string { return dir + "/member/wal" }, "the volume": filepath.Dir,
		"a copy of member": func(dir string) string {
			require.NoError(t, os.Rename(dir+"/member", dir+"/backup"))
			return dir + "/backup"
		},
	} {
		dir, other := clone(t, fresh), clone(t, stale)
		path := near(dir)
		before := fingerprint(t, dir)
		next, report := rescued(t, "3.7", "", other, path, filepath.Join(dir, "mistyped"))
		require.Equal(t, []any{path, []string{other, path}}, []any{report.Source, report.Sealed}, name)
		require.Len(t, report.NotSealed, 2, "the mistyped path, and the third member")
		require.EqualValues(t, 25, next.get("").Count, name)
		next.kill()
		require.NotEqual(t, before, fingerprint(t, dir), name)
		_, err := Unseal([]string{path})
		require.NoError(t, err, name)
		require.Equal(t, before, fingerprint(t, dir), name)
	}

	both, neither := t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(both+"/a", os.DirFS(fresh)))
	require.NoError(t, os.CopyFS(both+"/b/data", os.DirFS(fresh)))
	require.NoError(t, os.WriteFile(neither+"/etcd.tar", nil, 0o600))
	for path, want := range map[string]string{both: both + "/b/data", neither: "other files"} {
		request := newServer(t, "3.7", "next").request(stale, path)
		request.LossAccepted = "the advice said so"
		_, err := Rescue(request)
		require.ErrorContains(t, err, want)
	}
}

func TestALogThatIsKeptApartIsReadAndSealed(t *testing.T) {
	eachVersion(t, func(t *testing.T, version string) {
		wal := filepath.Join(t.TempDir(), "log")
		c := startCluster(t, version, 1, "--wal-dir", wal)
		c[0].put("flushed", 5)
		c.stop()
		c[0].start("--backend-batch-interval", "1h").put("logged", 5)
		dir := c.kill()[0]
		before := fingerprint(t, dir, wal)
		require.Contains(t, inspect(t, dir).Volumes[0].Reason, "--wal-dir")

		next := newServer(t, version, "next")
		request := next.request(dir, wal)
		request.LossAccepted = "it said that the log is missing"
		_, err := Rescue(request)
		require.ErrorContains(t, err, "--wal-dir")

		request = next.request(dir)
		request.WALDirs = map[string]string{dir: wal}
		_, err = Rescue(request)
		require.NoError(t, err)
		require.EqualValues(t, 10, next.start().get("").Count)
		next.kill()
		c[0].requireRefusal()
		c[0].dir = t.TempDir() // stock etcd would rebuild everything from the log
		c[0].requireRefusal()
		_, err = Unseal([]string{dir})
		require.NoError(t, err)
		require.Equal(t, before, fingerprint(t, dir, wal))
	})
}
