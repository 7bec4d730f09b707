package etcdhooks

import (
	"bytes"
	"hash/maphash"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/verify"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// BuildIndexUnordered is BuildIndex for rows that come in no order. swept is the revision of a compaction that has
// ended. It left each key at most one earlier row, which is therefore the key's first and can be indexed at once.
// The later rows wait until the list has ended.
func BuildIndexUnordered(s *etcdserver.EtcdServer, swept int64, list func(add func(revision, value []byte))) *Index {
	if verify.IsVerificationEnabled("assert") { // as in byKey
		swept = 0
	}
	var spoilt bool
	x := BuildIndex(s, func(add func(revision, value []byte)) {
		var later []indexRow
		met, seed, bound := map[uint64]struct{}{}, maphash.MakeSeed(), mvcc.RevToBytes(mvcc.Revision{Main: swept}, mvcc.NewRevBytes())
		list(func(revision, value []byte) {
			f := split(value)
			if bytes.Compare(revision, bound) >= 0 {
				later = append(later, f.withoutValue(revision))
				return
			}
			// A database that another etcd left may break that rule, and etcd panics if a key's rows come out of order.
			hash := maphash.Bytes(seed, f.key)
			if _, again := met[hash]; again {
				spoilt = true
			} else if !spoilt {
				met[hash] = struct{}{}
				add(revision, value)
			}
		})
		slices.SortFunc(later, func(a, b indexRow) int { return bytes.Compare(a.revision, b.revision) })
		for i := 0; i < len(later) && !spoilt; i++ {
			add(later[i].revision, later[i].keyValue)
		}
	})
	x.spoilt = spoilt
	return x
}
