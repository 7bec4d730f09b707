package sums

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
)

const pageBytes = 4096

// store is etcd's key store on a file, with or without sums.
type store struct {
	t testing.TB
	mvcc.WatchableKV
	backend backend.Backend
	index   uint64
}

func newPath(t testing.TB) string {
	path := filepath.Join(t.TempDir(), databaseName)
	db, err := bbolt.Open(path, 0o600, nil)
	require.NoError(t, err)
	require.NoError(t, db.Close())
	return path
}

func rawBackend(path string) backend.Backend {
	config := backend.DefaultBackendConfig(zap.NewNop())
	config.Path, config.UnsafeNoFsync, config.BatchLimit, config.BatchInterval = path, true, 1000, time.Hour
	config.BackendFreelistType = bbolt.FreelistMapType
	return backend.New(config)
}

// summed panics with the damage that it meets, and may then hold any lock.
func summed(t testing.TB, path string) *store {
	table, err := Open(path)
	require.NoError(t, err)
	require.NoError(t, Require(path))
	return on(t, Wrap(rawBackend(path), table, func(err error) { panic(err) }))
}

// stock is another etcd, which deletes temporary files as it boots.
func stock(t testing.TB, path string) *store {
	require.NoError(t, os.RemoveAll(requiredPath(path)))
	return on(t, rawBackend(path))
}

func on(t testing.TB, b backend.Backend) *store {
	s := &store{t: t, backend: b}
	s.write(func(tx backend.BatchTx) {
		for _, bucket := range schema.AllBuckets {
			tx.UnsafeCreateBucket(bucket)
		}
		s.index, _ = schema.UnsafeReadConsistentIndex(tx)
	})
	s.WatchableKV = mvcc.New(zap.NewNop(), b, &lease.FakeLessor{}, mvcc.StoreConfig{CompactionBatchLimit: 100, CompactionSleepInterval: time.Millisecond})
	return s
}

func (s *store) write(do func(backend.BatchTx)) {
	tx := s.backend.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	do(tx)
}

// fill writes keys, and a row in each of the other buckets.
func (s *store) fill(keys, valueBytes int) *store {
	for i := range keys {
		s.Put(fmt.Appendf(nil, "key%07d", i), fmt.Appendf(nil, "%-*s", valueBytes, fmt.Sprintf("value%07d", i)), lease.NoLease)
	}
	s.write(func(tx backend.BatchTx) {
		s.index += uint64(keys)
		schema.UnsafeUpdateConsistentIndex(tx, s.index, 1)
		for _, bucket := range schema.AllBuckets[1:] {
			tx.UnsafePut(bucket, []byte("name-"+bucket.String()+"."), []byte("text-"+bucket.String()+"."))
		}
	})
	s.backend.ForceCommit()
	return s
}

func (s *store) compact(revision int64) <-chan struct{} {
	done, err := s.Compact(traceutil.TODO(), revision)
	require.NoError(s.t, err)
	return done
}

func (s *store) close() {
	require.NoError(s.t, s.Close())
	require.NoError(s.t, s.backend.Close())
}

// edit changes a file in place.
func edit(t testing.TB, path string, change func([]byte)) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	change(content)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer f.Close()
	_, err = f.Write(content)
	require.NoError(t, err)
}

func requireDamaged(t testing.TB, err error, about ...any) {
	t.Helper()
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(err), "%v: %v", about, err)
}

// caught returns the damage that a summed store meets.
func caught(do func()) (err error) {
	defer func() { err, _ = recover().(error) }()
	do()
	return nil
}
