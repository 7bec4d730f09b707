package keystore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/coreos/go-semver/semver"
	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"requorum/internal/node/sums"
)

// patience is for things that take milliseconds on an idle machine.
const patience = time.Minute

// hasty makes a checkpoint every few rows, and saves every index.
var hasty = Pace{Rows: 12, Bytes: 1 << 20}

// side is a store with a real database and lessor. It is either ours, or etcd's on the backend that release 0.1 gave it.
type side struct {
	t   testing.TB
	dir string
	// pace is zero for etcd's.
	pace Pace
	// onCommit, if set, is called before each commit.
	onCommit func()
	// batchLimit is how many changes make a commit.
	batchLimit int

	mvcc.WatchableKV
	db      *sums.Backend
	leases  lease.Lessor
	orphans []lease.LeaseID
}

func newSide(t testing.TB, pace Pace) *side {
	s := &side{t: t, dir: t.TempDir(), pace: pace, batchLimit: 50}
	db, err := bbolt.Open(s.path(), 0o600, &bbolt.Options{NoSync: true})
	require.NoError(t, err)
	require.NoError(t, db.Close())
	t.Cleanup(s.stop)
	return s
}

func ours(t testing.TB) *side  { return newSide(t, hasty).start() }
func etcds(t testing.TB) *side { return newSide(t, Pace{}).start() }

func (s *side) path() string     { return filepath.Join(s.dir, "db") }
func (s *side) indexDir() string { return filepath.Join(s.dir, "index") }
func (s *side) store() *Store    { return s.WatchableKV.(*Store) }

func (s *side) open(prove func(path, indexDir string) (*sums.Table, error)) *sums.Backend {
	if s.pace == (Pace{}) {
		prove = func(path, _ string) (*sums.Table, error) { return sums.Open(path) }
	}
	table, err := prove(s.path(), s.indexDir())
	require.NoError(s.t, err)
	config := backend.DefaultBackendConfig(zap.NewNop())
	config.Path, config.UnsafeNoFsync, config.BatchLimit, config.BatchInterval = s.path(), true, s.batchLimit, time.Hour
	config.BackendFreelistType = bbolt.FreelistMapType
	config.Hooks = backend.NewHooks(func(backend.UnsafeReadWriter) {
		if s.onCommit != nil {
			s.onCommit()
		}
	})
	return sums.Wrap(backend.New(config), table, func(err error) { panic(err) })
}

type anyCluster struct{}

func (anyCluster) Version() *semver.Version { return &semver.Version{Major: 3, Minor: 7} }

func (s *side) start() *side {
	s.db, s.orphans = s.open(sums.OpenIndexed), nil
	s.leases = lease.NewLessor(zap.NewNop(), s.db, anyCluster{}, lease.LessorConfig{})
	if s.pace == (Pace{}) {
		s.WatchableKV = mvcc.New(zap.NewNop(), asIn01(s.db), s.leases, mvcc.StoreConfig{CompactionSleepInterval: time.Nanosecond})
		return s
	}
	store, err := New(Config{
		Leases: s.leases, Pace: s.pace, Fail: func(err error) { panic(err) },
		Orphaned: func(id lease.LeaseID) { s.orphans = append(s.orphans, id) },
	}, s.db)
	require.NoError(s.t, err)
	s.WatchableKV = store
	return s
}

// stop commits the database, but waits for no sweep or checkpoint.
func (s *side) stop() {
	if s.WatchableKV != nil {
		require.NoError(s.t, s.Close())
		s.leases.Stop()
		require.NoError(s.t, s.db.Close())
		s.WatchableKV = nil
	}
}

// install takes another side's database, as a server does with a snapshot.
func (s *side) install(from *side) {
	snapshot := from.db.Snapshot()
	file, err := os.Create(s.path() + ".new")
	require.NoError(s.t, err)
	_, err = snapshot.WriteTo(file)
	require.NoError(s.t, errors.Join(err, file.Close(), snapshot.Close(), os.Rename(file.Name(), s.path())))
	old := s.db
	s.db = s.open(sums.ScanIndexed)
	s.leases.Recover(s.db, func() lease.TxnDelete { return s.Write(traceutil.TODO()) })
	if s.pace == (Pace{}) {
		require.NoError(s.t, s.Restore(asIn01(s.db)))
	} else {
		require.NoError(s.t, s.Restore(s.db))
	}
	require.NoError(s.t, old.Close())
}

func (s *side) put(key, value string) int64 { return s.Put([]byte(key), []byte(value), lease.NoLease) }

func (s *side) compact(revision int64) <-chan struct{} {
	done, err := s.Compact(traceutil.TODO(), revision)
	require.NoError(s.t, err)
	return done
}

func await[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		require.FailNow(t, "nothing came")
		panic("unreachable")
	}
}

// settle waits for every compaction so far to end.
func (s *side) settle() {
	if first := s.FirstRev(); first >= 0 {
		done, _ := s.Compact(traceutil.TODO(), first)
		await(s.t, done)
	}
}

// contents has the key rows, and each lease with its keys.
func (s *side) contents() (all []string) {
	s.settle()
	s.Commit()
	reader := s.db.ReadTx()
	reader.RLock()
	defer reader.RUnlock()
	require.NoError(s.t, reader.UnsafeForEach(schema.Key, func(name, value []byte) error {
		all = append(all, fmt.Sprintf("%x %q", name, value))
		return nil
	}))
	for _, id := range leaseIDs {
		if l := s.leases.Lookup(id); l != nil {
			all = append(all, fmt.Sprintf("lease %d: %q", id, slices.Sorted(slices.Values(l.Keys()))))
		}
	}
	return append(all, fmt.Sprint("revisions ", s.FirstRev(), " to ", s.Rev()))
}

var leaseIDs = []lease.LeaseID{1, 2, 3, -4, 1 << 62}

func describe(kv *mvccpb.KeyValue) string {
	return fmt.Sprintf("%q=%q created %d modified %d version %d lease %d", kv.Key, kv.Value, kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease)
}

// read describes a range's result. etcd's store leaves the leases out of a listing of keys, so they are looked up for it.
func (s *side) read(from mvcc.ReadView, key, end []byte, o mvcc.RangeOptions) []string {
	found, err := from.Range(s.t.Context(), key, end, o)
	all := []string{fmt.Sprint("count ", found.Count, " at ", found.Rev, " ", err)}
	for _, kv := range found.KVs {
		if o.FastKeysOnly && s.pace == (Pace{}) {
			whole, err := from.Range(s.t.Context(), kv.Key, nil, mvcc.RangeOptions{Rev: o.Rev})
			require.NoError(s.t, err)
			kv.Lease = whole.KVs[0].Lease
		}
		all = append(all, describe(kv))
	}
	return all
}

// files has a directory's contents by name.
type files map[string][]byte

// filesIn returns them as they were at one moment.
func filesIn(t testing.TB, dir string) files {
	names := func() (all []string) {
		entries, _ := os.ReadDir(dir)
		for _, e := range entries {
			all = append(all, e.Name())
		}
		return all
	}
	for {
		found := files{}
		for _, name := range names() {
			if content, err := os.ReadFile(filepath.Join(dir, name)); !errors.Is(err, fs.ErrNotExist) {
				require.NoError(t, err)
				found[name] = content
			}
		}
		if slices.Equal(names(), slices.Sorted(maps.Keys(found))) {
			return found
		}
	}
}

func (f files) writeTo(t testing.TB, dir string) {
	require.NoError(t, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)))
	for name, content := range f {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
}
