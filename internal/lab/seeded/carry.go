package seeded

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/agent"
)

// A source's tail, and a source that keeps running (rule 14).

const carryPatience = time.Minute

// tail is a run of entries, as it is relayed and stored.
type tail struct {
	after fleet.Position
	last  *entry
}

// relay copies a tail to its source's agent.
func (w *world) relay(by *actor, m *machine, to fleet.Identity, stretches []fleet.Stretch, done func(error)) {
	failed := func() { done(fleet.Refuse(fleet.Unchecked, "the tail could not be relayed")) }
	var read func(rest []fleet.Stretch, so *entry)
	read = func(rest []fleet.Stretch, so *entry) {
		if len(rest) == 0 {
			w.send(by.host, m.agent, func() {
				if m.putTail(to, tail{stretches[0].After, so}) {
					w.send(m.host, by, func() { done(nil) })
				} else {
					w.send(m.host, by, failed)
				}
			})
			return
		}
		donor := w.machine(rest[0].Machine)
		w.send(by.host, donor.agent, func() {
			last := donor.readTail(rest[0])
			w.send(donor.host, by, func() {
				switch {
				case last == nil:
					failed()
				case so == nil:
					read(rest[1:], last)
				default:
					w.count("tail joined")
					read(rest[1:], w.history.graft(so, last))
				}
			})
		})
	}
	read(stretches, nil)
}

// readTail returns the end of a stretch of a sealed log, or nil.
func (m *machine) readTail(s fleet.Stretch) *entry {
	if k := m.keeps(s.Mirror); k != nil && k.ended && !k.damaged && k.state.Has(s.After, s.Last) {
		m.w.count("tail from a mirror")
		return k.holding(s.Last)
	}
	d := m.w.volume(s.Volume)
	if d == nil {
		return nil
	}
	if p := m.slot(d).process; p != nil {
		if p.awake() && p.node != nil && p.manifest.Sealed() && p.logState().Has(s.After, s.Last) {
			m.w.count("tail from a frozen member")
			return p.newest.last.at(s.Last.Index)
		}
		return nil
	}
	if disk, _ := d.read(); m.owned(d) && d.settled().Sealed() && disk != nil && disk.Log.Has(s.After) && disk.Log.Has(s.Last) {
		m.w.count("tail from a volume")
		_, last, _ := d.usable().span()
		return last.at(s.Last.Index)
	}
	return nil
}

func (m *machine) putTail(to fleet.Identity, t tail) bool {
	d := m.w.volume(to.Volume)
	switch {
	case !m.owned(d) && (!m.mounts(d) || d.manifest.Identity != fleet.Identity{}) || d.full > 0:
		return false
	case d.manifest.Identity == to:
		return true
	case max(d.manifest.SealedThrough, d.manifest.Identity.Generation()) >= to.Generation():
		return false
	}
	d.tail = t
	m.w.reached("relayed", d, nil)
	return true
}

// fits reports whether it is the origin's tail.
func (t tail) fits(origin fleet.Origin) bool {
	return t.last != nil && t.after == origin.Tail[0].After && t.last.Position == origin.Log.Last
}

// carry is the agent's half.
func (m *machine) carry(d *disk, req message.CarryRequest, reply func(*message.MemberState, *fleet.Refusal)) {
	w, s, life := m.w, m.slot(d), m.agent
	p, was := s.process, s.identity
	if p == nil {
		was = fleet.Identity{}
	}
	if refusal := agent.MayCarry(was, m.seals[d.id], req); refusal != nil {
		reply(nil, refusal)
		return
	} else if s.entering != 0 {
		return // it waits for the volume's turn, and its caller gives up
	}
	s.entering, m.notes[req.To] = req.To.Generation(), m.notes[req.To].Merge(req.Mirrors)
	req.Mirrors = m.notes[req.To]
	over := false
	finish := func(state *message.MemberState, refusal *fleet.Refusal) {
		if over || s.process != p {
			return
		}
		over, s.entering = true, 0
		if m.catchUp(s); refusal == nil {
			m.become(s, req.To)
			d.tail = tail{}
		}
		reply(state, refusal)
	}
	w.after(life, carryPatience, func() { finish(nil, fleet.Refuse(fleet.Unchecked, "the member did not answer")) })
	w.after(p.actor, w.latency(), func() {
		p.carry(req, func(state *message.MemberState, refusal *fleet.Refusal) {
			w.after(life, w.latency(), func() { finish(state, refusal) })
		})
	})
}

// catchUp learns of a carry that only the manifest shows.
func (m *machine) catchUp(s *slot) {
	if manifest, fault := m.glance(s.disk); fault == nil && s.process != nil {
		m.become(s, agent.Became(s.identity, s.process.starts, manifest, m.seals[s.disk.id]))
	}
}

func (m *machine) become(s *slot, id fleet.Identity) {
	if id.Generation() <= s.identity.Generation() {
		return
	}
	p := s.process
	if s.identity = id; m.seals[s.disk.id] < id.Generation() {
		s.watch = &message.Permit{Identity: id, Starts: p.starts, Tuning: p.tuning}
	}
	m.floors[id.FloorKey()] = m.floors[id.FloorKey()].Merge(fleet.Floor{Starts: p.starts})
}

// carrying is one attempt to take a member into a generation.
type carrying struct {
	over    bool
	refusal *fleet.Refusal
}

// carry is the member's half. The generation is on the volume before its mirror is made.
func (p *process) carry(req message.CarryRequest, reply func(*message.MemberState, *fleet.Refusal)) {
	repeated, origin := p.id == req.To, req.Origin
	if p.node == nil || repeated && p.carrying == nil || !repeated && !p.frozen() {
		reply(nil, fleet.Refuse(fleet.Mismatch, "this is not the process that was frozen"))
		return
	}
	state, start := p.logState(), origin.Log.Last
	if len(origin.Tail) > 0 {
		start = origin.Tail[0].After
	}
	if commit, _ := state.Log.At(max(state.Hard.Commit, state.Log.Base.Index)); !repeated && (!origin.Log.Holds(commit) || !state.Log.Holds(start)) {
		reply(nil, fleet.Refuse(fleet.Mismatch, "it has committed %v and ends at %v", commit, state.Log.Last))
		return
	}
	if req.Certificate != nil && !repeated && p.writable() {
		p.files.certificate = req.Certificate
	}
	if refusal := p.update(p.files.manifest.Carry(req.From, req.To, req.Mirrors)); refusal != nil {
		reply(nil, refusal)
		return
	}
	if !repeated {
		p.id, p.floor, p.leaseLength = req.To, fleet.Floor{}, 0
		p.w.truth.carried[p.id.Generation()] = p.id.Member
		p.w.reached("entered", p.disk, nil)
	}
	p.enter(req.To)
	p.saved.Certificate = req.Certificate
	p.note(p.manifest.Mirrors, false)
	if !repeated || p.carrying.refusal != nil {
		attempt := new(carrying)
		p.carrying = attempt
		p.lead(origin, func(refusal *fleet.Refusal) { *attempt = carrying{true, refusal} })
	}
	attempt := p.carrying
	p.await(func() bool { return attempt.over }, func() {
		p.awaitMirrors(req.Mirrors, func() {
			switch state := p.look(); {
			case attempt.refusal != nil:
				reply(nil, attempt.refusal)
			case p.frozen() || p.id != req.To:
				reply(nil, fleet.Refuse(fleet.Sealed, "the generation has been sealed"))
			default:
				state.Proved = true
				reply(state, nil)
			}
		})
	})
}

// lead plays a leader of the generation's first term, whose one follower is this member.
func (p *process) lead(origin fleet.Origin, done func(*fleet.Refusal)) {
	w, g := p.w, p.id.Generation()
	term, last := g.FirstTerm(), origin.Log.Last
	send := func(after fleet.Position, entries []*pb.Entry, commit fleet.Index) {
		p.inject(g, &pb.Message{
			Type: pb.MsgApp.Enum(), Term: new(uint64(term)), Entries: entries, Commit: new(uint64(commit)),
			LogTerm: new(uint64(after.Term)), Index: new(uint64(after.Index)),
		})
	}
	await := func(holds func() bool, then func()) {
		p.await(func() bool { return p.through >= g || holds() }, func() {
			if p.through >= g {
				done(fleet.Refuse(fleet.Sealed, "generation %d has been sealed", g))
			} else {
				then()
			}
		})
	}
	if stored := p.files.tail; len(origin.Tail) > 0 {
		if !stored.fits(origin) {
			done(fleet.Refuse(fleet.NotFound, "the tail was not stored"))
			return
		}
		after := stored.last.at(max(stored.after.Index, fleet.Index(p.node.BasicStatus().GetCommit())))
		var entries []*pb.Entry
		for _, e := range stored.last.since(after.Index) {
			entries = append(entries, e.raw)
		}
		w.count("top-up")
		send(after.Position, entries, 0)
	}
	opening := []*pb.Entry{{}}
	for _, change := range origin.Opening {
		opening = append(opening, w.history.encode(&payload{change: &change}))
	}
	for _, raw := range opening {
		last = fleet.Position{Term: term, Index: last.Index + 1}
		raw.Term, raw.Index = new(uint64(term)), new(uint64(last.Index))
	}
	send(origin.Log.Last, opening, 0)
	await(func() bool { return p.synced.Compare(last) >= 0 }, func() {
		w.reached("topped up", p.disk, nil)
		send(last, nil, last.Index)
		await(func() bool { return p.applied >= last.Index }, func() {
			if !slices.Equal(p.state.members.Voters(), []fleet.MemberID{p.id.Member}) {
				w.breach("a carried source is the only voter", "%v has %v", p, p.state.members)
				return
			}
			await(func() bool {
				p.inject(g, &pb.Message{Type: pb.MsgTimeoutNow.Enum(), Term: new(uint64(term))})
				return p.applied > last.Index && p.node.BasicStatus().RaftState == raft.StateLeader
			}, func() {
				p.open, p.inTouch = g, w.now
				w.count("carry")
				w.reached("carried", p.disk, nil)
				done(nil)
			})
		})
	})
}
