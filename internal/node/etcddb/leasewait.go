package etcddb

import (
	"encoding/binary"
	"time"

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

// LongestGrant returns the last TTL that NoteLongestGrant was given, or zero.
func LongestGrant(be backend.Backend) time.Duration {
	return time.Duration(metaNumber(be, longestGrantKey))
}

// NoteLongestGrant keeps a lease's TTL beyond the lease's own end.
func NoteLongestGrant(be backend.Backend, ttl time.Duration) {
	tx := be.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	tx.UnsafePut(schema.Meta, longestGrantKey, binary.BigEndian.AppendUint64(nil, uint64(ttl)))
}
