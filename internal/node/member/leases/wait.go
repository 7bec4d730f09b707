package leases

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/node/etcddb"
)

// After an override, a client may believe in a lease that the database does not show, and the database may show one that was
// released. So nothing is granted, renewed or put under a lease until all of those have run out (rule 10). The wait is
// etcddb.WaitLease. Every database of the new history begins with it, so a member that is behind can only refuse for too long.

// WaitLeft is the most that is left of the wait, or zero once it has ended.
func (l *Lessor) WaitLeft() time.Duration {
	wait := l.Lookup(etcddb.WaitLease)
	if wait == nil {
		return 0
	}
	logged := cmp.Or(l.clock.Logged(wait), ttlOf(wait))
	return max(min(logged, wait.Remaining().Round(time.Second)), time.Second) // only the leader counts down
}

// refusal is nil once the wait has ended.
func (l *Lessor) refusal() error {
	if left := l.WaitLeft(); left > 0 {
		return status.Errorf(codes.Unavailable, "requorum: after an override or a restore, leases and locks are refused until every earlier lease has ended: up to %s more", left)
	}
	return nil
}

// awaitsOldLeases reports whether a lease is the wait, and must outlast others. They could otherwise be renewed.
func (l *Lessor) awaitsOldLeases(expired *lease.Lease) bool {
	return expired.ID == etcddb.WaitLease && len(l.Leases()) > 1
}

// OutsideWait refuses what the wait forbids, and hides its lease from the tenant.
func (ls *Leases) OutsideWait(handler grpc.UnaryHandler) grpc.UnaryHandler {
	const hidden = int64(etcddb.WaitLease)
	return func(ctx context.Context, req any) (any, error) {
		if usesLease(req) || asksWhoIsAhead(req, ls.etcd.KV().FirstRev) {
			if err := ls.lessor.refusal(); err != nil {
				return nil, err
			}
		}
		if grant, ok := req.(*pb.LeaseGrantRequest); ok && grant.ID == hidden {
			return nil, status.Errorf(codes.InvalidArgument, "requorum: the lease ID %x is reserved", hidden)
		}
		if revoke, ok := req.(*pb.LeaseRevokeRequest); ok && revoke.ID == hidden {
			return nil, rpctypes.ErrGRPCLeaseNotFound
		}
		reply, err := handler(ctx, req)
		if list, ok := reply.(*pb.LeaseLeasesResponse); ok && list != nil {
			list.Leases = slices.DeleteFunc(list.Leases, func(l *pb.LeaseStatus) bool { return l.ID == hidden })
		}
		return reply, err
	}
}

// usesLease reports whether a call may grant a lease or put a key under one. Either branch of a transaction counts.
func usesLease(req any) bool {
	switch r := req.(type) {
	case *pb.LeaseGrantRequest, *v3lockpb.LockRequest, *v3electionpb.CampaignRequest, *v3electionpb.ProclaimRequest:
		return true
	case *pb.PutRequest:
		return r.GetLease() != 0 || r.GetIgnoreLease()
	case *pb.TxnRequest:
		leased := func(op *pb.RequestOp) bool { return usesLease(op.GetRequestPut()) || usesLease(op.GetRequestTxn()) }
		return slices.ContainsFunc(r.GetSuccess(), leased) || slices.ContainsFunc(r.GetFailure(), leased)
	}
	return false
}

// asksWhoIsAhead reports whether a call reads the keys that were made or changed up to a revision that is older than the history.
// etcd's clients take a lock, or the lead, once that finds none, and the holder's key may have been lost or renumbered.
func asksWhoIsAhead(req any, firstRevision func() int64) bool {
	switch r := req.(type) {
	case *pb.RangeRequest:
		older := func(bound int64) bool { return bound > 0 && bound < firstRevision() }
		return older(r.GetMaxCreateRevision()) || older(r.GetMaxModRevision())
	case *pb.TxnRequest:
		return slices.ContainsFunc(slices.Concat(r.GetSuccess(), r.GetFailure()), func(op *pb.RequestOp) bool {
			return asksWhoIsAhead(op.GetRequestRange(), firstRevision) || asksWhoIsAhead(op.GetRequestTxn(), firstRevision)
		})
	}
	return false
}
