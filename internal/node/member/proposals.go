package member

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/node/livegate"
	"requorum/internal/node/member/logins"
	"requorum/internal/node/member/proposing"
	"requorum/internal/node/pace"
)

// proposal is an entry on its way into the log. The port's lock guards it.
type proposal struct {
	ctx context.Context
	// began is set for one of this member's own.
	began time.Time
	// recall is set while it is being handed on, which waits for as long as there is no leader.
	recall context.CancelFunc
	// data is set for one of this member's own, for as long as it may be proposed again.
	data []byte
	sent gate.Sent
	// handed is set once it may have left. One that a freeze stopped before then is parked, and no snapshot has it.
	handed, parked bool
}

// forget sees to it that it is not proposed again.
func (p *proposal) forget() { p.data, p.sent = nil, gate.Sent{} }

// park keeps a tenant's write for the generation after a freeze. Nothing else counts in another generation.
func (p *proposal) park(through fleet.Generation) {
	if p.data == nil || !ofTenant(p.ctx) {
		p.forget()
	} else if !p.handed {
		p.sent, p.parked = gate.SentWithin(through), true
	}
}

func ofTenant(ctx context.Context) bool { return ctx.Value(livegate.TenantWrite{}) != nil }

func (p *raftPort) Propose(ctx context.Context, data []byte) error {
	if err := proposing.CheckLast(ctx); err != nil {
		return err
	}
	if proposing.HasField(data, publicationField) {
		var err error
		if data, err = p.republish(ctx, data); err != nil {
			return err
		}
	}
	return p.propose(ctx, withTicket(ctx, data))
}

func (p *raftPort) propose(ctx context.Context, data []byte) error {
	entry := &proposal{ctx: ctx, began: time.Now(), data: data}
	hand := func(ctx context.Context) error { return p.toLeader(ctx, entry, data) }
	if !ofTenant(ctx) {
		if own := proposing.LeaseRequest(data); own != nil && own.LeaseGrant == nil {
			entry.data, hand = nil, func(ctx context.Context) error { return p.proposeAsLeader(ctx, own) }
		}
	}
	return p.enter(entry, func(ctx context.Context) error {
		if ofTenant(ctx) && p.leaders.leads() {
			if err := p.share.admit(ctx, data); err != nil {
				return err
			}
		}
		return p.inTurn(ctx, data, hand)
	})
}

// inTurn hands a proposal on once nothing holds it back.
func (p *raftPort) inTurn(ctx context.Context, data []byte, hand func(context.Context) error) error {
	p.ticks.catchUp(ctx)
	if err := p.unapplied.awaitRoom(ctx); err != nil {
		return err
	}
	return p.leases.InTurn(ctx, data, hand)
}

// toLeader gives a proposal to the leader of one term (rule 20). Raft can't forward one that names a term, and
// a leader that was deposed would pass on one that names none, however much later.
func (p *raftPort) toLeader(ctx context.Context, entry *proposal, data []byte) error {
	token := logins.TokenForLeader(ctx)
	for {
		to, err := p.leaders.await(ctx, p.Node)
		if err != nil {
			return err
		}
		m := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(to.self)), To: new(uint64(to.leader)), Entries: []*raftpb.Entry{{Data: data}}}
		m.Term = new(uint64(to.term))
		logins.AttachToken(m, token)
		switch {
		case !p.noteSent(entry, gate.SentIn(to.term)):
		case to.leader == to.self:
			return p.logins.InTurn(ctx, m, p.Node.Step)
		default:
			p.forward(m)
			return nil
		}
	}
}

// noteSent reports false if the term is over already, since nobody may look again for what that lost.
func (p *raftPort) noteSent(entry *proposal, sent gate.Sent) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if applied := fleet.Term(p.leaders.etcd.Term()); sent.Lost(gate.Terms{Applied: applied, Current: applied}) {
		return false
	}
	entry.sent, entry.handed = sent, true
	return true
}

// proposeAsLeader names the term, since Raft would pass a proposal with none on to the next leader.
func (p *raftPort) proposeAsLeader(ctx context.Context, r *pb.InternalRaftRequest) error {
	term := p.leaderOnly(r)
	if term == 0 {
		return raft.ErrProposalDropped
	}
	data, err := proto.Marshal(r)
	if err != nil {
		return err
	}
	return p.Node.Step(ctx, &raftpb.Message{Type: raftpb.MsgProp.Enum(), Term: new(uint64(term)), Entries: []*raftpb.Entry{{Data: data}}})
}

// enter hands a proposal to Raft, unless a freeze comes first. A tenant's write then waits for the
// next generation, and any other is dropped.
func (p *raftPort) enter(entry *proposal, hand func(context.Context) error) error {
	ctx, recall := context.WithCancel(entry.ctx)
	defer recall()
	p.mu.Lock()
	if len(p.proposals) >= p.pruneAt {
		p.proposals = slices.DeleteFunc(p.proposals, func(old *proposal) bool {
			return old.recall == nil && (old.data == nil || old.ctx.Err() != nil)
		})
		p.pruneAt = 2*len(p.proposals) + 8
	}
	p.proposals = append(p.proposals, entry)
	if entry.data != nil {
		pace.Signal(p.doubts.proposed)
	}
	frozen, released := p.frozen(), p.released
	if !frozen {
		entry.recall = recall
		p.entering.Add(1)
	} else {
		entry.park(p.through)
	}
	p.mu.Unlock()

	if !frozen {
		if released != nil {
			select {
			case <-released:
			case <-ctx.Done():
			}
		}
		err := ctx.Err()
		if err == nil {
			err = hand(ctx)
		}
		p.mu.Lock()
		entry.recall, frozen = nil, p.frozen()
		switch {
		case entry.handed && entry.data == nil:
			err = nil // it has been proposed again meanwhile
		case frozen:
			entry.park(p.through)
		case err != nil:
			entry.forget()
		}
		p.mu.Unlock()
		p.entering.Done()
		if err == nil || !frozen {
			return err
		}
	}
	if ofTenant(entry.ctx) {
		return nil
	}
	return raft.ErrProposalDropped
}

// holdProposals makes proposals wait, this member's and those that others forward, until release is called.
func (p *raftPort) holdProposals() (release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.holds++
	if p.holds == 1 {
		p.released = make(chan struct{})
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.holds--
		if p.holds == 0 {
			close(p.released)
			p.released = nil
		}
	}
}
