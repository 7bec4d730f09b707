package etcddb

import (
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
)

// AllLeases lists those that the database has.
func AllLeases(be backend.Backend) []*leasepb.Lease {
	be.ForceCommit() // or a lease that was just revoked would still be read
	tx := be.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	return schema.MustUnsafeGetAllLeases(tx)
}

// dueLeases returns the leases that a revocation ends at once.
func dueLeases(be backend.Backend, r fleet.Revocation) []*leasepb.Lease {
	return slices.DeleteFunc(AllLeases(be), func(l *leasepb.Lease) bool { return r.UpTo == 0 || l.TTL > int64(r.UpTo/time.Second) })
}

// dropCheckpoints gives every lease its whole TTL at the next start. The entry that cleared a
// checkpoint, for a renewal that was answered, may be among the lost ones.
func dropCheckpoints(be backend.Backend) {
	be.ForceCommit()
	tx := be.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	for _, l := range schema.MustUnsafeGetAllLeases(tx) {
		if l.RemainingTTL != 0 {
			l.RemainingTTL = 0
			schema.MustUnsafePutLease(tx, l)
		}
	}
}

// HasCheckpoints reports whether a database has a lease with a checkpoint.
func HasCheckpoints(path string) (found bool, _ error) {
	err := boltfile.View(path, func(b *boltfile.File) error {
		buckets, err := b.Buckets()
		if err != nil {
			return err
		}
		return b.Descend(buckets[schema.Lease.String()], func(_, value []byte) error {
			var l leasepb.Lease
			found = found || proto.Unmarshal(value, &l) == nil && l.RemainingTTL != 0
			return nil
		})
	})
	return found, err
}

// revoke starts the leases afresh. It deletes those that are due with their keys, so that a database which an earlier
// release's override made can be made again.
func revoke(be backend.Backend, lessor lease.Lessor, r fleet.Revocation) error {
	dropCheckpoints(be)
	for _, l := range dueLeases(be, r) {
		if err := lessor.Revoke(lease.LeaseID(l.ID)); err != nil {
			return err
		}
	}
	return nil
}
