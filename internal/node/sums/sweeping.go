package sums

import (
	"go.etcd.io/etcd/server/v3/storage/backend"

	"requorum/internal/core/fleet"
)

// sweeping is the revision of the compaction that holds a batch's lock, or 0.
type sweeping fleet.Revision

// note is given each range that the batch reads. Only a compaction's has a limit, begins at a row's whole
// key, and ends at a bare revision. A range of that shape is given no values, so no other caller may ask for one.
func (s *sweeping) note(bucket backend.Bucket, key, end []byte, limit int64) {
	if isKeys(bucket) && limit > 0 && len(key) > 8 && len(end) == 8 {
		*s = sweeping(place(end).revision - 1)
	}
}

// spares leaves a compaction the rows of its own revision. Where one transaction deleted a key and then
// put it, etcd would keep the deletion and drop the current value. The next compaction judges them rightly.
func (s *sweeping) spares(bucket backend.Bucket, key []byte) bool {
	return isKeys(bucket) && sweeping(place(key).revision) == *s
}

// Unsummed compacts as a Backend does, and keeps no sums. It is for a database that stock etcd will run on.
func Unsummed(raw backend.Backend) backend.Backend {
	return unsummed{raw, &unsummedTx{BatchTx: raw.BatchTx()}}
}

type unsummed struct {
	backend.Backend
	batch *unsummedTx
}

func (u unsummed) BatchTx() backend.BatchTx { return u.batch }

type unsummedTx struct {
	backend.BatchTx
	sweeping sweeping
}

func (t *unsummedTx) Unlock() {
	t.sweeping = 0
	t.BatchTx.Unlock()
}

func (t *unsummedTx) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	t.sweeping.note(bucket, key, end, limit)
	return t.BatchTx.UnsafeRange(bucket, key, end, limit)
}

func (t *unsummedTx) UnsafeDelete(bucket backend.Bucket, key []byte) {
	if !t.sweeping.spares(bucket, key) {
		t.BatchTx.UnsafeDelete(bucket, key)
	}
}
