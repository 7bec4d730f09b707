// Package keystore is a store of keys for an etcd server, which takes the place of etcd's own. The database keeps etcd's
// format, row for row, but its index is in files beside it (package index). So a store starts without reading the database,
// and its memory hardly grows with the keys.
//
// A write goes to the database's batch and to the index, and is then published: readers see its revision, and the watches
// get its events (package watch). A read takes a view of both, and holds up no write. Two goroutines work in the background.
// One makes checkpoints of the index, and the other sweeps away the rows that a compaction has made needless.
//
// Package sums lies below the store, and checks every row that it reads. It also opens the index, since the same proof covers both.
package keystore

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/keystore/index"
	"requorum/internal/node/keystore/watch"
	"requorum/internal/node/sums"
)

// Config is what a store needs besides its database.
type Config struct {
	Leases lease.Lessor
	// Orphaned, if set, is told of each missing lease that a key names when a database is opened.
	Orphaned func(lease.LeaseID)
	// Fail is called with any damage to the index, after its files have been removed. It must not return, since etcd's
	// interfaces have no room for an error. The next start rebuilds the index.
	Fail func(error)
	// Pace is DefaultPace, except in tests.
	Pace Pace
}

// Store is an mvcc.WatchableKV.
type Store struct {
	config  Config
	watches *watch.Hub
	// work is what Work returns.
	work atomic.Uint64

	// writing is held by a write from its start until it is published, and by whatever must come between two writes.
	writing sync.Mutex
	// upkeep is that of the database in use. writing guards it.
	upkeep *upkeep

	// mu guards the fields below, and is never held for I/O.
	mu sync.Mutex
	head
	// readers counts the reads that have begun since the last call of awaitReaders.
	readers *sync.WaitGroup
	// swept is the last compaction whose rows are all gone, and waiting has those who wait for a later one.
	swept   fleet.Revision
	waiting []sweepWaiter
}

// head is what a read or write begins from.
type head struct {
	db    *sums.Backend
	index *index.Index
	// compacted is the first revision that can be read, or never.
	revision, compacted fleet.Revision
}

// never is what etcd gives as the revision of the last compaction if there has been none.
const never = -1

var _ mvcc.WatchableKV = (*Store)(nil)

// New returns a store on a database that was opened with its index, as by sums.OpenIndexed.
func New(c Config, db *sums.Backend) (*Store, error) {
	s := &Store{config: c, readers: new(sync.WaitGroup)}
	s.watches = watch.NewHub(s.history)
	batch := db.BatchTx()
	batch.LockOutsideApply()
	batch.UnsafeCreateBucket(schema.Key)
	batch.UnsafeCreateBucket(schema.Meta)
	batch.Unlock()
	if err := s.Restore(db); err != nil {
		s.watches.Close()
		return nil, err
	}
	c.Leases.SetRangeDeleter(func() lease.TxnDelete { return s.Write(nil) })
	etcdhooks.StoreGauges{
		Size:      func() int64 { return s.now().db.Size() },
		SizeInUse: func() int64 { return s.now().db.SizeInUse() },
		OpenReads: func() int64 { return s.now().db.OpenReadTxN() },
		Revision:  s.Rev, Compacted: s.FirstRev,
	}.Report()
	return s, nil
}

// Restore moves the store to another database, which must be as for New. The lessor must have that database's leases already.
// It returns once nothing uses the old one.
func (s *Store) Restore(b backend.Backend) error {
	db, summed := b.(*sums.Backend)
	if !summed {
		return errors.New("the database was opened without its checksums")
	}
	x, err := db.TakeIndex()
	if err != nil {
		return err
	}
	next := head{db: db, index: x, revision: 1}
	var swept fleet.Revision
	next.compacted, swept = compactions(next.db)
	next.revision = max(next.revision, next.index.Newest(), next.compacted) // a compaction may have removed the newest rows

	s.stopUpkeep()
	s.writing.Lock()
	defer s.writing.Unlock()
	s.attachLeases(next.index)
	old := s.now()
	s.watches.Jump(next.revision, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.head = next
	})
	s.noteSwept(swept)
	etcdhooks.Keys.Set(float64(next.index.Keys()))
	if s.awaitReaders(); old.index != nil {
		old.index.Close()
	}
	s.upkeep = s.startUpkeep(next, swept)
	return nil
}

// compactions returns the last that a database began, and the last that it finished.
func compactions(db backend.Backend) (begun, finished fleet.Revision) {
	reader := db.ReadTx()
	reader.RLock()
	defer reader.RUnlock()
	begun, finished = never, never
	if revision, found := mvcc.UnsafeReadFinishedCompact(reader); found {
		finished = fleet.Revision(revision)
	}
	if revision, found := mvcc.UnsafeReadScheduledCompact(reader); found {
		begun = fleet.Revision(revision)
	}
	return max(begun, finished), finished
}

func (s *Store) attachLeases(x *index.Index) {
	v := x.View()
	defer v.Close()
	s.must(x, v.Leased(func(e *index.Entry) {
		id := lease.LeaseID(e.Lease)
		if s.config.Leases.Attach(id, []lease.LeaseItem{{Key: string(e.Key)}}) != nil && s.config.Orphaned != nil {
			s.config.Orphaned(id)
		}
	}))
}

// must is given every error from an index.
func (s *Store) must(x *index.Index, damage error) {
	if damage != nil {
		s.config.Fail(fleet.Refuse(fleet.Damaged, "%v", errors.Join(damage, index.Discard(x.Dir()))))
	}
}

func (s *Store) now() head {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.head
}

// awaitReaders returns once every read that has begun has ended. Later ones are not held up.
func (s *Store) awaitReaders() {
	s.mu.Lock()
	earlier := s.readers
	s.readers = new(sync.WaitGroup)
	s.mu.Unlock()
	earlier.Wait()
}

// Close ends the store's goroutines, and saves nothing. Reads go on working for as long as the database is open.
func (s *Store) Close() error {
	s.stopUpkeep()
	s.watches.Close()
	return nil
}

// Commit commits the database between two writes.
func (s *Store) Commit() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.now().db.ForceCommit()
}

// Work counts the keys that the server's applier has read or written, so it rises within one long entry of the log.
// Clients' own reads are not among them.
func (s *Store) Work() uint64 { return s.work.Load() }

func (s *Store) Rev() int64      { return int64(s.now().revision) }
func (s *Store) FirstRev() int64 { return int64(s.now().compacted) }

func (s *Store) NewWatchStream() mvcc.WatchStream { return s.watches.NewStream() }

func (s *Store) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	t := s.Read(mvcc.ConcurrentReadTxMode, nil)
	defer t.End()
	return t.Range(ctx, key, end, o)
}

func (s *Store) Put(key, value []byte, id lease.LeaseID) int64 {
	t := s.Write(nil)
	defer t.End()
	return t.Put(key, value, id)
}

func (s *Store) DeleteRange(key, end []byte) (deleted, revision int64) {
	t := s.Write(nil)
	defer t.End()
	return t.DeleteRange(key, end)
}
