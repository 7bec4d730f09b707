package gate

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"requorum/internal/api"
)

// errNotSent has the only words after which etcd's Go client sends a write again. It must never be
// the answer to a write that reached etcd.
var errNotSent = status.Error(codes.Unavailable, "there is no connection available")

var errManaged = status.Error(codes.PermissionDenied, "requorum: the operator manages this cluster's members, leader and version")

// Unary is the gate for single calls. A kind of call that it does not know is treated as a read.
func (g *Gate) Unary(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	switch r := req.(type) {
	case *pb.StatusRequest:
		return handler(ctx, req)
	case *pb.MemberAddRequest, *pb.MemberRemoveRequest, *pb.MemberUpdateRequest, *pb.MemberPromoteRequest,
		*pb.MoveLeaderRequest, *pb.DowngradeRequest:
		return nil, errManaged
	case *pb.PutRequest, *pb.DeleteRangeRequest, *pb.LeaseGrantRequest, *pb.LeaseRevokeRequest:
		return g.write(ctx, req, handler)
	case *pb.TxnRequest:
		if !txn.IsTxnReadonly(r) {
			return g.write(ctx, req, handler)
		}
	}
	if err := g.Enter(ctx); err != nil {
		return nil, refuse(ctx, err)
	}
	readLocally(req)
	reply, err := handler(ctx, req)
	if shut := g.push(ctx); shut != nil {
		return nil, refuse(ctx, shut)
	}
	return reply, err
}

// write runs a call that succeeds only by being committed, and so is its own proof.
func (g *Gate) write(ctx context.Context, req any, handler grpc.UnaryHandler) (any, error) {
	if err := g.Await(ctx, patience); wantsNoLeader(ctx, err) {
		return nil, rpctypes.ErrGRPCNoLeader
	} else if err != nil {
		return nil, errNotSent
	}
	proposed := api.Now()
	reply, err := handler(ctx, req)
	check := g.leave
	switch {
	case err == nil && g.raft.InTerm():
		g.proof.record(proposed)
	case err == nil:
		// The term changed meanwhile. The write stands if a later entry does.
		check = func(ctx context.Context) error {
			if err := g.proof.since(ctx, api.Now()); err != nil {
				return err
			}
			return g.leave(ctx)
		}
	case status.Code(err) != codes.Unavailable && ctx.Err() == nil:
		// etcd refuses some writes from its own state, which may be stale.
		check = g.push
	case g.LeaseLeft() > 0:
		return nil, err // it shows nothing, and so needs no proof
	}
	if shut := check(ctx); shut != nil {
		return nil, status.Errorf(codes.Unavailable, "requorum: the write's outcome is unknown: %v", shut)
	}
	return reply, err
}

// readLocally spares etcd a second round with the leader. The gate has made the read linearizable,
// whatever the client asked for.
func readLocally(req any) {
	switch r := req.(type) {
	case *pb.RangeRequest:
		r.Serializable = true
	case *pb.TxnRequest:
		for _, op := range slices.Concat(r.Success, r.Failure) {
			op.GetRequestRange().Serializable = true
		}
	}
}

// refuse turns a reason into an error after which etcd's clients try again, elsewhere if they can.
func refuse(ctx context.Context, why error) error {
	if wantsNoLeader(ctx, why) {
		return rpctypes.ErrGRPCNoLeader
	}
	return status.Errorf(codes.Unavailable, "requorum: %v", why)
}

// wantsNoLeader reports whether the client asked to be told, in etcd's words, of a missing leader.
func wantsNoLeader(ctx context.Context, why error) bool {
	return errors.Is(why, errNoLeader) &&
		slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
}
