package keystore

import (
	"cmp"
	"hash/crc32"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/keystore/index"
)

// HashStorage gives the hashes that etcd's store would give just after a start. etcd also keeps a hash of each compaction,
// which it makes from every row. A sweep here reads only the rows that it deletes, so none is kept.
func (s *Store) HashStorage() mvcc.HashStorage { return hashes{s} }

type hashes struct{ store *Store }

func (hashes) Store(mvcc.KeyValueHash)     {}
func (hashes) Hashes() []mvcc.KeyValueHash { return nil }

// Hash covers every bucket.
func (h hashes) Hash() (sum uint32, revision int64, err error) {
	defer prometheus.NewTimer(etcdhooks.HashSeconds).ObserveDuration()
	t := h.store.readIndex() // which keeps the database from being closed
	defer t.End()
	t.db.ForceCommit()
	sum, err = t.db.Hash(schema.DefaultIgnores)
	return sum, h.store.Rev(), err
}

// HashByRev covers the rows after the last compaction up to a revision, and the earlier ones that still hold a key's value then.
// It holds up no write.
func (h hashes) HashByRev(revision int64) (_ mvcc.KeyValueHash, latest int64, _ error) {
	defer prometheus.NewTimer(etcdhooks.HashByRevSeconds).ObserveDuration()
	t := h.store.read(mvcc.ConcurrentReadTxMode)
	defer t.End()
	at := cmp.Or(fleet.Revision(revision), t.revision)
	switch {
	case at > t.revision:
		return mvcc.KeyValueHash{}, t.Rev(), mvcc.ErrFutureRev
	case at > 0 && at < t.compacted:
		return mvcc.KeyValueHash{}, 0, mvcc.ErrCompacted
	}
	sum, covers := crc32.New(crc32.MakeTable(crc32.Castagnoli)), t.hashed(at)
	_, _ = sum.Write(schema.Key.Name()) // a hash never fails
	t.eachRow(0, max(at, 0), func(e *index.Entry, name, value []byte) bool {
		if covers(e) {
			_, _ = sum.Write(name)
			_, _ = sum.Write(value)
		}
		return true
	})
	return mvcc.KeyValueHash{Hash: sum.Sum32(), CompactRevision: t.FirstRev(), Revision: int64(at)}, t.Rev(), nil
}

// hashed returns which rows the hash of a revision covers. Members of either store must agree, so it follows etcd in two oddities.
// A key that the revision deleted counts as gone even if it was then put again. And if no key is left, every row counts.
func (t *txn) hashed(at fleet.Revision) (covers func(*index.Entry) bool) {
	deleted := map[string]bool{}
	t.eachRow(max(at, 0), max(at, 0), func(e *index.Entry, _, _ []byte) bool {
		if e.Deleted {
			deleted[string(e.Key)] = true
		}
		return true
	})
	noKeys := true
	t.each(nil, []byte{}, at, func(e *index.Entry) bool {
		noKeys = deleted[string(e.Key)]
		return noKeys
	})
	return func(e *index.Entry) bool {
		switch {
		case e.Revision > t.compacted:
			return true
		case e.Deleted && e.Revision == t.compacted:
			return false
		case noKeys:
			return true
		}
		current, exists := t.get(e.Key, at)
		return exists && current.Place == e.Place && !deleted[string(e.Key)]
	}
}
