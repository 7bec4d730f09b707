package member

import (
	"context"
	"errors"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/fatal"
	"requorum/internal/node/livegate"
	"requorum/internal/node/oldetcd"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// While a cluster is the copy of one that is being adopted, it changes only by the requests that it is fed, and its members
// pass their clients' calls to the old cluster (rule 21). The database says so, and so that outlasts restarts and recoveries.

// cutoverGrace is added to every lease at the opening. The old leader renews leases until it notices that it has no
// quorum, which takes two of its election time-outs.
const cutoverGrace = 10 * time.Second

var errFollowing = errors.New("requorum: this cluster is the copy of another until its cutover")

// learnFollowing reads a database that has just been opened, or has just been fed its last request.
func (l *tenantLessor) learnFollowing(be backend.Backend) {
	if etcddb.Follows(be, l.node.identity().UID) {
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
	l.node.cutOver.Store(new(time.Now()))
	l.relay.Store(nil)
	relay.Open()
}

func (l *tenantLessor) following() bool { return l.relay.Load() != nil }

// vetFed is asked before each request is applied. A copy's own compactions and revocations fail here.
func (l *tenantLessor) vetFed(r *pb.InternalRaftRequest) error {
	if r.GetHeader().GetID() != 0 && !l.following() {
		return nil
	}
	if l.following() && etcddb.OwnUpkeep(r) {
		return errFollowing
	}
	entry, _ := etcdhooks.ConsistentIndex(l.node.EtcdServer).ConsistentApplyingIndex()
	err := etcddb.TakeFed(l.node.sums.Backend(), r, fleet.Index(entry))
	if mark, _ := etcddb.MarkOf(r); mark.Opens {
		l.learnFollowing(l.node.sums.Backend())
	}
	return err
}

func (m *member) followingCalls(mux *http.ServeMux) {
	api.FeedCopy.Handle(mux, m.feedCopy)
	api.RelayTo.Handle(mux, m.relayTo)
	api.PartRelay.Handle(mux, m.partRelay)
	api.NoteOld.Handle(mux, m.noteOld)
	api.AskCopy.Handle(mux, m.askCopy)
}

func (m *member) askCopy(_ context.Context, id fleet.Identity) (word api.CopyWord, _ error) {
	if err := m.expectBooted(id); err != nil {
		return word, err
	} else if m.mayBeEmpty() {
		return word, fleet.Refuse(fleet.Behind, "%s has yet to get its cluster's data", m.Identity.Volume)
	}
	if relay := m.lessor.relay.Load(); relay != nil {
		source, old, _ := relay.Source()
		return api.CopyWord{Follows: true, Source: source, OldID: old, Dismissed: readDismissed(m.Volume)}, nil
	}
	return api.CopyWord{Opened: etcddb.CutOver(m.node.sums.Backend())}, nil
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
		if err := m.proposeFed(ctx, data); err != nil {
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
			if m.lessor.clock.Logged(l) != 0 {
				state.Checkpointed = append(state.Checkpointed, int64(l.ID))
			}
		}
	}
	return state, nil
}

// proposeFed names its term, so that no other leader is passed the request. Nothing fed can then come between an opening's check and its entry.
func (m *member) proposeFed(ctx context.Context, data []byte) error {
	m.lessor.feeding.Lock()
	defer m.lessor.feeding.Unlock()
	term := m.lessor.leadsIn()
	if term == 0 {
		return fleet.Refuse(fleet.NotLeader, "%s has yet to begin its term, or has lost it", m.Identity.Volume)
	}
	r := new(pb.InternalRaftRequest)
	if err := proto.Unmarshal(data, r); err != nil {
		return err
	}
	if mark, _ := etcddb.MarkOf(r); mark.Opens && mark.After != 0 {
		if err := m.node.Barrier(ctx); err != nil {
			return err
		} else if note := etcddb.Following(m.node.sums.Backend()); note == nil || note.Link != mark.After {
			return nil // the answer shows how the copy stands
		}
	}
	// The old cluster has put it in order with its leases and logins already.
	return m.node.port.enter(&proposal{ctx: ctx}, func(ctx context.Context) error {
		return m.node.port.Node.Step(ctx, &raftpb.Message{Type: raftpb.MsgProp.Enum(), Term: new(uint64(term)), Entries: []*raftpb.Entry{{Data: data}}})
	})
}

func (m *member) relayTo(_ context.Context, req api.RelayRequest) (reply api.RelayReply, _ error) {
	if err := m.expectBooted(req.Identity); err != nil {
		return reply, err
	} else if len(req.Source.Endpoints) == 0 {
		return reply, fleet.Refuse(fleet.Invalid, "the old cluster has no address")
	}
	if relay := m.lessor.relay.Load(); relay != nil {
		users, _ := m.node.AuthStore().UserList(nil) // it never fails
		reply.Wants = relay.Certify(req.Logins, req.LoginsSum, req.HasLogins && m.node.AuthStore().IsAuthEnabled(), users.GetUsers())
		reply.Fresh = m.awaitsOldCluster()
		relay.Expect(req.OldPeers)
		reply.InUse = relay.Point(req.Source, req.OldID, req.TrueProgress)
		if req.Hold > 0 {
			relay.Hold(req.Hold)
		}
	}
	return reply, nil
}

func (m *member) partRelay(ctx context.Context, req api.PartRequest) (none rpc.None, _ error) {
	if err := m.expectBooted(req.Identity); err != nil {
		return none, err
	}
	err := m.node.Barrier(ctx) // so that it knows of the last compaction, which its watches must be moved past
	if relay := m.lessor.relay.Load(); relay != nil {
		relay.Part(ctx, req.Hold)
		err = errors.Join(err, writeDismissed(m.Volume, req.Old))
	}
	return none, err
}

func (m *member) noteOld(_ context.Context, req api.NoteOldRequest) (none rpc.None, _ error) {
	if err := m.expectBooted(req.Identity); err != nil {
		return none, err
	}
	return none, writeDismissed(m.Volume, req.Old)
}

// awaitsOldCluster reports whether the member has yet to be told where to pass its calls.
func (m *member) awaitsOldCluster() bool {
	relay := m.lessor.relay.Load()
	if relay == nil {
		return false
	}
	_, _, pointed := relay.Source()
	return !pointed
}

// mayBeEmpty reports whether the member may lack the database that says whether it follows. That comes before it learns of itself.
func (m *member) mayBeEmpty() bool { return m.node.isStranger() }

// catchUpFor has the member apply all that was committed before a call came. It fails as the gate would fail that call.
func (m *member) catchUpFor(ctx context.Context, changes bool) error {
	shut := m.gate.Enter(ctx)
	if shut == nil {
		return nil
	} else if refusal := livegate.Refuse(ctx, shut); !changes || errors.Is(refusal, rpctypes.ErrGRPCNoLeader) {
		return refusal
	}
	return livegate.ErrNotSent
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
		if _, ungated := req.(*pb.StatusRequest); !ungated && m.mayBeEmpty() {
			if err := m.catchUpFor(ctx, livegate.Changes(req)); err != nil {
				return nil, err
			}
		}
		if !m.lessor.following() || m.concernsMembers(ctx, req) {
			return next(ctx, req, info, handler)
		}
		if err := fatal.Request(req); err != nil {
			return nil, err
		}
		changes := livegate.Changes(req)
		// An old member answers most other reads from memory, even when it is fenced. So the member first makes sure that it has heard of any opening.
		if _, ranges := req.(*pb.RangeRequest); !changes && !ranges {
			if err := m.catchUpFor(ctx, false); err != nil {
				return nil, err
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
		ctx, watching := s.Context(), info.FullMethod == pb.Watch_Watch_FullMethodName
		// Another member may have opened already, and given the client a token that the old cluster would refuse.
		if m.mayBeEmpty() || m.lessor.following() {
			if err := m.catchUpFor(ctx, false); err != nil {
				return err
			}
		}
		if relay := m.relayFor(ctx, watching); relay != nil {
			relayed, leaving := s, clients.leavingFor(ctx)
			var part func(func())
			if watching {
				watches := newPartingWatches(s)
				defer m.moveOn(ctx, watches)
				relayed, part = watches, func(ask func()) { watches.partBy(ctx, m.compactedTo, ask) }
			}
			err := relay.Stream(leaving, relayed, info.FullMethod, part)
			if err != nil && leaving.Err() != nil {
				return errLeaving
			} else if !errors.Is(err, oldetcd.ErrOpened) {
				return err
			}
		}
		if m.mayHaveOldLogin(ctx) {
			return errOldLogin
		}
		return next(srv, s, info, handler)
	}
}

// errOldLogin makes etcd's clients log in again, and resume. etcd's own refusal would end their watches for good.
var errOldLogin = status.Error(codes.Unavailable, "requorum: the cluster has been cut over, and this stream has an invalid auth token")

// mayHaveOldLogin reports whether a call's token may be one that the old cluster gave out just before the cutover.
func (m *member) mayHaveOldLogin(ctx context.Context) bool {
	if at := m.node.cutOver.Load(); at == nil || time.Since(*at) > tokenIdle || !m.node.AuthStore().IsAuthEnabled() {
		return false
	}
	t, found := tokenOf(ctx)
	if !found {
		return false
	}
	signed, _ := m.signed(t)
	return !signed
}
