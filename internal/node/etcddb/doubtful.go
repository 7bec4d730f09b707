package etcddb

import (
	"encoding/binary"
	"encoding/json"
	"hash/fnv"
	"math"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/sums"
)

// An override keeps its source's whole log, since any of it may have been acknowledged. But the end of it
// is doubtful: a later leader may have put other writes at those revisions, and clients may have seen them.

// keptKey is a row of the meta bucket, which etcd passes over.
var keptKey = []byte("requorumKept")

// KeptRevisions returns what the last override kept, by the revisions of the history that it gave up.
func KeptRevisions(be backend.Backend) (kept fleet.KeptRevisions, err error) {
	tx := be.ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	if _, values := tx.UnsafeRange(schema.Meta, keptKey, nil, 0); len(values) > 0 {
		err = json.Unmarshal(values[0], &kept)
	}
	return kept, err
}

// noteKept sums the doubtful rows as they are, and leaves that for KeptRevisions.
func noteKept(be backend.Backend, path string, kept fleet.KeptRevisions) error {
	be.ForceCommit()
	var err error
	if kept.Sum, err = sumRows(path, kept.Certain, kept.Doubtful); err != nil {
		return err
	}
	value, err := json.Marshal(kept)
	if err == nil {
		tx := be.BatchTx()
		tx.LockOutsideApply()
		defer tx.Unlock()
		tx.UnsafePut(schema.Meta, keptKey, value)
	}
	return err
}

func forgetKept(be backend.Backend) {
	tx := be.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	tx.UnsafeDelete(schema.Meta, keptKey)
}

func revisionKey(r fleet.Revision) []byte { return binary.BigEndian.AppendUint64(nil, uint64(r)) }

// EachRow visits the key rows above a revision.
func EachRow(b *boltfile.File, above fleet.Revision, visit func(r fleet.Revision, key, value []byte) error) error {
	buckets, err := b.Buckets()
	if err != nil {
		return err
	}
	return b.Ascend(buckets[schema.Key.String()], revisionKey(above), func(key, value []byte) error {
		revision, _, err := sums.ParseRevision(key)
		if err != nil || revision <= above {
			return err
		}
		return visit(revision, key, value)
	})
}

func sumRows(path string, above, through fleet.Revision) (uint64, error) {
	sum := fnv.New64a()
	err := boltfile.View(path, func(b *boltfile.File) error {
		return EachRow(b, above, func(r fleet.Revision, key, value []byte) error {
			if r > through {
				return boltfile.ErrEnough
			}
			_, err := sum.Write(slices.Concat(key, value))
			return err
		})
	})
	return sum.Sum64(), err
}

// renumber moves the key rows above a revision, in their order, to above another.
func renumber(be backend.Backend, above, to fleet.Revision) error {
	be.ForceCommit()
	tx, by := be.BatchTx(), int64(to-above)
	tx.LockOutsideApply()
	defer tx.Unlock()
	// The bound is a whole row's key. The sums take a bare revision for a compaction's, and give that no values.
	end := mvcc.RevToBytes(mvcc.Revision{Main: math.MaxInt64}, mvcc.NewRevBytes())
	keys, values := tx.UnsafeRange(schema.Key, revisionKey(above+1), end, 0)
	for i := range keys { // they point into pages that are about to change
		keys[i], values[i] = slices.Clone(keys[i]), slices.Clone(values[i])
	}
	for _, key := range keys {
		tx.UnsafeDelete(schema.Key, key)
	}
	for i, key := range keys {
		kv, _, err := sums.ParseRow(key, values[i])
		if kv == nil {
			return err
		}
		for _, revision := range []*int64{&kv.CreateRevision, &kv.ModRevision} {
			if *revision > int64(above) {
				*revision += by
			}
		}
		value, err := proto.Marshal(kv)
		if err != nil {
			return err
		}
		moved := fleet.Revision(int64(binary.BigEndian.Uint64(key)) + by)
		tx.UnsafeSeqPut(schema.Key, append(revisionKey(moved), key[8:]...), value)
	}
	return nil
}
