package etcdhooks

import (
	"maps"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// lateRemovals leaves a member's removal to the database's next commit, like any other entry. etcd would
// commit at once, only because its readers can't see an uncommitted deletion. That is two syncs for each
// member, one after the other, on the way to a recovery's first write.
type lateRemovals struct {
	membership.MembershipBackend
	// backend wraps raw, which is etcd's own.
	backend, raw backend.Backend

	mu sync.Mutex
	// members and removed stand in for the database while it may have a removal that readers can't see.
	members map[types.ID]*membership.Member
	removed map[types.ID]bool
}

func (l *lateRemovals) MustReadMembersFromBackend() (map[types.ID]*membership.Member, map[types.ID]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.members == nil {
		return l.MembershipBackend.MustReadMembersFromBackend()
	}
	return maps.Clone(l.members), maps.Clone(l.removed)
}

func (l *lateRemovals) MustDeleteMemberFromBackend(id types.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.members == nil {
		l.members, l.removed = l.MembershipBackend.MustReadMembersFromBackend()
	}
	delete(l.members, id)
	l.removed[id] = true

	tx, key := l.backend.BatchTx(), schema.BackendMemberKey(id)
	tx.LockInsideApply()
	defer tx.Unlock()
	WithoutCommit(l.raw, func() { tx.UnsafeDelete(schema.Members, key) })
	tx.UnsafePut(schema.MembersRemoved, key, []byte("removed"))
}

// WithoutCommit leaves deletions to the next commit of etcd's own backend, whose batch the caller has locked.
// Until then only the batch sees that the rows have gone.
func WithoutCommit(raw backend.Backend, deleteRows func()) {
	deletions := field[int](raw.BatchTx(), "pendingDeleteOperations")
	before := *deletions
	deleteRows()
	*deletions = before
}

// MustSaveMemberToBackend makes the database the one to read again.
func (l *lateRemovals) MustSaveMemberToBackend(m *membership.Member) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.MembershipBackend.MustSaveMemberToBackend(m)
	if l.members != nil {
		l.backend.ForceCommit()
		l.members, l.removed = nil, nil
	}
}
