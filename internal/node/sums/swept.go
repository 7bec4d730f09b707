package sums

import (
	"iter"
	"sync"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/core/fleet"
)

// survivors is the sum of the rows before a compaction's revision that it will leave. Finding them takes seconds, so it is kept.
type survivors struct {
	mu  sync.Mutex
	of  fleet.Revision
	sum total
}

// KeysOnceSwept is what KeysThrough will be when the compaction under way has ended. live yields the row
// of each key as of a revision. It is nil if another compaction has overtaken it.
func (t *Table) KeysOnceSwept(revision fleet.Revision, live func(at int64) iter.Seq[mvcc.Revision]) *KeySum {
	left := &t.survivors
	left.mu.Lock()
	defer left.mu.Unlock()
	t.mu.RLock()
	compacted := t.compacted
	t.mu.RUnlock()
	if now := t.KeysThrough(revision); now != nil || revision < compacted {
		return now
	}
	if left.of != compacted {
		left.of, left.sum = compacted, total{}
		for at := range live(int64(compacted)) {
			t.mu.RLock()
			if r, found := t.keys.find(keyRow{revision: fleet.Revision(at.Main), part: uint32(at.Sub)}); found && r.revision < compacted {
				left.sum.add(r.checksum)
			}
			t.mu.RUnlock()
		}
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.compacted != compacted && t.digest.Swept >= compacted { // until then the next one only waits
		return nil
	}
	sum := left.sum
	for r := range t.keys.from(keyRow{revision: compacted + 1}) {
		if r.revision > revision {
			break
		}
		sum.add(r.checksum)
	}
	return &KeySum{compacted, sum.Sum}
}
