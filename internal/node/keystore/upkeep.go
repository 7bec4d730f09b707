package keystore

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/keystore/index"
	"requorum/internal/node/pace"
	"requorum/internal/node/sums"
	"requorum/internal/node/threads"
)

// Pace says how much work a store does in the background.
type Pace struct {
	// A checkpoint is due after so many rows, or bytes of them, since a start must read those from the database.
	Rows  int
	Bytes int64
	// Rest is the least time from one checkpoint to the next, unless a compaction needs one.
	Rest time.Duration
	// The index of a database under SaveAbove is not saved. A start reads and checks all of that in a moment.
	SaveAbove int64
	// SweepRest is a pause after each thousand rows that a sweep deletes. Package sums paces the commits between those.
	SweepRest time.Duration
}

// DefaultPace leaves a start about 700 pages of the database to read, and makes a checkpoint every five minutes at 7.5 writes a second.
var DefaultPace = Pace{Rows: 2048, Bytes: 4 << 20, Rest: time.Second, SaveAbove: sums.QuickStartAbove, SweepRest: 10 * time.Millisecond}

// retryAfter is when an index that could not be saved is tried again.
const retryAfter = time.Minute

// upkeep is the background work on one database.
type upkeep struct {
	store *Store
	db    *sums.Backend
	index *index.Index
	// due is signalled when a checkpoint is, and compacted at each compaction.
	due, compacted signal
	// turn is held to change the index's runs.
	turn sync.Mutex
	// final is set once the index's files must stay as they are.
	final atomic.Bool

	cancel  func()
	running sync.WaitGroup
}

type signal chan struct{}

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s *Store) startUpkeep(of head, swept fleet.Revision) *upkeep {
	ctx, cancel := context.WithCancel(context.Background())
	u := &upkeep{store: s, db: of.db, index: of.index, due: make(signal, 1), compacted: make(signal, 1), cancel: cancel}
	u.running.Go(func() { u.makeCheckpoints(ctx) })
	u.running.Go(func() { u.makeSweeps(ctx, swept) })
	return u
}

// stopUpkeep must be called without the writers' lock, which the upkeep may be waiting for.
func (s *Store) stopUpkeep() {
	s.writing.Lock()
	u := s.upkeep
	s.writing.Unlock()
	if u != nil {
		u.cancel()
		u.running.Wait()
	}
}

func (u *upkeep) backlogIsLong() bool {
	rows, bytes := u.index.Backlog()
	return rows >= u.store.config.Pace.Rows || bytes >= u.store.config.Pace.Bytes
}

func (u *upkeep) noteWrite() {
	if u.backlogIsLong() {
		u.due.raise()
	}
}

// makeCheckpoints first saves an index that has just been built.
func (u *upkeep) makeCheckpoints(ctx context.Context) {
	for cut := !u.index.Saved() && u.worthSaving(); ctx.Err() == nil; cut = false {
		var again <-chan time.Time
		if u.checkpoint(ctx, cut || u.backlogIsLong(), func() {}) != nil {
			again = time.After(retryAfter)
		}
		pace.Sleep(ctx, u.store.config.Pace.Rest)
		select {
		case <-u.due:
		case <-again:
		case <-ctx.Done():
		}
	}
}

func (u *upkeep) worthSaving() bool {
	return !u.final.Load() && u.db.Size() >= u.store.config.Pace.SaveAbove
}

// checkpoint calls first, makes a run of the recent entries if cut is set, and then merges and saves what is due. Writes wait only for
// the cut, which changes one pointer, and for one commit of the database, which would soon have come anyway.
func (u *upkeep) checkpoint(ctx context.Context, cut bool, first func()) error {
	u.turn.Lock()
	defer u.turn.Unlock()
	if first(); cut {
		u.store.writing.Lock()
		u.index.Cut(u.store.now().revision)
		u.store.writing.Unlock()
	}
	if u.worthSaving() { // a merge may take seconds
		defer threads.Toil(1)()
	}
	err := u.index.Checkpoint(ctx)
	if err == nil && !u.index.Saved() && u.worthSaving() {
		u.db.ForceCommit() // or a crash could leave the index ahead of the database
		err = u.index.Save(ctx)
	}
	if errors.Is(err, index.ErrDamaged) {
		u.store.must(u.index, err)
	} else if err != nil && ctx.Err() == nil {
		slog.Warn("the index of keys could not be saved, so the next start may read the whole database", "err", err)
	}
	return err
}

// Checkpoint saves the index as of now, so that a start would read no row. It may not be called during Restore.
func (s *Store) Checkpoint(ctx context.Context) error {
	s.writing.Lock()
	u := s.upkeep
	s.writing.Unlock()
	return u.checkpoint(ctx, true, func() {})
}

// LastCheckpoint is Checkpoint, after which none is saved. So the rows that are written next may be changed behind
// the store's back, and a start reads them as they are then.
func (s *Store) LastCheckpoint(ctx context.Context) error {
	defer s.upkeep.final.Store(true)
	return s.Checkpoint(ctx)
}
