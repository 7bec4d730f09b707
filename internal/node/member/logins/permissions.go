package logins

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/livegate"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/oldetcd"
	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// errPermissionEnded makes etcd's clients create their watches again, each of which is then judged afresh.
var errPermissionEnded = status.Error(codes.Unavailable, "requorum: this stream's permissions have changed")

// whilePermitted ends a stream before it sends a key that its user may no longer read. etcd asks only when a watch is created.
func (l *Logins) whilePermitted(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(srv any, s grpc.ServerStream) error {
		users := l.etcd.AuthStore()
		enabled, revision := users.IsAuthEnabled(), users.Revision()
		ctx, end := context.WithCancelCause(s.Context())
		defer end(nil)
		err := handler(srv, vettedStream{livegate.StreamIn(ctx, s), func(message any) error {
			etcdhooks.Installs(l.etcd)
			changed := users.IsAuthEnabled() && (!enabled || users.Revision() != revision)
			if changed && !l.mayRead(ctx, oldetcd.KeysOf(message)) {
				end(errPermissionEnded)
			}
			return ctx.Err()
		}})
		if errors.Is(context.Cause(ctx), errPermissionEnded) {
			return errPermissionEnded
		}
		return err
	}
}

// OutsideInstalls fails a read that met the install of a snapshot. Its keys may be newer than the roles that it was judged by.
func (l *Logins) OutsideInstalls(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		if livegate.Changes(req) {
			return handler(ctx, req)
		}
		before := etcdhooks.Installs(l.etcd)
		reply, err := handler(ctx, req)
		if etcdhooks.Installs(l.etcd) != before {
			return nil, status.Error(codes.Unavailable, "requorum: this member took a snapshot from its leader during the read")
		}
		return reply, err
	}
}

// vettedStream sends only what vet passes.
type vettedStream struct {
	grpc.ServerStream
	vet func(message any) error
}

func (s vettedStream) SendMsg(m any) error {
	if err := s.vet(m); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(m)
}

func (l *Logins) mayRead(ctx context.Context, keys []*mvccpb.KeyValue) bool {
	if len(keys) == 0 {
		return true
	}
	user, err := l.etcd.AuthInfoFromCtx(ctx)
	return err == nil && user != nil && !slices.ContainsFunc(keys, func(kv *mvccpb.KeyValue) bool {
		return l.etcd.AuthStore().IsRangePermitted(user, kv.GetKey(), nil) != nil
	})
}

// askReplaces is answered by a member that applies etcddb.MarkReplacing's grants. Release 9e8158b lacks the call.
var askReplaces = rpc.New[peering.Ref, rpc.None]("peer/replaces-permissions", pki.Member)

// replacing has the IDs of the members that have answered it.
var replacing sync.Map

const askReplacesEvery = 5 * time.Second

var errNotAllReplace = status.Error(codes.Unavailable, "requorum: this grant narrows a permission, which needs every member to be upgraded, and to have answered this one since it started")

func (l *Logins) answerReplaces(_ context.Context, ref peering.Ref) (none rpc.None, _ error) {
	return none, l.others.Expect(ref)
}

// askWhoReplaces asks the members that have yet to answer, and reports whether none is left.
func (l *Logins) askWhoReplaces(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, peering.AskWait)
	defer cancel()
	var unknown atomic.Bool
	l.others.Each(func(address string, ref peering.Ref) {
		if _, known := replacing.Load(ref.Member); known {
			return
		}
		if _, err := askReplaces.Call(ctx, l.others.Client, address, ref); err != nil {
			unknown.Store(true)
		} else {
			replacing.Store(ref.Member, nil)
		}
	})
	return !unknown.Load()
}

// learnWhoReplaces asks ahead of need, so that a member which fails later holds no grant up.
func (l *Logins) learnWhoReplaces(ctx context.Context) {
	for pace.Sleep(ctx, askReplacesEvery) {
		l.askWhoReplaces(ctx)
	}
}

// ReplacingPermission makes a grant replace the role's old permission on that range, in one entry. A member that
// would apply that as stock etcd does would differ from the others, so with one, such a grant is refused.
func (l *Logins) ReplacingPermission(grant grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		r, grants := req.(*pb.AuthRoleGrantPermissionRequest)
		if !grants {
			return grant(ctx, req)
		}
		all := l.askWhoReplaces(ctx)
		if !all && etcddb.LeavesOldRights(l.permissionsOf(r.Name), r.Perm) {
			return nil, errNotAllReplace
		}
		etcddb.MarkReplacing(r, all)
		return grant(ctx, r)
	}
}

func (l *Logins) permissionsOf(role string) []*authpb.Permission {
	tx := schema.NewAuthBackend(l.etcd.Logger(), l.etcd.Backend()).ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	return tx.UnsafeGetRole(role).GetKeyPermission()
}

// MayRenew is etcd's rule, by the users that this member has applied. etcd itself words any refusal.
func (l *Logins) MayRenew(ctx context.Context, held *lease.Lease) bool {
	users := l.etcd.AuthStore()
	if !users.IsAuthEnabled() {
		return true
	}
	user, err := l.etcd.AuthInfoFromCtx(ctx)
	if err != nil || user == nil {
		return false
	}
	denied := func(key string) bool { return users.IsPutPermitted(user, []byte(key)) != nil }
	return users.IsAdminPermitted(user) == nil || !slices.ContainsFunc(held.Keys(), denied)
}
