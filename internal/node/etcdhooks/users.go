package etcdhooks

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// RevocationBefore returns the entry that takes a grant's range from its role, and that must go into the log
// directly before the grant. It has no ID, by which it is known. Any etcd applies it as a plain revocation.
func RevocationBefore(grant *pb.InternalRaftRequest) *pb.InternalRaftRequest {
	r := grant.GetAuthRoleGrantPermission()
	return &pb.InternalRaftRequest{
		Header:                   &pb.RequestHeader{Username: grant.GetHeader().GetUsername(), AuthRevision: grant.GetHeader().GetAuthRevision()},
		AuthRoleRevokePermission: &pb.AuthRoleRevokePermissionRequest{Role: r.GetName(), Key: r.GetPerm().GetKey(), RangeEnd: r.GetPerm().GetRangeEnd()},
	}
}

// PrecedesGrant reports whether RevocationBefore made a request.
func PrecedesGrant(r *pb.InternalRaftRequest) bool {
	return r.AuthRoleRevokePermission != nil && r.ID == 0 && r.GetHeader().GetID() == 0
}

// BridgeRegrants has nobody denied between a RevocationBefore and its grant. A check waits for the
// grant instead, up to limit. It needs VetEntries.
func BridgeRegrants(s *etcdserver.EtcdServer, limit time.Duration) {
	slot := field[auth.AuthStore](s, "authStore")
	users := &bridgedUsers{AuthStore: *slot, limit: limit}
	users.last.Store(newGap(0))
	*slot = users
}

// etcdsUsers returns the store that etcd made.
func etcdsUsers(s *etcdserver.EtcdServer) auth.AuthStore {
	if users, wrapped := s.AuthStore().(*bridgedUsers); wrapped {
		return users.AuthStore
	}
	return s.AuthStore()
}

type bridgedUsers struct {
	auth.AuthStore
	limit time.Duration
	last  atomic.Pointer[gap]
}

// gap is the time from a RevocationBefore until the next request has been applied.
type gap struct {
	context.Context
	end context.CancelFunc
}

func newGap(limit time.Duration) *gap {
	ctx, end := context.WithTimeout(context.Background(), limit)
	return &gap{ctx, end}
}

// applying returns what to call once the request has been applied. Only a grant is applied within a gap, and
// it checks no range. So the applier never waits, and judges every entry as stock etcd does.
func (u *bridgedUsers) applying(r *pb.InternalRaftRequest) (applied func()) {
	if r.AuthRoleGrantPermission != nil {
		return u.last.Load().end
	}
	u.last.Load().end()
	if PrecedesGrant(r) {
		u.last.Store(newGap(u.limit))
	}
	return func() {}
}

// judge repeats a refusal's check if it met a gap.
func (u *bridgedUsers) judge(user *auth.AuthInfo, check func(*auth.AuthInfo) error) error {
	for {
		before := u.last.Load()
		open := before.Err() == nil
		err, after := check(user), u.last.Load()
		if !open && after == before || !errors.Is(err, auth.ErrPermissionDenied) && !errors.Is(err, auth.ErrAuthOldRevision) {
			return err
		}
		<-after.Done()
		user = &auth.AuthInfo{Username: user.Username, Revision: u.Revision()}
	}
}

func (u *bridgedUsers) IsRangePermitted(user *auth.AuthInfo, key, end []byte) error {
	return u.judge(user, func(user *auth.AuthInfo) error { return u.AuthStore.IsRangePermitted(user, key, end) })
}

// IsPutPermitted is asked outside the log for a lease's renewal.
func (u *bridgedUsers) IsPutPermitted(user *auth.AuthInfo, key []byte) error {
	return u.judge(user, func(user *auth.AuthInfo) error { return u.AuthStore.IsPutPermitted(user, key) })
}
