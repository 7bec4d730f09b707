package etcddb

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// heldKeys is a store that stays at its revision while held is set. Only etcd's applier knows whether a
// request changes a key, and one that doesn't is no loss.
type heldKeys struct {
	mvcc.KV
	held bool
	// dropped is set once a change was not made.
	dropped bool
}

func (k *heldKeys) Write(trace *traceutil.Trace) mvcc.TxnWrite {
	if !k.held {
		return k.KV.Write(trace)
	}
	return heldWrite{k.KV.Write(trace), k}
}

type heldWrite struct {
	mvcc.TxnWrite
	keys *heldKeys
}

func (w heldWrite) Put(_, _ []byte, _ lease.LeaseID) int64 {
	w.keys.dropped = true
	return w.Rev()
}

func (w heldWrite) DeleteRange(key, end []byte) (n, revision int64) {
	found, err := w.Range(context.Background(), key, end, mvcc.RangeOptions{Limit: 1})
	w.keys.dropped = w.keys.dropped || err != nil || len(found.KVs) > 0
	return 0, w.Rev()
}

// revokesKeys reports whether a request ends a lease that has keys. The lessor deletes those by itself, where they can't be held.
func revokesKeys(r *pb.InternalRaftRequest, lessor lease.Lessor) bool {
	if r.LeaseRevoke == nil {
		return false
	}
	revoked := lessor.Lookup(lease.LeaseID(r.LeaseRevoke.ID))
	return revoked != nil && len(revoked.Keys()) > 0
}
