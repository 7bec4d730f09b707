package sums

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"

	"requorum/internal/node/etcdhooks"
)

const largeValue = 16 << 10

// withHiddenPages returns a large database, half of which is free pages that bbolt does not know of.
func withHiddenPages(t *testing.T) (s *store, b *Backend, inUse int64) {
	path := newPath(t)
	const keys = QuickStartAbove / largeValue
	s = summed(t, path).fill(keys, largeValue).fill(keys, largeValue)
	<-s.compact(s.Rev())
	for range 3 { // bbolt counts pages as free only some commits later
		s.backend.ForceCommit()
	}
	inUse = s.backend.SizeInUse()
	s.close()
	HideFreePages(path)
	s = summed(t, path)
	t.Cleanup(s.close)
	return s, s.backend.(*Backend), inUse
}

func TestAScrubFindsTheFreePagesThatAStartDidNotLookFor(t *testing.T) {
	t.Parallel()
	s, b, inUse := withHiddenPages(t)
	require.InEpsilon(t, inUse, b.SizeInUse(), 0.02, "hidden pages are not in use")
	require.False(t, b.NeedsScrubForRoom())

	size := b.Size()
	s.fill(100, largeValue)
	require.Greater(t, b.Size(), size+100*largeValue)
	require.True(t, b.NeedsScrubForRoom())

	require.NoError(t, b.Scrub(t.Context()))
	require.False(t, b.NeedsScrubForRoom())
	size, inUse = b.Size(), b.SizeInUse()
	for range 70 {
		s.fill(10, largeValue)
	}
	require.Less(t, b.Size(), size+50*largeValue, "700 more values went into the pages that were found")
	require.Greater(t, b.SizeInUse(), inUse+700*largeValue)
	require.NoError(t, b.Scrub(t.Context()))
}

// bbolt's own check fails if a page is both used and free, is free twice, or is neither.
func TestScrubsAmidWritesFindEachFreePageOnce(t *testing.T) {
	t.Parallel()
	s, b, _ := withHiddenPages(t)
	ctx, cancel := context.WithCancel(t.Context())
	var writer, scrubs sync.WaitGroup
	writer.Go(func() {
		for i := 0; ctx.Err() == nil && i < 2000; i++ {
			s.Put(fmt.Appendf(nil, "key%07d", i%50), make([]byte, largeValue), lease.NoLease)
			if b.ForceCommit(); i%20 == 0 {
				<-s.compact(s.Rev())
			}
		}
	})
	for range 3 {
		scrubs.Go(func() {
			for b.hidden.sought.Load() != nil {
				_ = b.Scrub(t.Context())
			}
		})
	}
	scrubs.Wait()
	cancel()
	writer.Wait()
	for b.hidden.bytes.Load() > 0 {
		s.fill(100, largeValue)
	}
	var db *bbolt.DB
	s.write(func(backend.BatchTx) {
		tx, _ := etcdhooks.OpenBatch(b.Backend)
		db = tx.DB()
	})
	require.NoError(t, db.View(func(tx *bbolt.Tx) error { return <-tx.Check() }))
	require.NoError(t, b.Scrub(t.Context()))
}

func TestADefragmentationEndsTheSearchOfTheOldFile(t *testing.T) {
	t.Parallel()
	s, b, _ := withHiddenPages(t)
	var once sync.Once
	require.NoError(t, b.ScrubAtPace(t.Context(), func(int) { once.Do(func() { require.NoError(t, b.Defrag()) }) }, nil))
	require.InEpsilon(t, b.Size(), b.SizeInUse(), 0.05)
	for range 5 {
		s.fill(50, largeValue)
	}
	require.NoError(t, b.Scrub(t.Context()))
}
