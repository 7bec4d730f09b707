package etcddir

import (
	"hash/fnv"
	"slices"

	"requorum/internal/core/fleet"
)

// replacedKeys are those that lost entries may have put again, by a hash of each. A collision only keeps a key.
// The first two puts with different leases are enough to tell when a key first left any one lease.
type replacedKeys map[uint64][]replacement

type replacement struct {
	At    fleet.Position
	Lease int64
}

func hashOfKey(key []byte) uint64 {
	sum := fnv.New64a()
	_, _ = sum.Write(key)
	return sum.Sum64()
}

func (r replacedKeys) add(e fleet.LeaseEvent) {
	key := hashOfKey(e.Key)
	if seen := r[key]; len(seen) == 0 || len(seen) == 1 && seen[0].Lease != e.Lease {
		r[key] = append(seen, replacement{e.At, e.Lease})
	}
}

// left reports whether a key may have been off a lease by the time that it was revoked.
func (r replacedKeys) left(key string, by loggedRevoke) bool {
	return slices.ContainsFunc(r[hashOfKey([]byte(key))], func(put replacement) bool { return put.Lease != int64(by.Lease) && put.At.Compare(by.At) < 0 })
}
