// Package orphans deals with keys that name a missing lease, as those of an imported database can. If that ID is granted, etcd
// attaches them only when it next loads its keys, so a revocation would delete them on some members alone.
package orphans

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// page is how many values are in memory at once.
const page = 64

// Leases has the IDs that were missing when a store loaded its keys.
type Leases struct {
	missing sync.Map
	// named has the keys that named each of them, once one has been granted. No put can add to those, and only a load makes it stale.
	named atomic.Pointer[map[lease.LeaseID][][]byte]
}

// Note is told of each missing lease when a store loads its keys.
func (l *Leases) Note(id lease.LeaseID) {
	l.missing.Store(id, true)
	l.named.Store(nil)
}

// Adopt follows each request that is applied. It gives a new lease the keys that name it, as a boot would.
func (l *Leases) Adopt(r *pb.InternalRaftRequest, kv mvcc.KV, leases lease.Lessor) error {
	if r.LeaseGrant == nil {
		return nil
	}
	id := lease.LeaseID(r.LeaseGrant.ID)
	if _, missing := l.missing.Load(id); !missing || leases.Lookup(id) == nil {
		return nil
	}
	named, err := l.keysByLease(kv)
	if err != nil {
		return err
	}
	l.missing.Delete(id)
	var keys []lease.LeaseItem
	for _, key := range named[id] {
		found, err := kv.Range(context.Background(), key, nil, mvcc.RangeOptions{})
		if err != nil {
			return err
		}
		if len(found.KVs) == 1 && lease.LeaseID(found.KVs[0].Lease) == id { // it may have been put or deleted since
			keys = append(keys, lease.LeaseItem{Key: string(key)})
		}
	}
	return leases.Attach(id, keys)
}

// keysByLease reads every key once for all the missing IDs, since the applier waits meanwhile.
func (l *Leases) keysByLease(kv mvcc.KV) (map[lease.LeaseID][][]byte, error) {
	if named := l.named.Load(); named != nil {
		return *named, nil
	}
	named := map[lease.LeaseID][][]byte{}
	for from := []byte{0}; ; {
		found, err := kv.Range(context.Background(), from, []byte{}, mvcc.RangeOptions{Limit: page})
		if err != nil {
			return nil, err
		} else if len(found.KVs) == 0 {
			l.named.Store(&named)
			return named, nil
		}
		for _, row := range found.KVs {
			id := lease.LeaseID(row.Lease)
			if _, missing := l.missing.Load(id); missing {
				named[id] = append(named[id], row.Key)
			}
		}
		from = append(slices.Clip(found.KVs[len(found.KVs)-1].Key), 0)
	}
}
