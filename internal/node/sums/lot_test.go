package sums

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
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

func TestACompactionOfLargeValuesHardlyGrowsTheFile(t *testing.T) {
	const values = 200
	path := newPath(t)
	s := halfDeleted(t, path, values)
	before := s.backend.Size()
	<-s.compact(s.Rev())
	require.Less(t, s.backend.Size()-before, int64(4*stepBytes))
	s.close()
	table, err := Read(path)
	require.NoError(t, err)
	_, left := table.Rows(table.Heading().End)
	require.Len(t, left, values/2+1)
}

func TestACompactionOnAShortDiskWaitsForAnOpenSnapshot(t *testing.T) {
	s := halfDeleted(t, newPath(t), 10)
	defer s.close()
	var looks atomic.Int64
	b := s.backend.(*Backend)
	b.cramped = func(int64) bool { return looks.Add(1) > 0 }
	snapshot := b.Snapshot()
	done := s.compact(s.Rev())
	require.Eventually(t, func() bool { return looks.Load() > 2 || b.Heading().Swept != 0 }, time.Minute, time.Millisecond)
	s.Put([]byte("others go on"), nil, lease.NoLease)
	swept := b.Heading().Swept
	require.NoError(t, snapshot.Close())
	<-done
	require.Zero(t, swept)
}
