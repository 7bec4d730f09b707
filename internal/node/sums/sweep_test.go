package sums

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

// halfDeleted has large values, of which every other is deleted.
func halfDeleted(t *testing.T, path string, values int) *store {
	s := summed(t, path).fill(values, 500_000)
	for i := 0; i < values; i += 2 {
		s.DeleteRange(fmt.Appendf(nil, "key%07d", i), nil)
	}
	s.Put([]byte("last"), nil, lease.NoLease)
	s.backend.ForceCommit()
	return s
}

// sweep deletes every row but those of the keys that exist, as a store does after a compaction.
func (s *store) sweep() <-chan struct{} {
	b, live, done := s.backend.(*Backend), map[rows.Place]bool{}, make(chan struct{}, 1)
	for _, e := range s.entriesAsOf(fleet.Revision(s.Rev())) {
		live[e.Place] = true
	}
	var doomed [][]byte
	for r := range b.keys.from(keyRow{}) {
		if !live[r.place()] {
			doomed = append(doomed, r.key())
		}
	}
	go func() {
		b.DeleteRows(s.t.Context(), doomed, func(int, time.Duration) {})
		done <- struct{}{}
	}()
	return done
}

func TestACompactionOfLargeValuesHardlyGrowsTheFile(t *testing.T) {
	const values = 200
	path := newPath(t)
	s := halfDeleted(t, path, values)
	before := s.backend.Size()
	<-s.sweep()
	require.Less(t, s.backend.Size()-before, int64(4*stepBytes))
	s.close()
	table, err := Read(path)
	require.NoError(t, err)
	_, left := table.Rows(table.Heading().End)
	require.Len(t, left, values/2+1)
}

// counting notes the key rows that are read through a backend's batch, and through its concurrent readers.
type counting struct {
	backend.Backend
	locked, beside *atomic.Int64
}

func (c counting) BatchTx() backend.BatchTx { return countingBatch{c.Backend.BatchTx(), c.locked} }
func (c counting) ConcurrentReadTx() backend.ReadTx {
	return countingReader{c.Backend.ConcurrentReadTx(), c.beside}
}

type countingBatch struct {
	backend.BatchTx
	rows *atomic.Int64
}

func (c countingBatch) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	keys, values = c.BatchTx.UnsafeRange(bucket, key, end, limit)
	if isKeys(bucket) {
		c.rows.Add(int64(len(keys)))
	}
	return keys, values
}

type countingReader struct {
	backend.ReadTx
	rows *atomic.Int64
}

func (c countingReader) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	keys, values = c.ReadTx.UnsafeRange(bucket, key, end, limit)
	c.rows.Add(int64(len(keys)))
	return keys, values
}

func TestACompactionReadsOnlyAroundWhatItDeletesAndNotUnderTheLock(t *testing.T) {
	const keys, every = 5000, 50
	path := newPath(t)
	s := summed(t, path).fill(keys, 100)
	for i := 0; i < keys; i += every {
		s.DeleteRange(fmt.Appendf(nil, "key%07d", i), nil)
	}
	s.Put([]byte("last"), nil, lease.NoLease)
	b, reads := s.backend.(*Backend), counting{locked: new(atomic.Int64), beside: new(atomic.Int64)}
	b.ForceCommit()
	reads.Backend = b.Backend
	b.Backend, b.batch.writer.src = reads, reads.BatchTx()
	<-s.sweep()
	require.Zero(t, reads.locked.Load())
	require.LessOrEqual(t, reads.beside.Load(), int64(keys/every*(rowsBefore+2)), "each key leaves a row and a deletion")
	s.close()
	table, err := Read(path)
	require.NoError(t, err)
	_, left := table.Rows(table.Heading().End)
	require.Len(t, left, keys-keys/every+1)
}

func TestACompactionPaysForEachStep(t *testing.T) {
	s := halfDeleted(t, newPath(t), 40)
	defer s.close()
	var paid atomic.Int64
	s.backend.(*Backend).paceSweep = func(c diskshare.Cost) { paid.Add(int64(c)) }
	<-s.sweep()
	require.GreaterOrEqual(t, diskshare.Cost(paid.Load()), (writesPerPlace+writesPerCommit)*diskshare.Request)
}

func TestACompactionOnAShortDiskWaitsForAnOpenSnapshot(t *testing.T) {
	s := halfDeleted(t, newPath(t), 10)
	defer s.close()
	var looks atomic.Int64
	b := s.backend.(*Backend)
	b.cramped = func(int64) bool { return looks.Add(1) > 0 }
	snapshot := b.Snapshot()
	done := s.sweep()
	require.Eventually(t, func() bool { return looks.Load() > 2 || len(done) > 0 }, time.Minute, time.Millisecond)
	s.Put([]byte("others go on"), nil, lease.NoLease)
	swept := len(done)
	require.NoError(t, snapshot.Close())
	<-done
	require.Zero(t, swept)
}
