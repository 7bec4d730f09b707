package liveintake

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/intake"
	"requorum/internal/node/pace"
)

var (
	errTooManyConnections = errors.New("the member has as many connections as its cluster's limits allow")
	errTooManyStreams     = status.Error(codes.Unavailable, "requorum: this member has as many streams as it can keep")
)

// Limiter holds a member's clients to their cluster's limits.
type Limiter struct {
	limits atomic.Pointer[fleet.Limits]
	// Renewals have a count of their own, so that no number of other streams can cost a client its lease.
	connections, watches, streams, renewals count
	refusedWrites                           atomic.Int64

	mu        sync.Mutex
	allowance intake.Allowance
}

// count is how much of something the clients hold, and how often they have been refused more.
type count struct{ held, refused atomic.Int64 }

func (c *count) take(n, most int64) (taken bool) {
	for held := c.held.Load(); held+n <= most; held = c.held.Load() {
		if c.held.CompareAndSwap(held, held+n) {
			return true
		}
	}
	c.refused.Add(1)
	return false
}

// NewLimiter returns a limiter with its first limits.
func NewLimiter(limits fleet.Limits) *Limiter {
	l := new(Limiter)
	l.Set(limits)
	return l
}

// Set changes the limits. Connections and watches that are over the new ones stay until their clients end them.
func (l *Limiter) Set(limits fleet.Limits) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.limits.Store(&limits)
	l.allowance.Limit(limits)
}

// Limits returns those that are in force.
func (l *Limiter) Limits() fleet.Limits { return *l.limits.Load() }

func (l *Limiter) metersWrites() bool {
	limits := l.limits.Load()
	return limits.WritesPerSecond != 0 || limits.BytesPerSecond != 0
}

// Applied charges the cluster for an entry of its log, if that is a tenant's write.
func (l *Limiter) Applied(r *pb.InternalRaftRequest) {
	if !l.metersWrites() || r.Put == nil && r.Txn == nil && r.DeleteRange == nil && r.LeaseGrant == nil {
		return
	}
	bytes := proto.Size(r.Put) + proto.Size(r.Txn) + proto.Size(r.DeleteRange) + proto.Size(r.LeaseGrant)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.allowance.Applied(int64(bytes), now())
}

// Unary refuses a write that is over the limits, before it is proposed. A write that only deletes may be the release of a lock,
// which its client would not repeat, so it waits instead.
func (l *Limiter) Unary(next grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if !l.metersWrites() {
			return next(ctx, req, info, handler)
		}
		metered, givesUp := meteringOf(req)
		if !metered {
			return next(ctx, req, info, handler)
		}
		bytes := int64(proto.Size(req.(proto.Message)))
		for wait := l.begin(bytes, givesUp); wait > 0; wait = l.begin(bytes, givesUp) {
			if !givesUp {
				l.refusedWrites.Add(1)
				StepAside(ctx) // a refusal's time says nothing of the member's pace
				return nil, rpctypes.ErrGRPCRequestTooManyRequests
			}
			if !pace.Sleep(ctx, min(wait, lookAgain)) {
				return nil, status.FromContextError(ctx.Err()).Err()
			}
		}
		if queuesUp(req) {
			l.end(bytes)
		} else {
			defer l.end(bytes)
		}
		return next(ctx, req, info, handler)
	}
}

// lookAgain is how soon a deletion that waits finds out that the limits have been raised.
const lookAgain = time.Second

func (l *Limiter) begin(bytes int64, givesUp bool) (wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if wait = l.allowance.Wait(givesUp, now()); wait == 0 {
		l.allowance.Begin(bytes)
	}
	return wait
}

func (l *Limiter) end(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.allowance.End(bytes)
}

// meteringOf says whether the limits apply to a request, and whether all that it does is to give something up.
func meteringOf(req any) (metered, givesUp bool) {
	switch r := req.(type) {
	case *pb.TxnRequest:
		return !txn.IsTxnReadonly(r), !puts(r)
	case *pb.DeleteRangeRequest, *v3lockpb.UnlockRequest, *v3electionpb.ResignRequest:
		return true, true
	case *pb.PutRequest, *pb.LeaseGrantRequest, *v3electionpb.ProclaimRequest:
		return true, false
	}
	return queuesUp(req), false
}

// queuesUp reports whether a call may last long after its write has been applied.
func queuesUp(req any) bool {
	switch req.(type) {
	case *v3lockpb.LockRequest, *v3electionpb.CampaignRequest:
		return true
	}
	return false
}

func puts(r *pb.TxnRequest) bool {
	return slices.ContainsFunc(slices.Concat(r.GetSuccess(), r.GetFailure()), func(op *pb.RequestOp) bool {
		return op.GetRequestPut() != nil || op.GetRequestTxn() != nil && puts(op.GetRequestTxn())
	})
}

// OpenStream counts a stream until its close is called, or refuses it. etcd's clients try again after that error.
func (l *Limiter) OpenStream(method string) (closed func(), _ error) {
	streams := &l.streams
	if method == pb.Lease_LeaseKeepAlive_FullMethodName {
		streams = &l.renewals
	}
	if !streams.take(1, l.Limits().MostStreams()) {
		return nil, errTooManyStreams
	}
	return func() { streams.held.Add(-1) }, nil
}
