package etcdhooks

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// VetEntries has the server ask before it applies each committed request. One that vet refuses changes
// nothing, and fails with that error. Every member must get the same answer. Any other request is then
// committed to the database whole, and fails for lack of space only if it changed nothing. applied follows it, before its reply.
// inner may stand between those steps and etcd's own applier.
func VetEntries(s *etcdserver.EtcdServer, inner func(apply.UberApplier) apply.UberApplier, vet func(*pb.InternalRaftRequest) error, applied func(*pb.InternalRaftRequest)) {
	index := field[cindex.ConsistentIndexer](s, "consistIndex")
	before := beforeEntry{*index, s, field[apply.UberApplier](s, "uberApply"), inner, vet, applied}
	before.wrap() // for the entries that a boot replays, and the database has already
	*index = before
}

// beforeEntry wraps the applier anew when needed, since the last step of a snapshot's install replaces it.
type beforeEntry struct {
	cindex.ConsistentIndexer
	server  *etcdserver.EtcdServer
	applier *apply.UberApplier
	inner   func(apply.UberApplier) apply.UberApplier
	vet     func(*pb.InternalRaftRequest) error
	applied func(*pb.InternalRaftRequest)
}

func (b beforeEntry) wrap() {
	if _, wrapped := (*b.applier).(vettedApplier); !wrapped {
		*b.applier = vettedApplier{b.inner(*b.applier), b.server, b.vet, b.applied}
	}
}

func (b beforeEntry) SetConsistentApplyingIndex(index, term uint64) {
	b.wrap()
	b.ConsistentIndexer.SetConsistentApplyingIndex(index, term)
}

type vettedApplier struct {
	apply.UberApplier
	server  *etcdserver.EtcdServer
	vet     func(*pb.InternalRaftRequest) error
	applied func(*pb.InternalRaftRequest)
}

func (a vettedApplier) Apply(r *apply.InternalRaftRequestWrapper, fresh membership.ShouldApplyV3) *apply.Result {
	// etcd panics at the name of a member that it never had, also when it replays an entry that it has applied.
	if named := r.ClusterMemberAttrSet; named != nil && !a.server.IsMemberExist(types.ID(named.Member_ID)) {
		return &apply.Result{}
	}
	if !fresh {
		return a.UberApplier.Apply(r, fresh)
	}
	if err := a.vet(r.InternalRaftRequest); err != nil {
		return &apply.Result{Err: err}
	}
	if r.LeaseCheckpoint != nil {
		saveAtOnce(a.server.Backend(), r.LeaseCheckpoint)
	}
	result := a.UberApplier.Apply(r, fresh)
	a.applied(r.InternalRaftRequest)
	// etcd applies the write that crosses the quota, and then fails it to raise the alarm. Later ones get no reply made.
	if result != nil && errors.Is(result.Err, etcderrors.ErrNoSpace) && result.Resp.ProtoReflect().IsValid() {
		result.Err = nil
		a.server.GoAttach(a.raiseNoSpace)
	}
	return result
}

func (a vettedApplier) raiseNoSpace() {
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: uint64(a.server.MemberID())}
	_, _ = a.server.Alarm(*field[context.Context](a.server, "ctx"), alarm) // or the next write raises it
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
