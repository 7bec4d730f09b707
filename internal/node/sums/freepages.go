package sums

import (
	"log/slog"
	"sync/atomic"

	"go.etcd.io/bbolt"

	"requorum/internal/node/boltfile"
	"requorum/internal/node/etcdhooks"
)

// bbolt must either read a whole file to find its free pages, or write their whole list with every commit. A large database does
// neither. It is opened as if it had no free page, and bbolt knows only of those that are freed from then on. The next scrub
// reads every page anyway, and so finds the others. Until then the file may grow although it has room.

const (
	// portionPages is how many of the pages that were found are given to bbolt at a time. It takes about 100 bytes to list one.
	portionPages = 4096
	// mostAllocations keeps bbolt's note of the pages that it has written to about 1 MB.
	mostAllocations = 32 << 10
	// A scrub is worth making only for the free pages if the file has grown needlessly by a wasteShare of its size.
	wasteShare = 50
)

// HideFreePages prepares a database that nobody has open, unless it is so small that bbolt finds its free pages in a moment.
func HideFreePages(path string) {
	if !isLarge(path) {
		return
	}
	if err := boltfile.HideFreePages(path); err != nil { // as on a full disk
		slog.Warn("bbolt must read the whole database to find its free pages", "err", err)
	}
}

func isLarge(path string) bool {
	f, err := boltfile.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	return f.Bytes() >= QuickStartAbove
}

// hiddenPages are the free pages of a file that bbolt does not know of. The batch's lock guards the fields that are not atomic.
type hiddenPages struct {
	// bytes is their size. Until they are found it is an estimate, from the digest.
	bytes atomic.Int64
	// sought is the database that they are of, until they are found or its file is replaced. openedAt is the size that it had at first.
	sought   atomic.Pointer[bbolt.DB]
	openedAt int64
	found    boltfile.PageSet
	// size is that of the file at the last commit.
	size int64
}

func (h *hiddenPages) open(tx *bbolt.Tx, free int64) {
	h.size, h.openedAt = tx.Size(), tx.Size()
	if h.size >= QuickStartAbove {
		h.sought.Store(tx.DB())
		h.bytes.Store(min(max(free-listedBytes(tx.DB()), 0), h.size))
	}
}

// forget is for a file that has been replaced by one whose free pages bbolt knows.
func (h *hiddenPages) forget() {
	h.sought.Store(nil)
	h.bytes.Store(0)
	h.found = nil
}

func listedBytes(db *bbolt.DB) int64 {
	stats := db.Stats()
	return int64(stats.FreePageN+stats.PendingPageN) * int64(db.Info().PageSize)
}

// beforeCommit gives bbolt more of the pages if the commit before had to grow the file. It returns the digest's Free.
func (h *hiddenPages) beforeCommit(tx *bbolt.Tx) (free int64) {
	if tx.Size() >= QuickStartAbove {
		free = listedBytes(tx.DB()) + h.bytes.Load()
	}
	list, pageSize := etcdhooks.FreeListOf(tx), int64(tx.DB().Info().PageSize)
	list.BoundAllocations(mostAllocations)
	if grown := (tx.Size() - h.size) / pageSize; grown > 0 && h.found != nil {
		var portion []uint64
		for page := range h.found.All() {
			h.found.Remove(page)
			if portion = append(portion, page); int64(len(portion)) == portionPages+2*grown {
				break
			}
		}
		list.Add(portion)
		if h.bytes.Add(-int64(len(portion))*pageSize) == 0 {
			h.found = nil
		}
	}
	h.size = tx.Size()
	return free
}

// SizeInUse is that of the database in use, like Size.
func (b *Backend) SizeInUse() int64 {
	if b.inUse != nil {
		b = b.inUse()
	}
	return max(b.Backend.SizeInUse()-b.hidden.bytes.Load(), 0)
}

// NeedsScrubForRoom reports whether the file has grown by much that its free pages could have taken, had a scrub found them.
func (b *Backend) NeedsScrubForRoom() bool {
	size := b.Backend.Size()
	return b.hidden.sought.Load() != nil && min(size-b.hidden.openedAt, b.hidden.bytes.Load()) > size/wasteShare
}

// pageSearch is a snapshot that can tell which pages are hidden, once all of it has been read.
type pageSearch struct {
	snapshot
	// listed are the pages that bbolt had in its list as of the snapshot. db is nil if there is nothing to look for.
	db     *bbolt.DB
	listed []uint64
}

// beginSearch tries again if a commit has come between the snapshot and its look at bbolt's list.
func (b *Backend) beginSearch() (s pageSearch) {
	for tries := 10; ; tries-- {
		s = pageSearch{snapshot: b.snapshot()}
		db := b.hidden.sought.Load()
		if db == nil || s.b != b || tries == 0 {
			return s
		}
		_ = b.withBatch(func() { // a database that has been closed needs no pages
			if tx, _ := etcdhooks.OpenBatch(b.Backend); tx.DB() == db && uint64(tx.ID()) == s.state.TxID+1 {
				s.db, s.listed = db, etcdhooks.FreeListOf(tx).Pages()
			}
		})
		if s.db != nil {
			return s
		}
		_ = s.Close() // it has read nothing
	}
}

// end takes the file in which the snapshot has been proved. A page that it does not use, and that bbolt had not listed, has
// been hidden all along. Only the first search counts, since bbolt may afterwards be given such pages.
func (s pageSearch) end(proved *boltfile.File) {
	if s.db == nil {
		return
	}
	found, h := proved.Unused(), &s.b.hidden
	for _, page := range s.listed {
		found.Remove(page)
	}
	_ = s.b.withBatch(func() {
		if h.sought.CompareAndSwap(s.db, nil) {
			h.found = found
			h.bytes.Store(found.Count() * s.state.PageSize)
		}
	})
}
