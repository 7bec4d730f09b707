package seeded

import (
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/agent"
	"requorum/internal/node/volume"
)

// A seal that leaves the process alive (rule 13), and the alarm that asks for one.

const freezePatience = 2 * time.Second

// port stands between a process and its Raft node.
type port struct {
	// open is the generation that it takes part in, or zero while it is frozen.
	open fleet.Generation
	// through is the last that it was frozen through.
	through fleet.Generation
	// inTouch is when it last heard a leader, or could have heard a majority.
	inTouch time.Duration
	lonely  int
	// rejoined is set once it has kept its clients as a joiner.
	rejoined bool
	// changing is set while it rewrites its own volume.
	changing bool
}

func (p *process) frozen() bool { return p.open == 0 }

// hear takes a peer's message, if that is of this member's generation.
func (p *process) hear(m *pb.Message) {
	g, from, term := p.open, fleet.MemberID(m.GetFrom()), fleet.Term(m.GetTerm())
	_, known := p.state.members.Find(from)
	if term != 0 && term.Generation() != g || term == 0 && from.Generation() != g && (!known || p.state.Term.Generation() != g) {
		return
	}
	p.step(m)
}

// inject hands a frozen member's Raft a message from an ID of the generation that no member ever has.
func (p *process) inject(g fleet.Generation, m *pb.Message) {
	m.From, m.To = new(uint64(fleet.NewMemberID(g, 0))), new(uint64(p.id.Member))
	p.deliver(m)
}

// keepInTouch stands for the pings of a voter whose leader is quiet.
func (p *process) keepInTouch() {
	if p.w.now-p.inTouch < tickEvery {
		return
	}
	voters := p.state.members.Voters()
	answering := filter(voters, func(id fleet.MemberID) bool {
		other := p.peer(id)
		return id == p.id.Member || other != nil && other.open == p.open && other.awake() && p.w.net.joins(p.host, other.host)
	})
	if len(answering) >= fleet.Majority(len(voters)) || !p.votes() {
		p.inTouch, p.lonely = p.w.now, 0
	} else {
		p.lonely++
	}
}

// alarmed counts ticks too, since a process that was paused has heard nothing either.
func (p *process) alarmed() bool {
	return !p.frozen() && (p.lonely >= 2 && p.w.now-p.inTouch >= message.AlarmAfter || p.lostMajority())
}

// update is a running member's write of its manifest.
func (p *process) update(next volume.Manifest, refusal *fleet.Refusal) *fleet.Refusal {
	if !p.writable() || p.disk.hangs() || !p.attached() || p.files.damage == damagedManifest {
		return fleet.Refuse(fleet.Unchecked, "the manifest can't be written")
	}
	if refusal == nil {
		p.manifest = next
		p.write(func() { p.files.manifest = next })
	}
	return refusal
}

// await calls then once a condition holds.
func (p *process) await(holds func() bool, then func()) { p.poll(math.MaxInt64, holds, then) }

// freeze is the member's half. It returns what it has synced.
func (p *process) freeze(through fleet.Generation, reply func(*fleet.Disk)) {
	id, lastTerm := p.id, (through+1).FirstTerm()-1
	if p.changing || p.update(p.files.manifest.Freeze(id, through)) != nil {
		reply(nil)
		return
	}
	p.open, p.through, p.heldProposals = 0, max(p.through, through), nil
	p.gate.Freeze()
	p.inject(through+1, &pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: new(uint64(lastTerm))})
	p.enter(fleet.Identity{})
	p.w.reached("frozen", p.disk, nil)
	p.await(func() bool { return p.syncedTerm >= lastTerm }, func() {
		state := p.logState()
		if p.id != id || !p.attached() || !state.Log.Holds(state.Config.At) {
			reply(nil)
			return
		}
		if applied := p.newest.last.at(max(p.applied, state.Log.Base.Index)); applied.Index > state.Config.At.Index {
			state.Config = applied.config()
			state.Changes = slices.DeleteFunc(slices.Clone(state.Changes), func(c fleet.LoggedChange) bool { return c.Index <= applied.Index })
		}
		disk := state.Disk(id)
		disk.Revision, disk.Bytes = p.state.revision, p.w.mix.bytes
		reply(disk)
	})
}

// freeze is the agent's half. If it can't, or the member is slow, the volume is sealed the other way.
func (m *machine) freeze(d *disk, req message.TestifyRequest, reply func(fleet.Testimony), otherwise func()) {
	w, s, life := m.w, m.slot(d), m.agent
	p, was := s.process, s.identity
	if p == nil || !agent.MayFreeze(s.facts(), req) {
		otherwise()
		return
	}
	m.forbid(d, req.Seal)
	over := false
	finish := func(disk *fleet.Disk) {
		if over {
			return
		}
		over = true
		manifest, fault := m.glance(d)
		if m.catchUp(s); disk == nil || fault != nil || s.process != p || s.identity != was || m.astray(s) || !manifest.Sealed() {
			otherwise()
			return
		}
		w.count("freeze")
		if _, last, _ := p.files.span(); last.Compare(disk.Log.Last) < 0 {
			w.breach("a frozen member testifies to what it has synced", "%v says %v, and has %v", p, disk.Log.Last, last.Position)
		}
		reply(fleet.Testimony{
			Volume: d.id, Machine: m.ID, Identity: was, Starts: p.starts, SealedThrough: manifest.SealedThrough, Running: true, Disk: disk,
			Certificate: p.files.certificateOf(was),
		})
	}
	w.after(life, freezePatience, func() { finish(nil) })
	w.after(p.actor, w.latency(), func() {
		p.freeze(req.Seal, func(disk *fleet.Disk) { w.after(life, w.latency(), func() { finish(disk) }) })
	})
}
