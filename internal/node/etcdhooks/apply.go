package etcdhooks

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
)

// VetEntries has the server ask before it applies each committed request. One that vet refuses changes
// nothing, and fails with that error. Every member must get the same answer.
func VetEntries(s *etcdserver.EtcdServer, vet func(*pb.InternalRaftRequest) error) {
	index := field[cindex.ConsistentIndexer](s, "consistIndex")
	*index = beforeEntry{*index, field[apply.UberApplier](s, "uberApply"), vet}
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
