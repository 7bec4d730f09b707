package sums

import (
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

// survivors is the sum of the rows before a compaction's revision that it will leave. That takes a pass over the whole index, so it is kept.
type survivors struct {
	mu  sync.Mutex
	of  fleet.Revision
	sum total
}

// KeysOnceSwept is what KeysThrough will be when the compaction under way has ended. eachLeft visits the rows
// before a revision that a compaction at it leaves. No later compaction may begin to delete rows during the call, unless this one
// has ended. It is nil if another compaction has overtaken it.
func (t *Table) KeysOnceSwept(revision fleet.Revision, eachLeft func(at fleet.Revision, visit func(rows.Row))) *KeySum {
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
		eachLeft(compacted, func(r rows.Row) { left.sum.add(checksum(r.Sum)) })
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
