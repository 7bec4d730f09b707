package etcddir

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/sums"
)

// A listing names at most this many leases, and this many bytes of keys. The rest are counted.
const maxListedLeases, maxListedKeyBytes = 10_000, 1 << 20

// LeaseQuery asks what a revocation would leave.
type LeaseQuery struct {
	// UpTo is the revocation's limit.
	UpTo time.Duration
	// Until is when the search for keys ends. It reads the whole database, from its newest revision.
	Until time.Time
	// Tail follows a directory's own log.
	Tail []fleet.LeaseLog
}

// Leases lists the tenants' leases of a data directory, with its whole log applied. It changes no byte,
// and so can't know how a transaction in the log's tail would turn out: it takes the puts of both branches.
func Leases(dataDir string, q LeaseQuery) (fleet.TenantLeases, error) {
	c, fault := read(dataDir)
	if c.disk == nil {
		return fleet.TenantLeases{}, fault
	}
	var tail []*pb.InternalRaftRequest
	err := c.dir.entries(after(c.disk.Log, c.disk.Applied), func(e entry, _ []byte) error {
		if r := request(e); r != nil {
			tail = append(tail, r)
		}
		return nil
	})
	if err != nil {
		return fleet.TenantLeases{}, err
	}
	return listLeases(c.db.path, append(tail, requestsOf(q.Tail)...), q)
}

// LongestLease returns the longest TTL, up to a limit, among the leases that may be alive in a directory as Read
// found it. With an error it returns the longest of those that it could read.
func LongestLease(dataDir string, d fleet.Disk, upTo time.Duration) (longest time.Duration, _ error) {
	note := func(_, ttl int64) {
		if within(ttl, upTo) {
			longest = max(longest, time.Duration(ttl)*time.Second)
		}
	}
	dir := locate(dataDir)
	dbErr := boltfile.View(dir.db(), func(b *boltfile.File) error {
		buckets, err := b.Buckets()
		if err != nil {
			return err
		}
		return eachLease(b, buckets, note)
	})
	// The log does not say which requests were denied, so every grant counts, and no revocation does.
	logErr := dir.entries(after(d.Log, d.Applied), func(e entry, _ []byte) error {
		if grant := request(e).GetLeaseGrant(); grant != nil {
			note(grant.ID, grant.TTL)
		}
		return nil
	})
	return longest, cmp.Or(dbErr, logErr)
}

func eachLease(b *boltfile.File, buckets map[string]boltfile.Bucket, visit func(id, ttl int64)) error {
	return b.Descend(buckets[schema.Lease.String()], func(_, value []byte) error {
		var stored leasepb.Lease
		if proto.Unmarshal(value, &stored) != nil {
			return damaged("the database has a malformed lease")
		}
		visit(stored.ID, stored.TTL)
		return nil
	})
}

// SnapshotLeases lists the tenants' leases of a snapshot file.
func SnapshotLeases(path string, q LeaseQuery) (fleet.TenantLeases, error) {
	return listLeases(path, nil, q)
}

func listLeases(path string, tail []*pb.InternalRaftRequest, q LeaseQuery) (found fleet.TenantLeases, _ error) {
	l := leaseListing{leases: map[int64]*fleet.TenantLease{}, settled: map[uint64]struct{}{}, seed: maphash.MakeSeed()}
	err := boltfile.View(path, func(b *boltfile.File) error {
		buckets, err := b.Buckets()
		if err != nil {
			return err
		}
		if err := eachLease(b, buckets, l.grant); err != nil {
			return err
		}
		if l.guarded, err = authEnabled(b, buckets); err != nil {
			return err
		}
		for _, r := range tail {
			l.applyToLeases(r)
		}
		maps.DeleteFunc(l.leases, func(_ int64, lease *fleet.TenantLease) bool {
			due := within(lease.TTL, q.UpTo)
			if due {
				found.Revoked, found.LongestRevoked = found.Revoked+1, max(found.LongestRevoked, lease.TTL)
			}
			return due
		})
		if len(l.leases) == 0 {
			return nil
		}
		for _, r := range slices.Backward(tail) {
			l.readRequest(r)
		}
		return b.Descend(buckets[schema.Key.String()], func(revision, value []byte) error {
			if found.Partial = time.Now().After(q.Until); found.Partial {
				return boltfile.ErrEnough
			}
			kv, _, err := sums.ParseRow(revision, value)
			if kv != nil {
				l.settle(kv.Key, kv.Lease) // a deletion has no lease
			}
			return err
		})
	})
	found.Kept = []fleet.TenantLease{}
	for _, lease := range l.leases {
		found.Kept = append(found.Kept, *lease)
	}
	found.Kept, found.KeptCount = shortest(found.Kept), len(found.Kept)
	return found, err
}

// shortest returns as many as a listing names, in its order.
func shortest(leases []fleet.TenantLease) []fleet.TenantLease {
	slices.SortFunc(leases, func(a, b fleet.TenantLease) int { return cmp.Or(cmp.Compare(a.TTL, b.TTL), cmp.Compare(a.ID, b.ID)) })
	return leases[:min(len(leases), maxListedLeases)]
}

// leaseListing gathers keys from the newest write back, so the first word of a key is its last.
type leaseListing struct {
	leases map[int64]*fleet.TenantLease
	// guarded is set once auth may be on.
	guarded bool
	// settled has a hash of each key whose last write has been met, and deleted the tail's deleted ranges.
	settled  map[uint64]struct{}
	seed     maphash.Seed
	deleted  []*pb.DeleteRangeRequest
	keyBytes int
}

func (l *leaseListing) grant(id, ttl int64) {
	if lease := l.leases[id]; lease == nil {
		l.leases[id] = &fleet.TenantLease{ID: id, TTL: ttl, Keys: []string{}}
	} else if lease.InDoubt {
		lease.TTL = max(lease.TTL, ttl)
	}
}

// applyToLeases keeps a lease whose revocation may have been denied.
func (l *leaseListing) applyToLeases(r *pb.InternalRaftRequest) {
	switch {
	case r.AuthEnable != nil:
		l.guarded = true
	case r.LeaseGrant != nil:
		l.grant(r.LeaseGrant.ID, r.LeaseGrant.TTL)
	case r.LeaseRevoke == nil || l.leases[r.LeaseRevoke.ID] == nil:
	case l.guarded && r.GetHeader().GetUsername() != rootUser:
		l.leases[r.LeaseRevoke.ID].InDoubt = true
	default:
		delete(l.leases, r.LeaseRevoke.ID)
	}
}

func (l *leaseListing) readRequest(r *pb.InternalRaftRequest) {
	switch {
	case r.Put != nil && !r.Put.IgnoreLease:
		l.settle(r.Put.Key, r.Put.Lease)
	case r.DeleteRange != nil && len(r.DeleteRange.RangeEnd) == 0:
		l.settle(r.DeleteRange.Key, 0)
	case r.DeleteRange != nil:
		l.deleted = append(l.deleted, r.DeleteRange)
	case r.Txn != nil:
		l.readTxn(r.Txn)
	}
}

func (l *leaseListing) readTxn(txn *pb.TxnRequest) {
	for _, op := range slices.Concat(txn.GetSuccess(), txn.GetFailure()) {
		if put := op.GetRequestPut(); l.leases[put.GetLease()] != nil {
			l.settle(put.Key, put.Lease)
		}
		l.readTxn(op.GetRequestTxn())
	}
}

// settle takes a write of a key, unless a later one has been met.
func (l *leaseListing) settle(key []byte, id int64) {
	hash := maphash.Bytes(l.seed, key)
	if _, met := l.settled[hash]; met {
		return
	}
	l.settled[hash] = struct{}{}
	lease := l.leases[id]
	if lease == nil || slices.ContainsFunc(l.deleted, func(r *pb.DeleteRangeRequest) bool {
		return string(key) >= string(r.Key) && (string(r.RangeEnd) == "\x00" || string(key) < string(r.RangeEnd))
	}) {
		return
	}
	lease.KeyCount++
	if l.keyBytes += len(key); l.keyBytes <= maxListedKeyBytes {
		lease.Keys = append(lease.Keys, escapeBytes(key))
	}
}

// escapeBytes spells out the bytes that JSON would replace.
func escapeBytes(key []byte) string {
	var text strings.Builder
	for len(key) > 0 {
		r, size := utf8.DecodeRune(key)
		if r == utf8.RuneError && size == 1 {
			fmt.Fprintf(&text, `\x%02x`, key[0])
		} else {
			text.Write(key[:size])
		}
		key = key[size:]
	}
	return text.String()
}
