package sums

import (
	"iter"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/node/keystore/index"
)

// survivors is the sum of the rows before a compaction's revision that it will leave. Finding them takes seconds, so it is kept.
type survivors struct {
	mu  sync.Mutex
	of  fleet.Revision
	sum total
}

// KeysOnceSwept is what KeysThrough will be when the compaction under way has ended. live yields the entry
// of each key as of a revision. No later compaction may begin to delete rows during the call, unless this one has ended. It is nil if another compaction has overtaken it.
func (t *Table) KeysOnceSwept(revision fleet.Revision, live func(at fleet.Revision) iter.Seq[*index.Entry]) *KeySum {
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
		for at := range live(compacted) {
			t.mu.RLock()
			if r, found := t.keys.find(keyRow{revision: at.Revision, part: at.Part}); found && r.revision < compacted {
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
