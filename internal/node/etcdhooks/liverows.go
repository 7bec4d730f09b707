package etcdhooks

import (
	"iter"
	"slices"
	"sync"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// keyIndex is what is used of etcd's own.
type keyIndex interface {
	Range(key, end []byte, at int64, limit int, count bool) (keys [][]byte, modified, created []mvcc.Revision, versions []int64, total int)
}

// LiveRows yields the row of each key as of a revision. It reads only the index, and locks that for a page at a time.
func LiveRows(kv mvcc.WatchableKV, at int64) iter.Seq[mvcc.Revision] {
	return RowsIn(kv, []byte{}, []byte{0}, at)
}

// LiveKeys is LiveRows with each row's key, in the index's order.
func LiveKeys(kv mvcc.WatchableKV, at int64) iter.Seq2[[]byte, mvcc.Revision] {
	return keysIn(kv, []byte{}, []byte{0}, at)
}

// RowsIn is LiveRows for the keys that a request names.
func RowsIn(kv mvcc.WatchableKV, key, end []byte, at int64) iter.Seq[mvcc.Revision] {
	keys := keysIn(kv, key, end, at)
	return func(yield func(mvcc.Revision) bool) {
		keys(func(_ []byte, row mvcc.Revision) bool { return yield(row) })
	}
}

func keysIn(kv mvcc.WatchableKV, key, end []byte, at int64) iter.Seq2[[]byte, mvcc.Revision] {
	const page = 1000
	if len(end) == 0 {
		end = slices.Concat(key, []byte{0})
	} else if string(end) == "\x00" {
		end = []byte{} // the index's form of a range with no end
	}
	if wrapped, is := kv.(installKV); is {
		kv = wrapped.WatchableKV
	}
	mu := field[sync.RWMutex](kv, "store", "mu")
	mu.RLock()
	defer mu.RUnlock()
	index := private(kv, "store", "kvindex").Interface().(keyIndex)
	return func(yield func([]byte, mvcc.Revision) bool) {
		for from := key; ; {
			keys, rows, _, _, _ := index.Range(from, end, at, page, false)
			if len(keys) == 0 {
				return
			}
			for i := range keys {
				if !yield(keys[i], rows[i]) {
					return
				}
			}
			from = slices.Concat(keys[len(keys)-1], []byte{0})
		}
	}
}
