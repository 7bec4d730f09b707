package etcddir

import (
	"encoding/json"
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

// revokedKey is a row of the meta bucket, which etcd passes over. It is in the database because that
// is what every later source and joiner is made from, and they can no longer see the leases.
var revokedKey = []byte("requorumRevoked")

// revoked is what the last override revoked.
type revoked struct {
	After   fleet.Generation `json:"after"`
	Longest time.Duration    `json:"longest"`
}

// LongestRevoked returns the longest TTL among the leases that the last override revoked, or zero.
func LongestRevoked(be backend.Backend) (time.Duration, error) {
	tx := be.ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	r, err := readRevoked(tx)
	return r.Longest, err
}

func readRevoked(tx backend.UnsafeReader) (r revoked, err error) {
	if _, values := tx.UnsafeRange(schema.Meta, revokedKey, nil, 0); len(values) > 0 {
		err = json.Unmarshal(values[0], &r)
	}
	return r, err
}

// within reports whether a TTL in seconds is no longer than a limit.
func within(ttl int64, limit time.Duration) bool { return ttl <= int64(limit/time.Second) }

func allLeases(be backend.Backend) []*leasepb.Lease {
	be.ForceCommit() // or a lease that was just revoked would still be read
	tx := be.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	return schema.MustUnsafeGetAllLeases(tx)
}

// dueLeases returns the leases that a revocation covers.
func dueLeases(be backend.Backend, r fleet.Revocation) []*leasepb.Lease {
	return slices.DeleteFunc(allLeases(be), func(l *leasepb.Lease) bool { return !within(l.TTL, r.UpTo) })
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

// hasCheckpoints reports whether a database has a lease with a checkpoint.
func hasCheckpoints(path string) (found bool, _ error) {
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

// revoke deletes the leases with their keys, notes the longest, and starts the others afresh. lessor is unused if none is due.
func revoke(be backend.Backend, lessor lease.Lessor, r fleet.Revocation, unwaited bool) error {
	dropCheckpoints(be)
	if r == (fleet.Revocation{}) {
		return nil
	}
	note := revoked{After: r.After, Longest: r.GivenUp}
	for _, l := range dueLeases(be, r) {
		if err := lessor.Revoke(lease.LeaseID(l.ID)); err != nil {
			return err
		}
		note.Longest = max(note.Longest, time.Duration(l.TTL)*time.Second)
	}
	tx := be.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	before, err := readRevoked(tx)
	if err != nil {
		return err
	}
	if before.After == r.After || unwaited { // its generation was abandoned, or may have been, and nobody has waited for those yet
		note.Longest = max(note.Longest, before.Longest)
	}
	value, err := json.Marshal(note)
	if err == nil {
		tx.UnsafePut(schema.Meta, revokedKey, value)
	}
	return err
}
