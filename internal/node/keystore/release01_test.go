package keystore

import (
	"encoding/binary"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// asIn01 keeps etcd's compaction from deleting rows of its own revision, as release 0.1 does. Where one transaction deleted
// a key and then put it, etcd would keep the deletion and drop the current value.
func asIn01(b backend.Backend) backend.Backend { return sparing{b, &sparingTx{BatchTx: b.BatchTx()}} }

type sparing struct {
	backend.Backend
	batch *sparingTx
}

func (s sparing) BatchTx() backend.BatchTx { return s.batch }

type sparingTx struct {
	backend.BatchTx
	// compacting is the revision of the last compaction to read. Only those read up to a bare revision.
	compacting uint64
}

func (t *sparingTx) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	if bucket.ID() == schema.Key.ID() && len(end) == 8 {
		t.compacting = binary.BigEndian.Uint64(end) - 1
	}
	return t.BatchTx.UnsafeRange(bucket, key, end, limit)
}

func (t *sparingTx) UnsafeDelete(bucket backend.Bucket, key []byte) {
	if bucket.ID() != schema.Key.ID() || binary.BigEndian.Uint64(key) != t.compacting {
		t.BatchTx.UnsafeDelete(bucket, key)
	}
}
