package member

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
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/livegate"
	"requorum/internal/node/oldetcd"
	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// errPermissionEnded makes etcd's clients create their watches again, each of which is then judged afresh.
var errPermissionEnded = status.Error(codes.Unavailable, "requorum: this stream's permissions have changed")

// whilePermitted ends a stream before it sends a key that its user may no longer read. etcd asks only when a watch is created.
func (m *member) whilePermitted(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(srv any, s grpc.ServerStream) error {
		users := m.node.AuthStore()
		enabled, revision := users.IsAuthEnabled(), users.Revision()
		ctx, end := context.WithCancelCause(s.Context())
		defer end(nil)
		err := handler(srv, vettedStream{streamIn{s, ctx}, func(message any) error {
			etcdhooks.Installs(m.node.EtcdServer)
			changed := users.IsAuthEnabled() && (!enabled || users.Revision() != revision)
			if changed && !m.mayRead(ctx, oldetcd.KeysOf(message)) {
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

// outsideInstalls fails a read that met the install of a snapshot. Its keys may be newer than the roles that it was judged by.
func (m *member) outsideInstalls(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		if livegate.Changes(req) {
			return handler(ctx, req)
		}
		before := etcdhooks.Installs(m.node.EtcdServer)
		reply, err := handler(ctx, req)
		if etcdhooks.Installs(m.node.EtcdServer) != before {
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

func (m *member) mayRead(ctx context.Context, keys []*mvccpb.KeyValue) bool {
	if len(keys) == 0 {
		return true
	}
	user, err := m.node.AuthInfoFromCtx(ctx)
	return err == nil && user != nil && !slices.ContainsFunc(keys, func(kv *mvccpb.KeyValue) bool {
		return m.node.AuthStore().IsRangePermitted(user, kv.GetKey(), nil) != nil
	})
}

// askReplaces is answered by a member that applies etcddb.MarkReplacing's grants. Release 9e8158b lacks the call.
var askReplaces = rpc.New[peerRef, rpc.None]("peer/replaces-permissions", pki.Member)

// replacing has the IDs of the members that have answered it.
var replacing sync.Map

const askReplacesEvery = 5 * time.Second

var errNotAllReplace = status.Error(codes.Unavailable, "requorum: this grant narrows a permission, which needs every member to be upgraded, and to have answered this one since it started")

func (m *member) answerReplaces(_ context.Context, ref peerRef) (none rpc.None, _ error) {
	return none, m.expectPeer(ref)
}

// askWhoReplaces asks the members that have yet to answer, and reports whether none is left.
func (m *member) askWhoReplaces(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	var unknown atomic.Bool
	m.toPeers(func(address string, ref peerRef) {
		if _, known := replacing.Load(ref.Member); known {
			return
		}
		if _, err := askReplaces.Call(ctx, m.peers, address, ref); err != nil {
			unknown.Store(true)
		} else {
			replacing.Store(ref.Member, nil)
		}
	})
	return !unknown.Load()
}

// learnWhoReplaces asks ahead of need, so that a member which fails later holds no grant up.
func (m *member) learnWhoReplaces(ctx context.Context) {
	for pace.Sleep(ctx, askReplacesEvery) {
		m.askWhoReplaces(ctx)
	}
}

// replacingPermission makes a grant replace the role's old permission on that range, in one entry. A member that
// would apply that as stock etcd does would differ from the others, so with one, such a grant is refused.
func (m *member) replacingPermission(grant grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		r, grants := req.(*pb.AuthRoleGrantPermissionRequest)
		if !grants {
			return grant(ctx, req)
		}
		all := m.askWhoReplaces(ctx)
		if !all && etcddb.LeavesOldRights(m.permissionsOf(r.Name), r.Perm) {
			return nil, errNotAllReplace
		}
		etcddb.MarkReplacing(r, all)
		return grant(ctx, r)
	}
}

func (m *member) permissionsOf(role string) []*authpb.Permission {
	tx := schema.NewAuthBackend(m.node.Logger(), m.node.Backend()).ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	return tx.UnsafeGetRole(role).GetKeyPermission()
}
