// Package index finds the rows of a key in an etcd database, whose rows are in the order of their revisions. It lives in
// files, so it costs little memory and is opened without reading the database.
//
// The index has one entry for each row. New entries go into a list in memory. A checkpoint writes that list out as a run,
// which is a file that covers a span of revisions and never changes. Runs of similar size are merged, so there are only
// a few, and a lookup asks each in turn, newest first. A run has four sections:
//
//   - The keys: every entry, sorted by key.
//   - The leased keys, so that a start can attach them to their leases without reading all the keys.
//   - The rows' checksums, in the database's order. A start adds these up and compares the sum with the database's
//     digest, which shows whether the index is of exactly the rows that the database has.
//   - The deaths: the rows that a compaction will delete, and which compaction. So a compaction visits no other row.
//
// The files are only a cache. Each block is checked whenever it is read, and whoever meets ErrDamaged discards the
// files. A Builder makes the index again from the rows.
package index

import (
	"errors"
	"slices"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

// ErrDamaged says that a part of the index, on disk or in memory, is not as it was written.
var ErrDamaged = errors.New("the index of keys is damaged")

// Index takes entries from one goroutine at a time, while any number read it through views. Checkpoint, Save,
// BeginSweep, EndSweep and Close must take turns with each other, but none of them holds up Add or a view.
type Index struct {
	dir string
	// deleted is how many rows the sweep under way had deleted before the index was opened.
	deleted int64
	// built is set from when a Builder made the index until the directory has been cleared for it.
	built bool

	// mu guards the fields below, and is never held for I/O. The two slices are replaced, and never changed in place.
	mu sync.Mutex
	// runs and then recents cover all revisions, oldest first. Only the last recent takes entries.
	runs    []*run
	recents []*recent
	state   state
}

// state describes the database as of the newest run. Each run is stored with the state of its time.
type state struct {
	// through is the last revision that the runs cover.
	through fleet.Revision
	// Every row that dies by swept has been deleted. If sweeping is later, then so have some of those that die by
	// sweeping, and they were deleted in the database's order.
	swept, sweeping fleet.Revision
	// rows counts the rows that were left by swept, and keys the keys that exist.
	rows, keys int64
	// largest is the size of the largest row that there has been.
	largest int64
}

// Add notes the next row of the database, with its checksum and size. The index keeps no part of e.Key.
func (x *Index) Add(e Entry, sum uint32, size int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.recents[len(x.recents)-1].add(e, sum, size)
}

// Cut sets aside the entries so far for the next checkpoint. They must be all the rows up to the revision.
func (x *Index) Cut(through fleet.Revision) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.recents[len(x.recents)-1].through = through
	x.recents = append(slices.Clip(x.recents), new(recent))
}

// Backlog is how many rows have been added since the last cut, and their bytes. A start would have to read those.
func (x *Index) Backlog() (count int, bytes int64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	newest := x.recents[len(x.recents)-1]
	return len(newest.rows), newest.bytes
}

// Keys counts the keys that exist.
func (x *Index) Keys() int64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	keys := x.state.keys
	for _, r := range x.recents {
		keys += r.keys
	}
	return keys
}

// Largest is the size of the largest row that the index has been told of.
func (x *Index) Largest() int64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	largest := x.state.largest
	for _, r := range x.recents {
		largest = max(largest, r.largest)
	}
	return largest
}

// Newest is the last revision that the index covers.
func (x *Index) Newest() fleet.Revision {
	x.mu.Lock()
	defer x.mu.Unlock()
	newest := x.state.through
	for _, r := range x.recents {
		if n := len(r.rows); n > 0 {
			newest = max(newest, r.rows[n-1].Revision)
		}
	}
	return newest
}

// View returns the index as it is now. The caller closes it.
func (x *Index) View() *View {
	x.mu.Lock()
	defer x.mu.Unlock()
	v := &View{runs: x.runs, recents: x.recents, state: x.state, recentRows: make([][]rows.Row, len(x.recents))}
	for _, r := range v.runs {
		r.hold()
	}
	for i, r := range v.recents {
		v.recentRows[i] = r.rows
	}
	return v
}

// replace puts a run in the place of those from first up to end. It is called with the lock.
func (x *Index) replace(first, end int, with *run) (old []*run) {
	old, x.runs = x.runs[first:end], slices.Concat(x.runs[:first], []*run{with}, x.runs[end:])
	return old
}

// Close closes each file once the last view of it has been closed. It saves nothing.
func (x *Index) Close() {
	x.mu.Lock()
	runs := x.runs
	x.runs = nil
	x.mu.Unlock()
	release(runs)
}
