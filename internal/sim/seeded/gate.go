package seeded

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/member/gate"
)

// The gate (rules 8 and 11), as packages member and gate have it.

func (p *process) term() fleet.Term { return fleet.Term(p.node.BasicStatus().GetTerm()) }

// propose sends an entry to the leader, and calls done if this process comes to apply it.
func (p *process) propose(what payload) {
	if p.node != nil && p.leader != 0 {
		what.proposer = p
		p.step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(uint64(p.id.Member)), Entries: []*pb.Entry{p.w.history.encode(&what)}})
	}
}

// commit proposes an entry, and calls done once that proves a quorum. An entry of an earlier term may
// have been applied on the word of a heartbeat that was meant for another process of this member.
func (p *process) commit(write bool, done func(*entry)) {
	proposed := p.w.now
	p.propose(payload{write: write, done: func(e *entry) {
		if p.state.Term != p.term() {
			p.barrier(func() { done(e) })
			return
		}
		p.provenAt = max(p.provenAt, proposed)
		done(e)
	}})
}

func (p *process) barrier(done func()) { p.commit(false, func(*entry) { done() }) }

// recently calls done once the process has applied an entry that it proposed within the window.
func (p *process) recently(done func()) {
	if p.w.now-p.provenAt <= gate.Window {
		done()
	} else {
		p.barrier(done)
	}
}

func (p *process) leased() bool { return p.w.now < p.leasedUntil }

// extendLease counts the lease from when it was asked for, on the machine's own clock.
func (p *process) extendLease(asked time.Duration) {
	p.leasedUntil, p.knowsOpen = max(p.leasedUntil, asked+p.machine.lease), true
}

func (p *process) votes() bool {
	peer, found := p.state.members.Find(p.id.Member)
	return found && !peer.Learner
}

func (p *process) gateOpen() bool {
	return p.node != nil && p.leased() && p.votes() && !p.ruling.Bars() && p.w.now >= p.born+gate.Window
}

// serve answers a client. A write is its own proof, and a read needs ReadIndex and a recent commit.
func (p *process) serve(write bool, reply func(*entry)) {
	if !p.gateOpen() {
		return
	}
	leave := func(e *entry) { p.leave(func() { reply(e) }) }
	if write {
		p.commit(true, leave)
		return
	}
	arrived, read := p.w.now, func(e *entry) { p.recently(func() { leave(e) }) }
	p.recently(func() {
		if p.provenAt >= arrived {
			read(p.state)
			return
		}
		p.w.count("read by ReadIndex")
		p.step(&pb.Message{Type: pb.MsgReadIndex.Enum(), Entries: []*pb.Entry{p.w.history.encode(&payload{done: read})}})
	})
}

// leave is the last check before a reply. The process may have been paused since any earlier one.
func (p *process) leave(reply func()) {
	switch {
	case p.ruling.Bars():
	case !p.leased():
	case p.w.now-p.provenAt <= api.ProofLife:
		reply()
	default:
		p.barrier(func() { p.leave(reply) })
	}
}

// keepLease renews the lease with no operator, by a challenge to every voter (rule 11).
func (p *process) keepLease() {
	if p.node == nil || !p.votes() || p.leasedUntil-p.w.now > p.w.mix.lease*4/10 || !p.knowsOpen && !p.w.chance(0.2) {
		return
	}
	asked := p.w.now
	p.barrier(func() {
		voters, open, round := p.state.members.Voters(), false, p.ruling.Round()
		unanswered := slices.Clone(voters)
		for _, voter := range filter(p.w.processes, p.knows) {
			p.w.send(p.host, voter.actor, func() {
				if !voter.writable() || !voter.attached() || voter.files.manifest.Admits(voter.id) != nil || round < voter.ruling.Round() {
					return
				}
				knows := voter.knowsOpen
				p.w.send(voter.host, p.actor, func() {
					unanswered = slices.DeleteFunc(unanswered, func(id fleet.MemberID) bool { return id == voter.id.Member })
					if open = open || knows; open && len(unanswered) == 0 {
						p.w.count("lease from the voters")
						p.extendLease(asked)
					}
				})
			})
		}
	})
}
