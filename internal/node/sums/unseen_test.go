package sums

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/lab/known"
)

// The old copy is right, and is deleted if it passes for the same as the members.
func TestAnOldCopyShowsWhatTheMembersLost(t *testing.T) {
	put := func(s *store, keys ...string) {
		for _, key := range keys {
			s.Put([]byte(key), nil, lease.NoLease)
		}
	}
	for name, diverge := range map[string]func(old, members *store){
		"a key, once the tenant has compacted": func(old, members *store) {
			put(old, "lost", "b")
			put(members, "other", "b")
			members.DeleteRange([]byte("other"), nil)
			put(members, "c")
			<-members.compact(5)
		},
		"a lease": func(old, members *store) {
			put(old, "a")
			put(members, "a")
			old.write(func(tx backend.BatchTx) {
				schema.UnsafeCreateLeaseBucket(tx)
				schema.MustUnsafePutLease(tx, &leasepb.Lease{ID: 1, TTL: 3600})
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			old, members := summed(t, newPath(t)), summed(t, newPath(t))
			defer old.close()
			defer members.close()
			diverge(old, members)
			var result error
			if old.backend.(*Backend).DiffersFrom(members.backend.(*Backend).Table) == nil {
				result = errors.New("the copies pass for alike")
			}
			known.Bug{Name: "an-old-copy-is-compared-in-part", Symptom: "pass for alike"}.Always(t, result)
		})
	}
}
