package etcddb

import (
	"encoding/binary"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
)

// WaitLease is the ID of the lease that stands for the wait after an override (rule 10). While it exists, members grant and
// renew no other. As a lease it goes wherever the database does, runs only while the cluster serves, and is timed by no wall clock.
const WaitLease lease.LeaseID = 0x726571756f72756d // "requorum"

// beginLeaseWait replaces any earlier wait with one for that bound, or with none if it is zero. Longer leases are cut to the bound.
func beginLeaseWait(be backend.Backend, bound time.Duration) {
	leases, longest := AllLeases(be), seconds(bound)
	tx := be.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	for _, l := range leases {
		switch {
		case l.ID == int64(WaitLease):
			schema.UnsafeDeleteLease(tx, l)
		case bound > 0 && l.TTL > longest:
			l.TTL = longest
			schema.MustUnsafePutLease(tx, l)
		}
	}
	if bound > 0 {
		schema.MustUnsafePutLease(tx, &leasepb.Lease{ID: int64(WaitLease), TTL: seconds(fleet.LeaseWait(bound))})
	}
}

func seconds(d time.Duration) int64 { return int64((d + time.Second - 1) / time.Second) }

// longestGrantKey is a row of the meta bucket.
var longestGrantKey = []byte("requorumLongestGrant")

// LongestGrant returns the longest TTL that NoteLongestGrant has kept, or zero.
func LongestGrant(be backend.Backend) time.Duration {
	return time.Duration(metaNumber(be, longestGrantKey))
}

// NoteLongestGrant must follow each request that is applied. If that granted a longer lease than any before,
// it keeps the TTL beyond the lease's own end, and returns it.
func NoteLongestGrant(be backend.Backend, leases lease.Lessor, r *pb.InternalRaftRequest) time.Duration {
	if r.LeaseGrant == nil {
		return 0
	}
	granted := leases.Lookup(lease.LeaseID(r.LeaseGrant.ID))
	if granted == nil {
		return 0
	}
	ttl := time.Duration(granted.TTL()) * time.Second
	if ttl <= max(fleet.OrdinaryLease, LongestGrant(be)) {
		return 0
	}
	tx := be.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	tx.UnsafePut(schema.Meta, longestGrantKey, binary.BigEndian.AppendUint64(nil, uint64(ttl)))
	return ttl
}
