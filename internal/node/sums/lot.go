package sums

import (
	"bytes"
	"time"

	"go.etcd.io/etcd/server/v3/storage/schema"
)

// etcd deletes up to 1,000 rows in one commit, however large they are. bbolt writes the rows that shared their
// pages anew before it frees any, so one commit could double the file. Here the deletions go in steps.

const (
	// stepBytes is about how much of the file one commit of a compaction touches.
	stepBytes = 4 << 20
	// crampedRest is how often a compaction that waits for room looks again.
	crampedRest = 100 * time.Millisecond
)

// lot is one batch of a compaction.
type lot struct {
	// keys and values are the rows that it has yet to pass.
	keys, values [][]byte
	// steps have the keys to delete, and bytes is what the last one spans.
	steps [][][]byte
	bytes int
}

// doom only notes a deletion, since etcd goes on reading pages that a commit could free.
func (l *lot) doom(key []byte) {
	if len(l.steps) == 0 || l.bytes >= stepBytes {
		l.steps, l.bytes = append(l.steps, nil), 0
	}
	for ; len(l.keys) > 0 && bytes.Compare(l.keys[0], key) <= 0; l.keys, l.values = l.keys[1:], l.values[1:] {
		l.bytes += len(l.values[0])
	}
	last := &l.steps[len(l.steps)-1]
	*last = append(*last, bytes.Clone(key))
}

// sweep makes the lot's deletions. Between two steps it gives up the lock, which commits.
func (t *batchTx) sweep() {
	b, steps := t.writer.b, t.lot.steps
	t.lot = lot{}
	for i, step := range steps {
		if i > 0 || b.wouldOverdraw() {
			t.Unlock()
			for b.wouldOverdraw() {
				time.Sleep(crampedRest)
			}
			t.LockOutsideApply()
		}
		for _, key := range step {
			t.writer.UnsafeDelete(schema.Key, key)
		}
	}
}

// wouldOverdraw reports whether a step must wait. While a snapshot is open, no page that it frees can be used again.
func (b *Backend) wouldOverdraw() bool {
	const margin = 4
	return b.cramped != nil && b.files.any() && b.cramped(margin*stepBytes)
}
