package etcddb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/sums"
)

// Since is how an earlier copy of a database stands.
type Since struct {
	Revision fleet.Revision
	// Users is the revision of its users and roles, and Leases has each one's TTL.
	Users  uint64
	Leases map[int64]int64
}

// ChangesSince emits requests that give an earlier copy a snapshot's keys, revisions and leases, and turn auth on if it has that.
// It refuses with fleet.Diverged if no requests can.
func ChangesSince(path string, since Since, emit func(*pb.InternalRaftRequest) error) error {
	return boltfile.View(path, func(f *boltfile.File) error {
		buckets, err := f.Buckets()
		if err != nil {
			return err
		}
		now, compacted, err := standingOf(f, buckets)
		switch {
		case err != nil:
			return err
		case compacted > since.Revision:
			return fleet.Refuse(fleet.Diverged, "the copy fell behind the old cluster's log, which has also compacted its history past the copy's revision %d", since.Revision)
		case max(now.Users, 1) != max(since.Users, 1):
			return fleet.Refuse(fleet.Diverged, "the copy fell behind the old cluster's log, and its users changed meanwhile")
		}
		c := changes{path: path, emit: emit, users: since.Users, has: map[int64]int64{}}
		maps.Copy(c.has, since.Leases)
		// That alone does not raise the users' revision. It changes nothing in a copy that has it on.
		err = f.Ascend(buckets[schema.Auth.String()], nil, func(key, value []byte) error {
			if bytes.Equal(key, schema.AuthEnabledKeyName) && bytes.Equal(value, []byte{1}) {
				c.request(&pb.InternalRaftRequest{AuthEnable: new(pb.AuthEnableRequest)})
			}
			return nil
		})
		if err != nil {
			return err
		}
		for _, id := range slices.Sorted(maps.Keys(now.Leases)) {
			if ttl, has := c.has[id]; has && ttl < now.Leases[id] {
				return fleet.Refuse(fleet.Diverged, "the copy fell behind the old cluster's log, and has the lease %x with a shorter TTL", id)
			}
			c.grant(id, now.Leases[id])
		}
		err = f.Ascend(buckets[schema.Key.String()], binary.BigEndian.AppendUint64(nil, uint64(since.Revision)), func(key, value []byte) error {
			return c.row(key, value, since.Revision)
		})
		if err != nil {
			return err
		}
		c.endRevision()
		for _, id := range slices.Sorted(maps.Keys(c.has)) {
			if _, lives := now.Leases[id]; !lives { // its keys have been deleted by now, so this makes no revision
				c.request(&pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: id}})
			}
		}
		if compacted > 0 {
			c.request(&pb.InternalRaftRequest{Compaction: &pb.CompactionRequest{Revision: int64(compacted)}})
		}
		return c.err
	})
}

func standingOf(f *boltfile.File, buckets map[string]boltfile.Bucket) (now Since, compacted fleet.Revision, err error) {
	now.Leases = map[int64]int64{}
	number := func(bucket string, name []byte) (n uint64) {
		err = cmp.Or(err, f.Ascend(buckets[bucket], nil, func(key, value []byte) error {
			if bytes.Equal(key, name) && len(value) >= 8 {
				n = binary.BigEndian.Uint64(value)
			}
			return nil
		}))
		return n
	}
	now.Users, compacted = number(schema.Auth.String(), schema.AuthRevisionKeyName), fleet.Revision(number(schema.Meta.String(), schema.ScheduledCompactKeyName))
	err = cmp.Or(err, f.Ascend(buckets[schema.Lease.String()], nil, func(_, value []byte) error {
		var l leasepb.Lease
		err := proto.Unmarshal(value, &l)
		now.Leases[l.ID] = l.TTL
		return err
	}))
	return now, compacted, err
}

// changes turns the rows of each revision into one transaction of root's.
type changes struct {
	emit  func(*pb.InternalRaftRequest) error
	path  string
	err   error
	users uint64
	// has is the copy's leases, after the requests so far.
	has      map[int64]int64
	revision fleet.Revision
	ops      []*pb.RequestOp
}

func (c *changes) request(r *pb.InternalRaftRequest) {
	if c.err == nil {
		r.Header = &pb.RequestHeader{Username: "root", AuthRevision: c.users}
		c.err = c.emit(r)
	}
}

func (c *changes) grant(id, ttl int64) {
	if _, has := c.has[id]; !has && id != 0 {
		c.has[id] = ttl
		c.request(&pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: id, TTL: ttl}})
	}
}

func (c *changes) row(key, value []byte, after fleet.Revision) error {
	kv, deleted, err := sums.ParseRow(key, value)
	revision, _, _ := sums.ParseRevision(key) // which ParseRow has checked
	if err != nil || kv == nil || revision <= after {
		return err
	}
	if revision != c.revision {
		c.endRevision()
		c.revision = revision
	}
	op := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: kv.Key, Value: kv.Value, Lease: kv.Lease}}}
	if deleted {
		op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: kv.Key}}
	}
	c.grant(kv.Lease, int64(fleet.OrdinaryLease/time.Second)) // if it has come and gone
	c.ops = append(c.ops, op)
	return c.err
}

func (c *changes) endRevision() {
	txn := &pb.TxnRequest{Success: c.ops}
	if c.ops = nil; proto.Size(txn) > joinAbove && slices.ContainsFunc(txn.Success, func(op *pb.RequestOp) bool { return op.GetRequestPut() == nil }) {
		txn.Success = joinDeletions(txn.Success, c.keysOfRevision())
	}
	if len(txn.Success) > 0 {
		c.request(&pb.InternalRaftRequest{Txn: txn})
	}
}

// joinAbove is the size of a transaction that is worth a pass over the whole snapshot.
const joinAbove = 1 << 20

// keysOfRevision returns, in order, every key that existed at some point of the current revision.
func (c *changes) keysOfRevision() []string {
	live := map[string]bool{}
	visit := func(key, value []byte) error {
		kv, deleted, err := sums.ParseRow(key, value)
		switch revision, _, _ := sums.ParseRevision(key); {
		case err != nil || kv == nil:
		case revision > c.revision:
			return boltfile.ErrEnough
		case deleted && revision < c.revision:
			delete(live, string(kv.Key))
		default:
			live[string(kv.Key)] = true
		}
		return err
	}
	c.err = cmp.Or(c.err, boltfile.View(c.path, func(f *boltfile.File) error { // one view reads each page once
		buckets, err := f.Buckets()
		return cmp.Or(err, f.Ascend(buckets[schema.Key.String()], nil, visit))
	}))
	return slices.Sorted(maps.Keys(live))
}

// joinDeletions makes one range of each run of deletions that passes over none of the keys.
func joinDeletions(ops []*pb.RequestOp, keys []string) (joined []*pb.RequestOp) {
	var run *pb.DeleteRangeRequest
	var next int
	for _, op := range ops {
		deletion := op.GetRequestDeleteRange()
		at, _ := slices.BinarySearch(keys, string(deletion.GetKey()))
		if run != nil && deletion != nil && at == next {
			run.RangeEnd = append(slices.Clip(deletion.Key), 0)
		} else {
			joined, run = append(joined, op), deletion
		}
		next = at + 1
	}
	return joined
}
