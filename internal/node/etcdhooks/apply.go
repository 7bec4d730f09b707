package etcdhooks

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// VetEntries has the server ask before it applies each committed request. One that vet refuses changes
// nothing, and fails with that error. Every member must get the same answer. No commit of the database then has a part of a request.
func VetEntries(s *etcdserver.EtcdServer, vet func(*pb.InternalRaftRequest) error) {
	index := field[cindex.ConsistentIndexer](s, "consistIndex")
	*index = beforeEntry{*index, field[apply.UberApplier](s, "uberApply"), func(r *pb.InternalRaftRequest) error {
		err := vet(r)
		if err == nil && r.LeaseCheckpoint != nil {
			saveAtOnce(s.Backend(), r.LeaseCheckpoint)
		}
		return err
	}}
}

// saveAtOnce writes the rows that etcd is about to. It takes the lock for each lease, and a commit between
// two counts the whole entry as applied, so a member that ended then would never do the rest.
func saveAtOnce(be backend.Backend, r *pb.LeaseCheckpointRequest) {
	tx := be.BatchTx()
	tx.LockInsideApply()
	defer tx.Unlock()
	for _, c := range r.Checkpoints {
		if row := schema.MustUnsafeGetLease(tx, c.ID); row != nil {
			row.RemainingTTL = c.Remaining_TTL
			schema.MustUnsafePutLease(tx, row)
		}
	}
}

// beforeEntry wraps the applier anew when needed, since the last step of a snapshot's install replaces it.
type beforeEntry struct {
	cindex.ConsistentIndexer
	applier *apply.UberApplier
	vet     func(*pb.InternalRaftRequest) error
}

func (b beforeEntry) SetConsistentApplyingIndex(index, term uint64) {
	if _, wrapped := (*b.applier).(vettedApplier); !wrapped {
		*b.applier = vettedApplier{*b.applier, b.vet}
	}
	b.ConsistentIndexer.SetConsistentApplyingIndex(index, term)
}

type vettedApplier struct {
	apply.UberApplier
	vet func(*pb.InternalRaftRequest) error
}

func (a vettedApplier) Apply(r *apply.InternalRaftRequestWrapper, fresh membership.ShouldApplyV3) *apply.Result {
	if fresh {
		if err := a.vet(r.InternalRaftRequest); err != nil {
			return &apply.Result{Err: err}
		}
	}
	return a.UberApplier.Apply(r, fresh)
}
