package keystore

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/pace"
)

// Compact ends reads before a revision. The channel is closed when a sweep has deleted the rows that only those reads needed.
// Reads that have begun are not disturbed, and Compact does not wait for them.
func (s *Store) Compact(_ *traceutil.Trace, revision int64) (<-chan struct{}, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	now, at := s.now(), fleet.Revision(revision)
	if at <= now.compacted {
		return s.whenSwept(now.compacted), mvcc.ErrCompacted
	} else if at > now.revision {
		return nil, mvcc.ErrFutureRev
	}
	mvcc.SetScheduledCompact(now.db.BatchTx(), revision)
	now.db.ForceCommit()
	s.mu.Lock()
	s.compacted = at
	s.mu.Unlock()
	s.upkeep.compacted.raise()
	return s.whenSwept(at), nil
}

// Swept returns a channel that is closed when every compaction so far has been swept.
func (s *Store) Swept() <-chan struct{} { return s.whenSwept(s.now().compacted) }

type sweepWaiter struct {
	revision fleet.Revision
	done     chan struct{}
}

func (s *Store) whenSwept(revision fleet.Revision) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.waiting); n > 0 && s.waiting[n-1].revision == revision {
		return s.waiting[n-1].done
	}
	done := make(chan struct{})
	if revision <= s.swept {
		close(done)
	} else {
		s.waiting = append(s.waiting, sweepWaiter{revision, done})
	}
	return done
}

func (s *Store) noteSwept(revision fleet.Revision) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.swept = revision
	s.waiting = slices.DeleteFunc(s.waiting, func(w sweepWaiter) bool {
		if w.revision <= revision {
			close(w.done)
		}
		return w.revision <= revision
	})
}

// makeSweeps first finishes the sweep that the index was in the middle of. After that, one sweep serves all the compactions
// that have come during the one before. finished is the last compaction that the database knows to be finished.
func (u *upkeep) makeSweeps(ctx context.Context, finished fleet.Revision) {
	for ctx.Err() == nil {
		ended, revision := u.index.Sweeps()
		began := time.Now()
		if ended == revision {
			if revision = u.store.now().compacted; revision <= finished {
				select {
				case <-u.compacted:
				case <-ctx.Done():
				}
				continue
			}
			// A compaction is how room is made, so it goes on even if the disk has none for the checkpoint.
			_ = u.checkpoint(ctx, true, func() { u.index.BeginSweep(revision) })
			etcdhooks.IndexPauseMs.Observe(millisecondsSince(began))
		}
		deleted := u.sweep(ctx)
		if ctx.Err() != nil {
			return
		}
		if revision > finished {
			batch := u.db.BatchTx()
			batch.LockOutsideApply()
			mvcc.UnsafeSetFinishedCompact(batch, int64(revision))
			batch.Unlock()
			finished = revision
			etcdhooks.CompactionMs.Observe(millisecondsSince(began))
			etcdhooks.LastCompaction.Set(float64(time.Now().Unix()))
		}
		u.turn.Lock()
		u.index.EndSweep(deleted)
		u.turn.Unlock()
		u.store.noteSwept(finished)
		u.due.raise() // a merge may now be worth it
	}
}

func millisecondsSince(t time.Time) float64 { return time.Since(t).Seconds() * 1000 }

// sweepRows is how many rows a sweep lists at a time.
const sweepRows = 1000

// sweep deletes the rows that the index lists, and returns how many. It stops early if ctx ends.
func (u *upkeep) sweep(ctx context.Context) (deleted int64) {
	u.store.awaitReaders()
	var names [][]byte
	deleteListed := func() {
		u.db.DeleteRows(ctx, names, func(rows int, held time.Duration) {
			etcdhooks.CompactionPauseMs.Observe(held.Seconds() * 1000)
			etcdhooks.RowsCompacted.Add(float64(rows))
		})
		deleted, names = deleted+int64(len(names)), nil
	}
	u.store.must(u.index, u.index.Doomed(func(name []byte) bool {
		if names = append(names, name); len(names) < sweepRows {
			return true
		}
		deleteListed()
		return pace.Sleep(ctx, u.store.config.Pace.SweepRest)
	}))
	deleteListed()
	return deleted
}
