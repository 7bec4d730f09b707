package etcddir

import (
	"hash/fnv"
	"slices"

	"go.etcd.io/etcd/server/v3/lease"

	"requorum/internal/core/fleet"
)

// These bound the work of a search. Past them it keeps more keys than it must.
const maxReplacements, maxDeletedRanges = 8, 1000

// replacedKeys are those that lost entries may have put again, by a hash of each. A collision only keeps a key.
// The first two puts with different leases that may have existed are enough to tell when a key first left any one lease.
type replacedKeys map[uint64][]replacement

type replacement struct {
	At    fleet.Position
	Lease int64
	// NeedsSource is set if no lost entry made the lease, so that the put was refused unless the source has it.
	NeedsSource bool `json:",omitempty"`
}

func hashOfKey(key []byte) uint64 {
	sum := fnv.New64a()
	_, _ = sum.Write(key)
	return sum.Sum64()
}

func (r replacedKeys) add(key []byte, put replacement) {
	hash, unconditional := hashOfKey(key), 0
	for _, seen := range r[hash] {
		if !seen.NeedsSource {
			unconditional++
		}
		if unconditional == 2 || seen.Lease == put.Lease && (put.NeedsSource || !seen.NeedsSource) {
			return
		}
	}
	put.NeedsSource = put.NeedsSource && len(r[hash]) < maxReplacements
	r[hash] = append(r[hash], put)
}

// left reports whether a key may have been off a lease by the time that it was revoked.
func (r replacedKeys) left(key string, by loggedRevoke, source lease.Lessor) bool {
	return slices.ContainsFunc(r[hashOfKey([]byte(key))], func(put replacement) bool {
		refused := put.NeedsSource && source.Lookup(lease.LeaseID(put.Lease)) == nil
		return !refused && put.Lease != int64(by.Lease) && put.At.Compare(by.At) < 0
	})
}

// LeasedKeys has the lease of each key that a listing names.
type LeasedKeys map[string]int64

// KeysOf takes a listing's leases.
func KeysOf(leases []fleet.TenantLease) LeasedKeys {
	keys := LeasedKeys{}
	for _, l := range leases {
		for _, key := range l.Keys {
			keys[key] = l.ID
		}
	}
	return keys
}

// Moves reports whether a put would take its key off its lease.
func (k LeasedKeys) Moves(put fleet.LeaseEvent) bool {
	id, leased := k[escapeBytes(put.Key)]
	return leased && id != put.Lease
}

// deletedKeys are those that lost entries may have deleted. Only such a key can have been created again.
type deletedKeys struct {
	keys   map[uint64]bool
	ranges []deletedRange
}

// deletedRange is open if it ends with one zero byte.
type deletedRange struct{ from, to string }

const openEnd = "\x00"

func (d *deletedKeys) add(key, end []byte) {
	switch r := (deletedRange{string(key), string(end)}); {
	case len(end) == 0:
		d.keys[hashOfKey(key)] = true
	case slices.Contains(d.ranges, r):
	case len(d.ranges) < maxDeletedRanges:
		d.ranges = append(d.ranges, r)
	default:
		d.ranges = []deletedRange{{to: openEnd}}
	}
}

func (d *deletedKeys) has(key []byte) bool {
	return d.keys[hashOfKey(key)] || slices.ContainsFunc(d.ranges, func(r deletedRange) bool {
		return r.from <= string(key) && (string(key) < r.to || r.to == openEnd)
	})
}
