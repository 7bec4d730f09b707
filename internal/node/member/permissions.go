package member

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"requorum/internal/node/etcdhooks"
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
			if changed && !m.mayRead(ctx, keysOf(message)) {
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
		if changes(req) {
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

// keysOf returns those in a message of a stream that has no end of its own.
func keysOf(message any) (keys []*mvccpb.KeyValue) {
	switch r := message.(type) {
	case *pb.WatchResponse:
		for _, e := range r.Events {
			keys = append(keys, e.Kv)
		}
	case *v3electionpb.LeaderResponse:
		keys = append(keys, r.Kv)
	}
	return keys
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

// replacingPermission makes a grant replace the role's old permission on that range. etcd compares it only with
// the first that has the same first key, and otherwise keeps both. Its way of applying a grant can't change, since logs hold them.
func (m *member) replacingPermission(grant grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		r, grants := req.(*pb.AuthRoleGrantPermissionRequest)
		if !grants || r.Perm.GetPermType() == authpb.Permission_READWRITE { // beside which the old one adds nothing
			return grant(ctx, req)
		}
		ctx = context.WithoutCancel(ctx) // so that a caller's timeout leaves no half of it. etcd bounds each step.
		reply, err := grant(ctx, req)
		if err != nil {
			return reply, err
		}
		if !slices.ContainsFunc(m.permissionsOf(r.Name), func(p *authpb.Permission) bool {
			return bytes.Equal(p.Key, r.Perm.GetKey()) && bytes.Equal(p.RangeEnd, r.Perm.GetRangeEnd()) && p.PermType != r.Perm.GetPermType()
		}) {
			return reply, nil
		}
		if reply, err = grant(context.WithValue(ctx, revokingFirst{}, true), req); err != nil {
			return nil, unknownOutcome(err)
		}
		return reply, nil
	}
}

// revokingFirst marks the context of a grant that must first take the range from its role.
type revokingFirst struct{}

// revokeFirst puts that into the grant's own message, so that no write and no round comes between them in the log.
func revokeFirst(grant *raftpb.Message) error {
	var r pb.InternalRaftRequest
	if err := proto.Unmarshal(grant.Entries[0].Data, &r); err != nil {
		return err
	}
	revocation, err := proto.Marshal(etcdhooks.RevocationBefore(&r))
	grant.Entries = slices.Insert(grant.Entries, 0, &raftpb.Entry{Data: revocation})
	return err
}

// keepRegrantsWhole shortens a leader's append that ends between the two, as one may for a follower that is far behind.
// Were the leader then lost, the revocation would be committed alone. The next append is rejected, and both come again.
// One that is alone is too large to come with its grant.
func keepRegrantsWhole(m *raftpb.Message) {
	const revokePermission = 1204 // a field of InternalRaftRequest
	last := len(m.Entries) - 1
	if m.GetType() != raftpb.MsgApp || last < 1 || m.Entries[last].GetType() != raftpb.EntryNormal || !hasField(m.Entries[last].Data, revokePermission) {
		return
	}
	if r := new(pb.InternalRaftRequest); proto.Unmarshal(m.Entries[last].Data, r) == nil && etcdhooks.PrecedesGrant(r) {
		m.Entries = m.Entries[:last]
	}
}

func (m *member) permissionsOf(role string) []*authpb.Permission {
	tx := schema.NewAuthBackend(m.node.Logger(), m.node.Backend()).ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	return tx.UnsafeGetRole(role).GetKeyPermission()
}
