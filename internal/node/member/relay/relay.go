package relay

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"requorum/internal/node/fatal"
	"requorum/internal/node/livegate"
	"requorum/internal/node/liveintake"
	"requorum/internal/node/member/logins"
	"requorum/internal/node/oldetcd"
	"requorum/internal/wire/api"
)

// AwaitsOldCluster reports whether the member has yet to be told where to pass its calls.
func (c *Copy) AwaitsOldCluster() bool {
	relay := c.relay.Load()
	if relay == nil || c.standby.Load() {
		return false
	}
	_, _, pointed := relay.Source()
	return !pointed
}

// mayBeEmpty reports whether the member may lack the database that says whether it follows. That comes before it learns of itself.
func (c *Copy) mayBeEmpty() bool { return c.Member.IsStranger() }

// catchUpFor has the member apply all that was committed before a call came. It fails as the gate would fail that call.
func (c *Copy) catchUpFor(ctx context.Context, changes bool) error {
	shut := c.Gate.Enter(ctx)
	if shut == nil {
		return nil
	} else if refusal := livegate.Refuse(ctx, shut); !changes || errors.Is(refusal, rpctypes.ErrGRPCNoLeader) {
		return refusal
	}
	return livegate.ErrNotSent
}

// relayFor returns nil if the member answers a call itself.
func (c *Copy) relayFor(ctx context.Context, reads bool) *oldetcd.Relay {
	relay := c.relay.Load()
	if relay == nil || reads && len(metadata.ValueFromIncomingContext(ctx, api.ReadCopyHeader)) > 0 {
		return nil
	}
	return relay
}

// Unary stands before all else that a single call passes.
func (c *Copy) Unary(next grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if _, ungated := req.(*pb.StatusRequest); !ungated && c.mayBeEmpty() {
			if err := c.catchUpFor(ctx, livegate.Changes(req)); err != nil {
				return nil, err
			}
		}
		if !c.Following() || c.concernsMembers(ctx, req) {
			return next(ctx, req, info, handler)
		}
		if c.standby.Load() {
			return c.refuseAsStandby(ctx, req, func() (any, error) { return next(ctx, req, info, handler) })
		}
		if err := fatal.Request(req); err != nil {
			return nil, err
		}
		changes := livegate.Changes(req)
		// An old member answers most other reads from memory, even when it is fenced. So the member first makes sure that it has heard of any opening.
		if _, ranges := req.(*pb.RangeRequest); !changes && !ranges {
			if err := c.catchUpFor(ctx, false); err != nil {
				return nil, err
			}
		}
		if relay := c.relayFor(ctx, !changes); relay != nil {
			liveintake.StepAside(ctx) // the old cluster sets the pace, and a lock may wait there for good
			if reply, err := relay.Unary(ctx, info.FullMethod, req, changes); !errors.Is(err, oldetcd.ErrOpened) {
				return reply, err
			}
		}
		return next(ctx, req, info, handler)
	}
}

// concernsMembers reports whether a call is about the members that the client has dialled, and not about their data.
func (c *Copy) concernsMembers(ctx context.Context, req any) bool {
	switch req.(type) {
	case *pb.MemberListRequest, *pb.MemberAddRequest, *pb.MemberRemoveRequest, *pb.MemberUpdateRequest, *pb.MemberPromoteRequest,
		*pb.MoveLeaderRequest, *pb.DowngradeRequest, *pb.DefragmentRequest:
		return true
	case *pb.StatusRequest, *pb.HashKVRequest:
		return c.Member.DialledByOwnAddress(ctx)
	}
	return false
}

// Passer passes a client's stream on to the old cluster, until either side ends it.
type Passer func(old *oldetcd.Relay, s grpc.ServerStream, method string) error

// Stream is Unary for streams.
func (c *Copy) Stream(pass Passer, next grpc.StreamServerInterceptor) grpc.StreamServerInterceptor {
	return func(srv any, s grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		ctx, watching := s.Context(), info.FullMethod == pb.Watch_Watch_FullMethodName
		// Another member may have opened already, and given the client a token that the old cluster would refuse.
		if c.mayBeEmpty() || c.Following() {
			if err := c.catchUpFor(ctx, false); err != nil {
				return err
			}
		}
		if c.standby.Load() && c.Following() {
			return errStandby
		}
		if relay := c.relayFor(ctx, watching); relay != nil {
			if err := pass(relay, s, info.FullMethod); !errors.Is(err, oldetcd.ErrOpened) {
				return err
			}
		}
		if c.mayHaveOldLogin(ctx) {
			return errOldLogin
		}
		return next(srv, s, info, handler)
	}
}

// errOldLogin makes etcd's clients log in again, and resume. etcd's own refusal would end their watches for good.
var errOldLogin = status.Error(codes.Unavailable, "requorum: the cluster has been cut over, and this stream has an invalid auth token")

// mayHaveOldLogin reports whether a call's token may be one that the old cluster gave out just before the cutover.
func (c *Copy) mayHaveOldLogin(ctx context.Context) bool {
	at := c.cutOver.Load()
	return at != nil && time.Since(*at) <= logins.TokenIdle && c.Etcd.AuthStore().IsAuthEnabled() && c.Logins.HasForeignToken(ctx)
}

var errStandby = status.Error(codes.FailedPrecondition, "requorum: this cluster is a standby, and serves no client until it is promoted")

// refuseAsStandby first makes sure that the member has heard of any promotion. It answers a read that asks for the copy, as `verify` does.
func (c *Copy) refuseAsStandby(ctx context.Context, req any, answer func() (any, error)) (any, error) {
	_, reads := req.(*pb.RangeRequest)
	if err := c.catchUpFor(ctx, livegate.Changes(req)); err != nil {
		return nil, err
	} else if c.relayFor(ctx, reads) != nil {
		return nil, errStandby
	}
	return answer()
}
