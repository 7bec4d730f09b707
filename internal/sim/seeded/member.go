package seeded

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

const (
	changeTimeout   = 5 * time.Second
	catchUpWait     = 2 * time.Second
	lastEntriesWait = 30 * ms
	lullWait        = 400 * ms
	pollEvery       = 20 * ms
	catchUpPoll     = 100 * ms
)

// process is a running member: etcd behind a gate.
type process struct {
	*actor
	etcd
	health
	w       *world
	id      fleet.Identity
	starts  fleet.Starts
	address fleet.Address
	url     string
	machine *machine
	disk    *disk
	files   *files
	// detached is set when a forced detach has cut its writes.
	detached bool
	// A sync takes up to syncTime, or much longer while the disk is slow.
	syncTime time.Duration
	slow     int
	born     time.Duration

	floor fleet.Floor
	// The gate is open until leasedUntil. knowsOpen is set once it has had a lease.
	leasedUntil time.Duration
	knowsOpen   bool
	// provenAt is when it proposed the last entry that it has applied.
	provenAt time.Duration
	// onApply is a fault that waits for it to apply a write of its own.
	onApply func()
	// proposingUntil keeps membership changes one at a time.
	proposingUntil time.Duration
}

func (p *process) String() string {
	return fmt.Sprintf("%s/%v on %s", p.id.Volume, p.id.Member, p.machine.ID)
}

func (p *process) slowness() time.Duration { return time.Duration(min(p.slow, 1)) * 700 * ms }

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
	before := p.state.members
	p.barrier(func() {
		if p.state.members.Equal(before) {
			done()
		} else {
			p.prove(done)
		}
	})
}

// raiseFloor notes the highest committed entry in the synced log.
func (p *process) raiseFloor() {
	if p.node == nil || p.hard.commit <= p.floor.Commit.Index || !p.w.mix.reporting {
		return
	}
	if e := p.files.last.at(p.hard.commit); e.Term == p.term() {
		p.floor.Commit, p.floor.Revision = e.Position, min(e.revision, p.state.revision)
	}
}

func (p *process) look() *api.MemberState {
	if p.node == nil {
		return &api.MemberState{Ruling: p.ruling}
	}
	p.raiseFloor()
	return &api.MemberState{
		Booted: true, Leader: p.leader, Term: p.hard.term, Commit: max(p.hard.commit, p.applied), Applied: p.applied,
		Revision: p.state.revision, Membership: p.state.members, Leased: p.leased(), Floor: p.floor, Latency: p.delay(),
		Ruling: p.ruling, Bytes: p.w.mix.bytes + p.received(), Laggards: p.laggards(),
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
	switch {
	case id == 0, there && learner.applied >= commit.Index && learner.files.last.Term >= commit.Term && learner.files.last.Index >= commit.Index:
		done(true)
	case p.w.now >= until:
		done(false)
	default:
		p.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(uint64(id))}) // the nudge: a reply that it never sent
		p.w.after(p.actor, p.w.pace(catchUpPoll), func() { p.awaitLearner(id, commit, until, done) })
	}
}

// handOver waits for the heir to reach the commit index, and a little for a moment at which every entry
// has been sent. It steps down, and only then has the heir campaign.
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
	ready := func() bool {
		progress := p.node.Status().Progress
		lull := progress[led.ID].Match+1 >= progress[uint64(to)].Next
		return progress[uint64(to)].Match >= led.GetCommit() && (lull || p.w.now > began+lullWait)
	}
	elected := func() bool { return p.leader != 0 && uint64(p.hard.term) > led.GetTerm() }
	p.poll(began+changeTimeout, ready, func() {
		p.stepDown(to, led.GetTerm())
		p.poll(began+changeTimeout, elected, func() {
			if p.leader == to {
				reply(nil)
			} else {
				p.w.count("hand-over lost")
				reply(fleet.Refuse(fleet.Behind, "%v was elected", p.leader))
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

func (p *process) stepDown(to fleet.MemberID, term uint64) {
	p.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(uint64(to)), Term: new(term + 1)})
	// Its last entries go out one sync after its loop has seen that it no longer leads. It allows twice the mean.
	until := p.w.now + lullWait
	p.poll(until, func() bool { return !p.leads() || p.w.now >= until }, func() {
		sent := max(0, min(p.syncTime+2*p.slowness(), until-p.w.now))
		p.w.after(p.actor, sent+lastEntriesWait, func() { p.askHeir(to, term) })
	})
}

func (p *process) askHeir(to fleet.MemberID, term uint64) {
	if p.favoured {
		p.favoured = false
		p.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(p.id.Member))})
	} else if heir := p.peer(to); heir != nil {
		p.w.send(p.host, heir.actor, func() { heir.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(to)), Term: new(term)}) })
	}
}
