package etcdhooks

import (
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// ForgetCompactionHashes keeps etcd from caching the hash of the rows that a compaction passes, for a backend that gives
// a compaction no values. HashKV then always reads the rows, as etcd's does after a restart. Call it before UseBackend.
func ForgetCompactionHashes(s *etcdserver.EtcdServer) {
	hashes := field[mvcc.HashStorage](s.KV(), "store", "hashes")
	*hashes = uncached{*hashes}
}

type uncached struct{ mvcc.HashStorage }

func (uncached) Store(mvcc.KeyValueHash) {}
