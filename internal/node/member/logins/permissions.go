package logins

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/livegate"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/oldetcd"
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

// askReplaces is what a member of release 0.1 asks of the others, before it lets a grant narrow a permission.
var askReplaces = rpc.New[peering.Ref, rpc.None]("peer/replaces-permissions", pki.Member)

func (l *Logins) answerReplaces(_ context.Context, ref peering.Ref) (none rpc.None, _ error) {
	return none, l.others.Expect(ref)
}

// ReplacingPermission makes a grant replace the role's old permission on that range, in one entry.
func (l *Logins) ReplacingPermission(grant grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		if r, grants := req.(*pb.AuthRoleGrantPermissionRequest); grants {
			etcddb.MarkReplacing(r, true)
		}
		return grant(ctx, req)
	}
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
