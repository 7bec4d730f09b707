package member

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/member/leases"
	"requorum/internal/node/member/logins"
	"requorum/internal/node/mirrored"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// raftPort stands between etcd and its Raft node. It is how a member that keeps running can be frozen,
// and then hears nothing of the generation that it left (rules 13 and 14).
type raftPort struct {
	raft.Node
	pauses    pauses
	ticks     ticks
	unapplied unapplied
	unsaved   unsaved
	long      longEntries
	// knows reports whether a message with no term is from a member of that generation.
	knows   func(from fleet.MemberID, g fleet.Generation) bool
	hearing hearing
	doubts  doubts
	polls   polls
	matcher *matcher
	leaders leaders
	whole   wholeTerms
	laps    laps
	share   diskShare
	// forward sends a proposal to a peer, with no wait for Raft's loop.
	forward func(*raftpb.Message)
	// leaderOnly gives the only term in which one of etcd's own revocations or checkpoints may be logged. It may amend it.
	leaderOnly func(*pb.InternalRaftRequest) fleet.Term
	// republish is the node's.
	republish func(context.Context, []byte) ([]byte, error)
	leases    leases.Order
	logins    logins.Order
	// ordered has, for the message of each snapshot that is made for a joiner, the function that takes it.
	ordered sync.Map
	// yielding stops Raft's timer.
	yielding atomic.Bool
	// open is the generation that it takes part in, or zero while it is frozen.
	open atomic.Uint32

	mu sync.Mutex
	// through is the last generation that it was frozen through.
	through fleet.Generation
	// proposals are those that may not have been applied yet. It is pruned when it has grown to pruneAt.
	proposals []*proposal
	pruneAt   int
	// entering counts those that are being handed to Raft.
	entering sync.WaitGroup
	// released is closed when the last of the holds on proposals ends.
	holds    int
	released chan struct{}
}

// start starts etcd, with the port in its place.
func (n *node) start(mirrors *mirrored.Set, creds *pki.Credentials) {
	lessor := *etcdhooks.Lessor(n.EtcdServer)
	n.kept.Store(n.Cfg.SnapshotCatchUpEntries)
	n.tickets.Database, n.tickets.History = n.sums.Backend, etcddb.History
	etcdhooks.VetEntries(n.EtcdServer, n.tickets.Before, func(r *pb.InternalRaftRequest) error {
		n.noteAttempt(r)
		n.port.long.begin(r, time.Now)
		if kept := n.kept.Load(); kept > n.Cfg.SnapshotCatchUpEntries {
			n.Cfg.SnapshotCatchUpEntries = kept // which the applier reads at each compaction, with no lock
		}
		if n.markDue.Swap(false) {
			n.ForceSnapshot() // which only the applier may call
		}
		if err := n.copy.Vet(r); err != nil {
			return err
		}
		etcddb.NoteAuthSince(n.sums.Backend(), n.AuthStore(), r)
		if err := vetEntry(r, n.KV(), lessor); err != nil {
			return err
		}
		n.sums.Backend().WithEntry(etcddb.Replacement(r))
		return nil
	}, func(r *pb.InternalRaftRequest) {
		n.sums.Backend().EndEntry()
		if err := n.orphans.Adopt(r, n.KV(), lessor); err != nil {
			n.sums.Fail(err)
		}
		n.port.long.end(time.Now)
		n.alarmAges.applied(r.Alarm)
		if n.compared.Load() { // until then it may be replaying old entries
			n.limiter.Applied(r)
		}
		n.bound.Applied(r, n.sums.Backend(), lessor)
	})
	etcdhooks.DialPeersWith(n.EtcdServer, rpc.DialForRaft, rpc.DialForSnapshot)
	etcdhooks.SecurePeers(n.EtcdServer, creds.SecurePeers)
	n.linkPeers()
	n.driveTicks()
	n.port.doubts.prepare()
	slot, transport := etcdhooks.RaftNode(n.EtcdServer), etcdhooks.Transport(n.EtcdServer)
	n.interposeOffers(slot, transport)
	n.port.knows = func(from fleet.MemberID, g fleet.Generation) bool {
		_, present := n.membership().Find(from)
		return present && fleet.Term(n.Term()).Generation() == g
	}
	n.port.open.Store(uint32(n.identity().Generation()))
	n.port.unsaved.Node, n.port.unsaved.unapplied = stamping{*slot}, &n.port.unapplied
	n.port.Node, n.port.republish = &n.port.unsaved, n.republish
	peers := *transport
	n.port.polls.send = peers.Send
	n.port.leaders.etcd, n.port.unapplied.etcd = n.EtcdServer, n.EtcdServer
	n.port.forward = func(m *raftpb.Message) { peers.Send([]*raftpb.Message{stamped(m)}) }
	held := &acks{Transporter: *transport, mirrors: mirrors, generation: n.port.generation}
	*slot, *transport = &n.port, portSender{held, &n.port, new(repeats)}
	etcdhooks.Start(n.EtcdServer)
}

func (p *raftPort) generation() fleet.Generation { return fleet.Generation(p.open.Load()) }

func (p *raftPort) frozen() bool { return p.generation() == 0 }

// freeze makes the member deaf and mute. When it returns, no proposal can still reach Raft. Any other
// message that is under way has a term, and is shut out by the next step of the freeze.
func (p *raftPort) freeze(through fleet.Generation) {
	p.mu.Lock()
	p.through = max(p.through, through)
	p.open.Store(0)
	for _, waiting := range p.proposals {
		if waiting.recall != nil {
			waiting.recall()
		} else {
			waiting.park(p.through)
		}
	}
	p.mu.Unlock()
	p.entering.Wait()
}

// thaw lets the member take part in a generation, unless it has been frozen through that one too.
func (p *raftPort) thaw(g fleet.Generation) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.through >= g {
		return false
	}
	if p.frozen() {
		p.open.Store(uint32(g))
	}
	return true
}

// Step takes a peer's message, if that is of this member's generation. Streams outlive a freeze, and
// the etcd cluster's ID does not change with it.
func (p *raftPort) Step(ctx context.Context, m *raftpb.Message) error {
	g, from, term := p.generation(), fleet.MemberID(m.GetFrom()), fleet.Term(m.GetTerm())
	if g == 0 || term != 0 && term.Generation() != g || term == 0 && from.Generation() != g && !p.knows(from, g) {
		return nil
	}
	if p.hearing.ignores(from) || p.polls.hear(m) || p.matcher.hear(m) {
		return nil
	}
	if m.GetType() == wakeUp {
		p.hearWakeUp(m)
		return nil
	}
	if m.GetType() == wholeTerm {
		p.whole.learn(fleet.Term(m.GetLogTerm()))
		return nil
	}
	p.hearing.hear(m)
	p.leaders.hear(m)
	p.share.hearFollower(m)
	p.laps.hearLeader(m)
	if p.unapplied.refuses(m) {
		return nil
	}
	return p.step(ctx, m)
}

// step takes a message unless the member is frozen.
func (p *raftPort) step(ctx context.Context, m *raftpb.Message) error {
	if m.GetType() == raftpb.MsgProp {
		var data []byte
		if len(m.Entries) > 0 {
			data = m.Entries[0].GetData()
		}
		return p.enter(&proposal{ctx: ctx}, func(ctx context.Context) error {
			if err := p.share.admit(ctx, data); err != nil {
				return err
			}
			return p.inTurn(ctx, data, func(ctx context.Context) error { return p.logins.InTurn(ctx, m, p.Node.Step) })
		})
	} else if p.frozen() {
		return nil
	}
	return p.Node.Step(ctx, m)
}

func (p *raftPort) Tick() {
	p.pauses.running()
	if !p.frozen() && !p.yielding.Load() {
		p.Node.Tick()
	}
}

// Campaign asks for pre-votes. It has no term, so it must not come between a freeze and its step of the term.
func (p *raftPort) Campaign(ctx context.Context) error {
	return p.enter(&proposal{ctx: ctx}, p.Node.Campaign)
}

// portSender drops what a frozen member would send, even if Raft queued it earlier.
type portSender struct {
	rafthttp.Transporter
	port    *raftPort
	repeats *repeats
}

// Send is called by Raft's loop, between saves.
func (s portSender) Send(messages []*raftpb.Message) {
	s.port.whole.noteSent(messages)
	if !s.port.frozen() {
		markHeartbeats(messages)
		s.port.share.tellLeader(messages)
		s.port.laps.tellFollowers(messages)
		s.Transporter.Send(s.repeats.without(messages, time.Now()))
	}
}
