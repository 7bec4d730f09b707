package livegate

import (
	"context"
	"errors"
	"net/http"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"requorum/internal/core/gate"
	"requorum/internal/node/fatal"
	"requorum/internal/wire/api"
	"requorum/internal/wire/proxied"
)

// ErrNotSent has the only words after which etcd's Go client sends a write again. It must never be
// the answer to a write that reached etcd.
var ErrNotSent = status.Error(codes.Unavailable, proxied.NotSent)

var errManaged = status.Error(codes.PermissionDenied, "requorum: the operator manages this cluster's members, leader and version")

// Unary is the gate for single calls. A kind of call that it does not know is treated as a read.
func (g *Gate) Unary(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	switch req.(type) {
	case *pb.StatusRequest:
		return handler(ctx, req)
	case *pb.MemberAddRequest, *pb.MemberRemoveRequest, *pb.MemberUpdateRequest, *pb.MemberPromoteRequest,
		*pb.MoveLeaderRequest, *pb.DowngradeRequest:
		return nil, errManaged
	}
	if err := fatal.Request(req); err != nil {
		return nil, err
	}
	spellOutReads(req)
	if Changes(req) {
		return g.write(ctx, req, handler)
	}
	if err := g.Enter(ctx); err != nil {
		return nil, Refuse(ctx, err)
	}
	readLocally(req)
	reply, err := handler(context.WithValue(withoutLeader(ctx), TenantWrite{}, true), req) // etcd reads users and alarms by an entry
	if shut := g.match(ctx, reply, Patience); shut != nil {
		return nil, Refuse(ctx, shut)
	}
	if shut := g.Leave(ctx); shut != nil {
		return nil, Refuse(ctx, shut)
	}
	return reply, err
}

// Changes reports whether a call goes through the log to change something.
func Changes(req any) bool {
	switch r := req.(type) {
	case *pb.TxnRequest:
		return !txn.IsTxnReadonly(r)
	case *pb.AlarmRequest:
		return r.Action != pb.AlarmRequest_GET
	case *pb.PutRequest, *pb.DeleteRangeRequest, *pb.CompactionRequest, *pb.LeaseGrantRequest, *pb.LeaseRevokeRequest,
		*v3lockpb.LockRequest, *v3lockpb.UnlockRequest,
		*v3electionpb.CampaignRequest, *v3electionpb.ProclaimRequest, *v3electionpb.ResignRequest,
		*pb.AuthEnableRequest, *pb.AuthDisableRequest,
		*pb.AuthUserAddRequest, *pb.AuthUserDeleteRequest, *pb.AuthUserChangePasswordRequest, *pb.AuthUserGrantRoleRequest, *pb.AuthUserRevokeRoleRequest,
		*pb.AuthRoleAddRequest, *pb.AuthRoleDeleteRequest, *pb.AuthRoleGrantPermissionRequest, *pb.AuthRoleRevokePermissionRequest:
		return true
	}
	return false
}

func queuesUp(req any) bool {
	switch req.(type) {
	case *v3lockpb.LockRequest, *v3electionpb.CampaignRequest:
		return true
	}
	return false
}

// write runs a call that succeeds only by being committed, and so is a round itself.
func (g *Gate) write(ctx context.Context, req any, handler grpc.UnaryHandler) (any, error) {
	if err := g.hold(ctx, Patience); wantsNoLeader(ctx, err) {
		return nil, rpctypes.ErrGRPCNoLeader
	} else if err != nil {
		return nil, ErrNotSent
	}
	began := api.Now()
	round, err := g.beginWrite()
	if err != nil {
		return nil, status.Errorf(codes.ResourceExhausted, "requorum: %v", err)
	}
	running := context.WithValue(withoutLeader(ctx), TenantWrite{}, true)
	if queuesUp(req) { // it waits for as long as a stream may
		var end context.CancelCauseFunc
		running, end = g.whileOpen(running)
		defer end(nil)
	}
	reply, err := handler(running, req)
	if shut, ended := errors.AsType[shutError](context.Cause(running)); ended {
		return nil, UnknownOutcome(shut)
	}
	if err == nil {
		g.applied(round, began)
	} else if (status.Code(err) == codes.Unavailable || ctx.Err() != nil) && g.LeaseLeft() > 0 {
		return nil, err // it shows nothing, and so needs no round
	}
	if shut := g.match(ctx, reply, Patience); shut != nil {
		return nil, UnknownOutcome(shut)
	}
	if err == nil && g.try(&round, g.etcd.Terms()) == nil {
		return reply, nil
	}
	// The term may have changed meanwhile, or etcd refused the write from its own state, which is a read.
	if shut := g.pass(ctx, round); shut != nil {
		return nil, UnknownOutcome(shut)
	}
	return reply, err
}

func UnknownOutcome(why error) error {
	return status.Errorf(codes.Unavailable, "%s: %v", proxied.Unknown, why)
}

// HTTP is the gate for plain HTTP requests that show no keys, such as /health and /metrics.
func (g *Gate) HTTP(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := g.Enter(r.Context()); err != nil {
			http.Error(w, "requorum: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// spellOutReads replaces two defaults that etcd honours only in part. With a sort and no order it sorts what the
// limit has left, and with a negative revision it reads each part of a stream at the newest.
func spellOutReads(req any) {
	switch r := req.(type) {
	case *pb.RangeRequest:
		if r.SortTarget != pb.RangeRequest_KEY && r.SortOrder == pb.RangeRequest_NONE {
			r.SortOrder = pb.RangeRequest_ASCEND
		}
		r.Revision = max(r.Revision, 0)
	case *pb.TxnRequest:
		for _, op := range slices.Concat(r.Success, r.Failure) {
			if read := op.GetRequestRange(); read != nil {
				spellOutReads(read)
			} else if nested := op.GetRequestTxn(); nested != nil {
				spellOutReads(nested)
			}
		}
	}
}

// readLocally spares etcd a second round with the leader. The gate has made the read linearizable,
// whatever the client asked for.
func readLocally(req any) {
	switch r := req.(type) {
	case *pb.RangeRequest:
		r.Serializable = true
	case *pb.MemberListRequest:
		r.Linearizable = false
	case *pb.TxnRequest:
		for _, op := range slices.Concat(r.Success, r.Failure) {
			op.GetRequestRange().Serializable = true
		}
	}
}

// Refuse turns a reason into an error after which etcd's clients try again, elsewhere if they can.
func Refuse(ctx context.Context, why error) error {
	if wantsNoLeader(ctx, why) {
		return rpctypes.ErrGRPCNoLeader
	}
	return status.Errorf(codes.Unavailable, "requorum: %v", why)
}

// wantsNoLeader reports whether the client asked to be told, in etcd's words, of a missing leader.
func wantsNoLeader(ctx context.Context, why error) bool {
	return errors.Is(why, gate.ErrNoLeader) &&
		slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
}

// withoutLeader keeps that request from etcd, which would fail a call at once, and end a watch after 3 s
// with no leader. Kubernetes then lists everything again. The gate says it, if a recovery does not come.
func withoutLeader(ctx context.Context) context.Context {
	if len(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey)) == 0 {
		return ctx
	}
	fields, _ := metadata.FromIncomingContext(ctx)
	fields.Delete(rpctypes.MetadataRequireLeaderKey)
	return metadata.NewIncomingContext(ctx, fields)
}

// TenantWrite marks the context of a call that has passed the gate. Its entries outlast a freeze.
type TenantWrite struct{}
