package seeded

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/core/message"
	"requorum/internal/node/volume"
)

const (
	changeTimeout = 5 * time.Second
	transferWait  = 3 * time.Second
	catchUpWait   = 2 * time.Second
	pollEvery     = 20 * ms
	catchUpPoll   = 100 * ms
)

// process is a running member: etcd behind a gate.
type process struct {
	*actor
	etcd
	health
	starvation
	port
	mirrorSet
	polling
	offering
	carrying *carrying
	// manifest is the last that it read or wrote.
	manifest volume.Manifest
	w        *world
	// id changes when it is carried.
	id, bornAs fleet.Identity
	starts     fleet.Starts
	address    fleet.Address
	url        string
	machine    *machine
	disk       *disk
	files      *files
	// detached is set when a forced detach has cut its writes.
	detached bool
	// A sync takes up to syncTime, or much longer while the disk is slow.
	syncTime time.Duration
	slow     int
	born     time.Duration

	// uncompared is set while a learner that started with keys has yet to compare them, at its leader's mark.
	uncompared, cameDiverged bool
	mark                     *entry

	scrub   scrub
	floor   fleet.Floor
	promise fleet.Promise
	gate    gate.Gate
	// calls wait for a round, and parked for the next generation to open.
	calls, parked []*call
	awaited       []*awaited
	led           fleet.Position // the last that it sent or saved as a leader
	whole         []gate.Sent    // the terms that it led, and found whole
	// leaseLength is zero until it has had a lease, and so knows that its generation has opened.
	leaseLength time.Duration
	watched     bool
	// onApply is a fault that waits for it to apply a write of its own.
	onApply func()
	// proposingUntil keeps membership changes one at a time.
	proposingUntil time.Duration
	// Proposals wait while a hand-over holds them.
	holds         int
	heldProposals []*pb.Message
}

func (p *process) String() string {
	return fmt.Sprintf("%s/%v on %s", p.id.Volume, p.id.Member, p.machine.ID)
}

func (p *process) slowness() time.Duration {
	return max(time.Duration(min(p.slow, 1))*700*ms, p.disk.syncTime, p.machine.syncTime)
}

func (p *process) writable() bool { return !p.detached && p.disk.unreadable == 0 }

// attached reports whether the process still writes to the volume that it was started on.
func (p *process) attached() bool {
	return !p.detached && p.disk.files == p.files && p.disk.unmounted == 0
}

// cutOff takes the disk from a process that lives on.
func (p *process) cutOff() { p.detached, p.files = true, &files{contents: p.files.contents} }

// exit ends the process. Its last commit index may have reached the page cache, and so the disk.
func (p *process) exit(why string) {
	if p.dead {
		return
	}
	if p.node != nil && p.writable() && !p.machine.off && p.hard.term == p.files.term && p.w.chance(0.3) {
		p.files.commit = p.hard.commit
	}
	p.w.log("%v ends: %s", p, why)
	p.dead = true
	p.w.processes = filter(p.w.processes, func(other *process) bool { return other != p })
	p.machine.ended(p)
}

// prove is a barrier that begins after the membership was applied, so a majority has synced its commit.
func (p *process) prove(done func()) {
	before, id := p.state.members, p.id
	p.barrier(func() {
		switch {
		case p.id != id:
		case p.state.members.Equal(before):
			done()
		default:
			p.prove(done)
		}
	})
}

// raiseFloor notes the highest committed entry that the volume and every mirror has synced.
func (p *process) raiseFloor() {
	if p.node == nil || p.hard.commit <= p.floor.Commit.Index || !p.w.mix.reporting {
		return
	}
	if e := p.synced.at(p.hard.commit); e.Term == p.term() {
		p.floor.Commit, p.floor.Revision = e.Position, min(e.revision, p.state.revision)
	}
}

func (p *process) look() *message.MemberState {
	p.raiseFloor()
	return new(p.status())
}

func (p *process) status() message.MemberState {
	if p.node == nil {
		starting := message.MemberState{Mirrors: p.mirrors()}
		if p.count > 0 && p.synced.alarm {
			starting.ShutBy = p.synced.Index
		}
		return starting
	}
	return message.MemberState{
		Booted: true, Leader: p.leader, Term: p.hard.term, Commit: max(p.hard.commit, p.applied), Applied: p.applied,
		LeaseBound: p.leaseBound(), Revision: p.state.revision, Membership: p.state.members, Leased: p.leased(), Floor: p.floor, Latency: p.delay(),
		Corrupt: p.state.alarm, Bytes: p.w.mix.bytes + p.received(), Laggards: p.laggards(),
		Alarm: p.alarmed(), Quiet: p.quietInAlarm(), Frozen: p.frozen(), Rejoined: p.rejoining(), Promise: p.promise, Uncompared: p.uncompared, LogBase: p.entries[0].Index, Mirrors: p.mirrors(),
	}
}

// changeMembership is the leader's part of rule 9.
func (p *process) changeMembership(proposal fleet.Proposal, reply func(*fleet.Refusal)) {
	if p.node == nil || !p.leads() || p.w.now < p.proposingUntil {
		reply(fleet.Refuse(fleet.Busy, "it does not lead, or has a change in progress"))
		return
	}
	deadline := p.w.now + changeTimeout
	p.proposingUntil = deadline
	finish := func(refusal *fleet.Refusal) {
		if p.proposingUntil == deadline {
			p.proposingUntil = 0
		}
		reply(refusal)
	}
	p.barrier(func() {
		commit, term := p.state.Position, p.state.Term
		if p.w.now >= deadline || !p.leads() || !p.state.members.Equal(proposal.From) {
			finish(fleet.Refuse(fleet.Mismatch, "the membership is %v", p.state.members))
			return
		}
		p.awaitLearner(proposal.CaughtUp, commit, p.w.now+catchUpWait, func(caughtUp bool) {
			if !caughtUp || p.w.now >= deadline {
				finish(fleet.Refuse(fleet.Behind, "%v has not applied %v", proposal.CaughtUp, commit))
				return
			}
			// The process may not know yet that it was deposed. Raft drops a proposal from an earlier term.
			if p.node.BasicStatus().RaftState == raft.StateLeader && p.term() == term {
				p.w.proposed(p, proposal, commit)
				p.w.comparedFirst(p, proposal.CaughtUp)
			}
			p.step(&pb.Message{
				Type: pb.MsgProp.Enum(), From: new(uint64(p.id.Member)), Term: new(uint64(term)),
				Entries: []*pb.Entry{p.w.history.encode(&payload{change: &proposal.Change, proposer: p, done: func(*entry) { finish(nil) }})},
			})
			p.w.reached("proposed", p.disk, nil)
		})
	})
}

// awaitLearner waits until the learner has itself applied the entry, and durably holds it.
func (p *process) awaitLearner(id fleet.MemberID, commit fleet.Position, until time.Duration, done func(bool)) {
	learner := p.peer(id)
	there := learner != nil && p.knows(learner) && p.w.answers(p.host, learner.actor) && learner.writable()
	if there {
		learner.compareAtStart()
	}
	switch {
	case id == 0, there && !learner.uncompared && learner.applied >= commit.Index && learner.synced.Term >= commit.Term && learner.synced.Index >= commit.Index:
		done(true)
	case p.w.now >= until:
		done(false)
	default:
		p.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(uint64(id))}) // the nudge: a reply that it never sent
		p.w.after(p.actor, p.w.pace(catchUpPoll), func() { p.awaitLearner(id, commit, until, done) })
	}
}

// handOver waits for the heir to reach the commit index, and then holds proposals through Raft's own transfer.
func (p *process) handOver(to fleet.MemberID, reply func(*fleet.Refusal)) {
	p.w.count("hand-over")
	if p.node == nil || !slices.Contains(p.state.members.Voters(), to) || p.stubborn {
		return
	}
	led, began := p.node.BasicStatus(), p.w.now
	if led.RaftState != raft.StateLeader {
		reply(fleet.Refuse(fleet.NotLeader, "it does not lead"))
		return
	}
	ready := func() bool { return p.node.Status().Progress[uint64(to)].Match >= led.GetCommit() }
	elected := func() bool { return p.leader != 0 && uint64(p.hard.term) > led.GetTerm() }
	p.poll(began+changeTimeout, ready, func() {
		p.holds++
		until := min(began+changeTimeout, p.w.now+transferWait)
		p.poll(math.MaxInt64, func() bool {
			if now := p.node.BasicStatus(); now.GetTerm() == led.GetTerm() && now.LeadTransferee == raft.None {
				p.transfer(to, led.GetTerm())
			}
			return elected() || p.w.now >= until
		}, func() {
			held := p.heldProposals
			p.holds, p.heldProposals = p.holds-1, nil
			for _, m := range held {
				p.step(m)
			}
			if p.leader == to {
				reply(nil)
			} else {
				p.w.count("hand-over lost")
				reply(fleet.Refuse(fleet.Behind, "%v leads", p.leader))
			}
		})
	})
}

// poll calls then once a condition holds, unless it has not by the deadline.
func (p *process) poll(deadline time.Duration, holds func() bool, then func()) {
	if holds() {
		then()
	} else if p.w.now < deadline {
		p.w.after(p.actor, pollEvery, func() { p.poll(deadline, holds, then) })
	}
}

func (p *process) transfer(to fleet.MemberID, term uint64) {
	if !p.favoured {
		p.step(&pb.Message{Type: pb.MsgTransferLeader.Enum(), From: new(uint64(to)), Term: new(term)})
		return
	}
	// The heir's campaign deposes it, and fails.
	p.favoured = false
	p.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(uint64(to)), Term: new(term + 1)})
	p.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(p.id.Member))})
}
