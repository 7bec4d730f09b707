package etcdhooks

import (
	"context"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// Operations counts the applier's reads and writes of keys, which go on within one long entry. A client's
// own reads are not among them. It may be used at any time after UseBackend.
func Operations(s *etcdserver.EtcdServer) uint64 { return s.KV().(installKV).i.operations.Load() }

type countedRead struct {
	mvcc.TxnRead
	count *atomic.Uint64
}

func (t countedRead) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	t.count.Add(1)
	return t.TxnRead.Range(ctx, key, end, o)
}

type countedWrite struct {
	mvcc.TxnWrite
	count *atomic.Uint64
}

func (t countedWrite) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	t.count.Add(1)
	return t.TxnWrite.Range(ctx, key, end, o)
}

func (t countedWrite) Put(key, value []byte, id lease.LeaseID) int64 {
	t.count.Add(1)
	return t.TxnWrite.Put(key, value, id)
}

func (t countedWrite) DeleteRange(key, end []byte) (deleted, revision int64) {
	t.count.Add(1)
	return t.TxnWrite.DeleteRange(key, end)
}
