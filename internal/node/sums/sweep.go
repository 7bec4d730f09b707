package sums

import (
	"bytes"
	"context"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/diskshare"
	"requorum/internal/durable/budget"
	"requorum/internal/node/threads"
)

// A compaction deletes its rows in small steps. Each step reads its pages first, so that it holds the writers' lock only to write them.

const (
	// A step ends at stepBytes of rows, since bbolt writes their pages anew before it frees any, and the file grows by that.
	// It also ends at stepRows, or at stepPlaces that lie apart, each of which costs the disk about two requests.
	stepBytes, stepRows, stepPlaces = 4 << 20, 1000, 24
	// bbolt merges a leaf that is left with one row into the leaf before. Reading the rowsBefore a deleted one brings that in.
	rowsBefore = 2
	// A commit writes a leaf and a branch for each place, and ends in two syncs.
	writesPerPlace, writesPerCommit = 2, 2
	// crampedRest is how often a compaction that waits for room looks again.
	crampedRest = 100 * time.Millisecond
)

func (r keyRow) key() []byte {
	return mvcc.RevToBytes(mvcc.Revision{Main: int64(r.revision), Sub: int64(r.part)}, mvcc.NewRevBytes())
}

// DeleteRows deletes committed rows of the key bucket, in several commits. Their keys must be in order, and may lack the
// mark of a deletion. A row that has gone already is passed over. The caller must not hold the batch's lock.
// It tells stepped of each commit, and how long that held up writes. It stops between two if ctx ends.
func (b *Backend) DeleteRows(ctx context.Context, keys [][]byte, stepped func(rows int, held time.Duration)) {
	defer threads.Toil(1)()
	for len(keys) > 0 && ctx.Err() == nil {
		if b.wouldOverdraw() {
			time.Sleep(crampedRest)
			continue
		}
		bytesBefore, readsBefore := budget.Fetched()
		var step [][]byte
		var places int
		step, keys, places = b.readStep(keys)
		b.batch.LockOutsideApply()
		locked := time.Now()
		for _, key := range step {
			b.batch.writer.UnsafeDelete(schema.Key, key)
		}
		b.batch.Unlock() // which commits
		stepped(len(step), time.Since(locked))
		if b.paceSweep != nil {
			bytes, reads := budget.Fetched()
			b.paceSweep(diskshare.CostOf(bytes-bytesBefore, reads-readsBefore+places*writesPerPlace+writesPerCommit))
		}
	}
}

// readStep brings the next step's pages into memory. It returns that step's whole keys, the keys that are left,
// and in how many places the step's rows lie.
func (b *Backend) readStep(keys [][]byte) (step, left [][]byte, places int) {
	tx := b.ConcurrentReadTx()
	defer tx.RUnlock()
	var unread keyRow
	for size := 0; len(keys) > 0 && size < stepBytes && len(step) < stepRows && places < stepPlaces; keys = keys[1:] {
		b.mu.RLock()
		rows := b.keys.upTo(place(keys[0]), rowsBefore+1)
		b.mu.RUnlock()
		if len(rows) == 0 {
			continue
		}
		if !rows[0].before(unread) {
			places++
		}
		for i, r := range rows {
			if r.before(unread) {
				continue
			}
			found, values := tx.UnsafeRange(schema.Key, r.key(), r.next().key(), 1)
			size, unread = size+len(values[0]), r.next()
			if i == len(rows)-1 {
				step = append(step, bytes.Clone(found[0]))
			}
		}
	}
	return step, keys, places
}

// wouldOverdraw reports whether a step must wait. While a snapshot is open, no page that it frees can be used again.
func (b *Backend) wouldOverdraw() bool {
	const margin = 4
	return b.cramped != nil && b.files.any() && b.cramped(margin*stepBytes)
}
