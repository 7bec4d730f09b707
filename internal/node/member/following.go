package member

import (
	"context"
	"errors"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/livegate"
	"requorum/internal/node/oldetcd"
	"requorum/internal/wire/api"
)

// While a cluster is the copy of one that is being adopted, it changes only by the requests that it is fed, and its members
// pass their clients' calls to the old cluster (rule 21). The database says so, and so that outlasts restarts and recoveries.

// cutoverGrace is added to every lease at the opening. The old leader renews leases until it notices that it has no
// quorum, which takes two of its election time-outs.
const cutoverGrace = 10 * time.Second

var errFollowing = errors.New("requorum: this cluster is the copy of another until its cutover")

// learnFollowing reads a database that has just been opened, or has just been fed its last request.
func (l *tenantLessor) learnFollowing(be backend.Backend) {
	if note := etcddb.Following(be); note != nil && note.Of == l.node.identity().UID {
		l.relay.CompareAndSwap(nil, oldetcd.NewRelay())
		return
	}
	relay := l.relay.Load()
	if relay == nil {
		return
	}
	l.mu.Lock()
	if l.term != 0 { // the copy has heard of no renewal
		l.Lessor.Demote()
		l.Lessor.Promote(cutoverGrace)
	}
	l.noting, l.noted = nil, nil
	l.mu.Unlock()
	l.relay.Store(nil)
	relay.Open()
}

func (l *tenantLessor) following() bool { return l.relay.Load() != nil }

// vetFed is asked before each request is applied. A copy's own compactions and revocations fail here.
func (l *tenantLessor) vetFed(r *pb.InternalRaftRequest) error {
	if r.GetHeader().GetID() != 0 && !l.following() {
		return nil
	}
	mark, fed := etcddb.MarkOf(r)
	if !fed && l.following() && (r.Compaction != nil || r.LeaseRevoke != nil || r.LeaseCheckpoint != nil) {
		return errFollowing
	}
	entry, _ := etcdhooks.ConsistentIndex(l.node.EtcdServer).ConsistentApplyingIndex()
	err := etcddb.TakeFed(l.node.sums.Backend(), r, fleet.Index(entry))
	if mark.Opens {
		l.learnFollowing(l.node.sums.Backend())
	}
	return err
}

func (m *member) followingCalls(mux *http.ServeMux) {
	api.FeedCopy.Handle(mux, m.feedCopy)
	api.RelayTo.Handle(mux, m.relayTo)
}

func (m *member) feedCopy(ctx context.Context, req api.FeedCopyRequest) (none api.CopyState, _ error) {
	if err := m.expectBooted(req.Identity); err != nil {
		return none, err
	} else if !m.node.leads() || m.gate.Shut() != nil {
		return none, fleet.Refuse(fleet.NotLeader, "%s does not lead an open generation", m.Identity.Volume)
	}
	for _, data := range req.Requests {
		if ttl := leaseRequest(data).GetLeaseGrant().GetTTL(); ttl > 0 && ttl <= lease.MaxLeaseTTL {
			if err := m.awaitLeaseBound(ctx, time.Duration(ttl)*time.Second); err != nil {
				return none, err
			}
		}
		// The old cluster has put it in order with its leases and logins already.
		if err := m.node.port.enter(&proposal{ctx: ctx}, func(ctx context.Context) error { return m.node.port.Node.Propose(ctx, data) }); err != nil {
			return none, err
		}
	}
	if err := m.node.Barrier(ctx); err != nil {
		return none, err
	}
	state := api.CopyState{
		Copy: etcddb.Following(m.node.sums.Backend()), Revision: fleet.Revision(m.node.KV().Rev()),
		Users: m.node.AuthStore().Revision(), Full: m.node.alarmed(pb.AlarmType_NOSPACE),
	}
	if len(req.Requests) == 0 {
		state.Leases = map[int64]int64{}
		for _, l := range m.lessor.Leases() {
			state.Leases[int64(l.ID)] = l.TTL()
		}
	}
	return state, nil
}

func (m *member) relayTo(_ context.Context, req api.RelayRequest) (reply api.RelayReply, _ error) {
	if err := m.expectBooted(req.Identity); err != nil {
		return reply, err
	} else if len(req.Source.Endpoints) == 0 {
		return reply, fleet.Refuse(fleet.Invalid, "the old cluster has no address")
	}
	if relay := m.lessor.relay.Load(); relay != nil {
		reply.InUse = relay.Point(req.Source, req.TrueProgress)
		if req.Hold > 0 {
			relay.Hold(req.Hold)
		}
	}
	return reply, nil
}

// awaitsOldCluster reports whether the member has yet to be told where to pass its calls.
func (m *member) awaitsOldCluster() bool {
	relay := m.lessor.relay.Load()
	return relay != nil && !relay.Pointed()
}

// relayFor returns nil if the member answers a call itself.
func (m *member) relayFor(ctx context.Context, reads bool) *oldetcd.Relay {
	relay := m.lessor.relay.Load()
	if relay == nil || reads && len(metadata.ValueFromIncomingContext(ctx, api.ReadCopyHeader)) > 0 {
		return nil
	}
	return relay
}

// relaying stands before all else that a single call passes.
func (m *member) relaying(next grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if !m.lessor.following() || m.concernsMembers(ctx, req) {
			return next(ctx, req, info, handler)
		}
		changes := livegate.Changes(req)
		// An old member answers most other reads from memory, even when it is fenced. So the member first makes sure that it has heard of any opening.
		if _, ranges := req.(*pb.RangeRequest); !changes && !ranges {
			if err := m.gate.Enter(ctx); err != nil {
				return nil, livegate.Refuse(ctx, err)
			}
		}
		if relay := m.relayFor(ctx, !changes); relay != nil {
			if reply, err := relay.Unary(ctx, info.FullMethod, req, changes); !errors.Is(err, oldetcd.ErrOpened) {
				return reply, err
			}
		}
		return next(ctx, req, info, handler)
	}
}

// concernsMembers reports whether a call is about the members that the client has dialled, and not about their data.
func (m *member) concernsMembers(ctx context.Context, req any) bool {
	switch req.(type) {
	case *pb.MemberListRequest, *pb.MemberAddRequest, *pb.MemberRemoveRequest, *pb.MemberUpdateRequest, *pb.MemberPromoteRequest,
		*pb.MoveLeaderRequest, *pb.DowngradeRequest, *pb.DefragmentRequest:
		return true
	case *pb.StatusRequest, *pb.HashKVRequest:
		return m.dialledByOwnAddress(ctx)
	}
	return false
}

// relayingStreams is relaying for streams.
func (m *member) relayingStreams(clients *clientListener, next grpc.StreamServerInterceptor) grpc.StreamServerInterceptor {
	return func(srv any, s grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if relay := m.relayFor(s.Context(), info.FullMethod == pb.Watch_Watch_FullMethodName); relay != nil {
			ctx, end := context.WithCancel(s.Context())
			defer end()
			defer context.AfterFunc(clients.leaving, end)()
			var relayed grpc.ServerStream = streamIn{s, ctx}
			var part func(func())
			if info.FullMethod == pb.Watch_Watch_FullMethodName {
				watches := newPartingWatches(relayed)
				relayed, part = watches, func(ask func()) { watches.partBy(ctx, m.compactedTo, ask) }
			}
			err := relay.Stream(relayed, info.FullMethod, part)
			if err != nil && clients.leaving.Err() != nil {
				return livegate.Refuse(ctx, errors.New("this member is stopping"))
			} else if !errors.Is(err, oldetcd.ErrOpened) {
				return err
			}
		}
		return next(srv, s, info, handler)
	}
}
