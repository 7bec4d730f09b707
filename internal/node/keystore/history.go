package keystore

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
	"requorum/internal/node/keystore/index"
	"requorum/internal/node/keystore/watch"
	"requorum/internal/node/threads"
)

const (
	// The database is asked for up to pageRows at once. It is asked for fewer if the largest row would take those past pageBytes.
	pageRows, pageBytes = 256, 16 << 20
	// A window of the history ends with the revision in which it reaches windowBytes.
	windowBytes = 1 << 20
)

// eachRow visits the rows from one revision through another, in order, until visit returns false. The index tells where each
// page ends: given a limit, etcd's backend would return the rows that it has yet to commit, and skip earlier ones.
func (t *txn) eachRow(from, through fleet.Revision, visit func(e *index.Entry, name, value []byte) bool) {
	first, last, more := index.Name(rows.Place{Revision: max(from, 0)}, false), []byte(nil), true
	page := func(before rows.Place) {
		end := index.Name(before, false)
		names, values := t.rows.UnsafeRange(schema.Key, first, end, 0)
		for i := 0; i < len(names) && more; i++ {
			if bytes.Compare(names[i], last) > 0 { // from a commit until the next write, the rows of that commit come twice
				e := index.Parse(names[i], values[i])
				last, more = names[i], visit(&e, names[i], values[i])
			}
		}
		first = end
	}
	passed, perPage := int64(0), min(pageRows, 1+pageBytes/(t.db.LargestRow()+1))
	t.must(t.view.Places(rows.Place{Revision: from}, func(at rows.Place) bool {
		if at.Revision > through {
			return false
		}
		if passed++; passed%perPage == 0 {
			page(at)
		}
		return more
	}))
	if more {
		page(rows.Place{Revision: through + 1})
	}
}

// A look at the index for a window may pass mostEntries, where each key or range counts as entriesPerRange. That takes less
// time than reading a thousand rows from memory.
const mostEntries, entriesPerRange = 4000, 50

// eachWantedRow is eachRow for watches, and may leave out the rows that they don't want. If the watches are on few keys, the
// index says which rows are theirs, and no other is read.
func (t *txn) eachWantedRow(from, through fleet.Revision, wanted watch.Wanted, visit func(e *index.Entry, name, value []byte) bool) {
	var all []index.Entry
	left := mostEntries
	for key, end := range wanted.Ranges() {
		if end == nil {
			end = append(slices.Clip(key), 0)
		}
		found, passed, err := t.view.Changes(key, end, from, through, left)
		t.must(err)
		if all, left = append(all, found...), left-passed-entriesPerRange; left < 0 {
			t.eachRow(from, through, visit)
			return
		}
	}
	slices.SortFunc(all, func(a, b index.Entry) int { return a.Compare(b.Place) })
	for _, at := range slices.CompactFunc(all, func(a, b index.Entry) bool { return a.Place == b.Place }) {
		name := index.Name(at.Place, at.Deleted)
		_, values := t.rows.UnsafeRange(schema.Key, name, nil, 0)
		if len(values) != 1 {
			t.must(fmt.Errorf("%w: it names a row at revision %d that the database lacks", index.ErrDamaged, at.Revision))
		}
		if e := index.Parse(name, values[0]); !visit(&e, name, values[0]) {
			return
		}
	}
}

// history is the watches' watch.History.
func (s *Store) history(from, through fleet.Revision, wanted watch.Wanted) watch.Window {
	t := s.read(mvcc.ConcurrentReadTxMode)
	defer t.End()
	window := watch.Window{Through: through, Compacted: t.compacted}
	if from < t.compacted {
		return window
	}
	if through-from > pageRows { // so far back, the rows may have to come from the disk
		defer threads.Toil(1)()
	}
	var read int
	var reading fleet.Revision
	t.eachWantedRow(from, through, wanted, func(e *index.Entry, _, value []byte) bool {
		if read >= windowBytes && e.Revision > reading {
			window.Through = reading
			return false
		}
		reading, read = e.Revision, read+len(value)
		if len(e.Key) > 0 && wanted.Has(e.Key) { // a row with no key only moves the revision
			kv := new(mvccpb.KeyValue)
			if err := proto.Unmarshal(value, kv); err != nil {
				t.must(fmt.Errorf("the row at revision %d is malformed: %w", e.Revision, err))
			}
			kv.ModRevision = int64(e.Revision)
			window.Changes = append(window.Changes, kv)
		}
		return true
	})
	return window
}
