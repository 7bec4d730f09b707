package seeded

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/agent"
)

// A member that is carried into a generation as a joiner (rule 14).

const rejoinPatience = 2 * freezePatience

// stalls hide a majority until the cluster has gone on without it, and then bring it back with its members running.
var stalls = []fault{
	{"majority stalls", once(func(w *world, leader *process) {
		w.calmHeldUntil = w.now + 30*time.Second
		w.returnOnceOpen(w.lasting("the stall", w.sever(w.withFollowers(leader), nil)))
	})},
	{"source stalls", once(func(w *world, leader *process) {
		wake := w.lasting("the stall", w.sever(w.withFollowers(leader), nil))
		w.at("topped up", func() {
			if source := w.volume(w.ledger.record.Origin.Source); source != nil && source.on != nil {
				w.returnOnceOpen(w.lasting("the source's stall", w.sever([]*machine{source.on}, nil)))
			}
			wake()
		})
	})},
	{"majority stalls through an override", once(func(w *world, leader *process) { w.returnOnceOpen(w.hideMajority(leader)) })},
}

func (w *world) returnOnceOpen(mend func()) {
	w.at("opened", func() {
		w.after(nil, w.between(0, 500*ms), mend)
		w.waylay()
		if w.chance(0.5) {
			w.at(pick(w, []string{"frozen", "intended", "swapped", "rejoined"}), func() { w.inject(pick(w, blows), aim{}) })
		}
	})
}

func (s *slot) facts() agent.Running {
	return agent.Running{Identity: s.identity, Booted: s.process.node != nil, Doubted: s.doubted}
}

// rejoin is the agent's half. If it fails, the member is killed and its volume rewritten.
func (m *machine) rejoin(d *disk, req message.RewriteRequest, reply func(*fleet.Refusal)) {
	w, s, life := m.w, m.slot(d), m.agent
	p, over := s.process, false
	s.entering = req.To.Generation()
	m.forbid(d, req.To.Generation()-1)
	finish := func(rejoined bool) {
		if over {
			return
		}
		over = true
		if !rejoined || s.process != p {
			if s.process == p {
				s.watch, s.entering = nil, 0
				p.exit("it did not rejoin")
			}
			m.rewrite(d, req, reply)
			return
		}
		s.entering = 0
		m.become(s, req.To)
		reply(nil)
	}
	w.after(life, rejoinPatience, func() { finish(false) })
	w.after(p.actor, w.latency(), func() {
		p.rejoin(req, func(rejoined bool) { w.after(life, w.latency(), func() { finish(rejoined) }) })
	})
}

// rejoin is the member's half.
func (p *process) rejoin(req message.RewriteRequest, reply func(rejoined bool)) {
	from := p.id
	if from.Member != req.From {
		reply(false)
		return
	}
	p.freeze(req.To.Generation()-1, func(disk *fleet.Disk) {
		if disk == nil || req.Admits(disk.Commit) != nil {
			reply(false)
			return
		}
		p.await(func() bool { return p.applied >= disk.Commit.Index && !p.saving }, func() { p.becomeJoiner(from, req, reply) })
	})
}

// becomeJoiner takes a rewrite's steps. Any fault can come in between.
func (p *process) becomeJoiner(from fleet.Identity, req message.RewriteRequest, reply func(rejoined bool)) {
	w, to := p.w, req.To
	staged, refusal := w.rewritten(&p.files.contents, req)
	if refusal != nil || p.disk.full > 0 || p.update(p.files.manifest.Rejoin(from, to)) != nil {
		reply(false)
		return
	}
	then := func(step string, do func()) {
		w.reached(step, p.disk, nil)
		w.after(p.actor, w.between(ms, 15*ms)+p.slowness(), func() {
			if !p.attached() || !p.writable() || p.disk.hangs() {
				p.exit("it can't finish its rewrite")
				return
			}
			do()
		})
	}
	p.changing = true
	then("intended", func() {
		staged.db, staged.diverged = p.files.db, p.files.diverged // only the log is replaced
		p.write(func() { p.files.data = staged })
		then("swapped", func() {
			settled := p.files.settled()
			if p.update(settled, settled.Admits(to)) != nil {
				p.exit("it can't finish its rewrite")
				return
			}
			p.changing, p.rejoined = false, p.rejoining() || p.votes()
			p.id, p.floor, p.promise, p.leaseLength = to, fleet.Floor{}, fleet.Promise{}, 0
			p.uncompared, p.cameDiverged, p.mark = p.state.revision > 1, p.files.diverged, nil
			p.hard.term, p.hard.vote, p.open = staged.term, 0, to.Generation()
			p.enter(to)
			p.startRaft(p.applied)
			w.rejoined(p, from.Generation())
			reply(true)
		})
	})
}

func (p *process) rejoining() bool { return p.rejoined && !p.votes() }

// rejoined checks that the clients which a member has kept will see one history.
func (w *world) rejoined(p *process, left fleet.Generation) {
	w.count("rejoin")
	g := p.id.Generation()
	for _, o := range w.truth.openings {
		if o.overridden && left < o.generation && o.generation <= g {
			w.breach("no process outlives an override as a member", "%v goes from generation %d to %d", p, left, g)
		}
	}
	if tip := w.truth.tips[g]; tip != nil && !tip.holds(p.state) {
		w.lost("a member that rejoins has applied only the history", p.String()+" rejoins with it", p.state.firstMissing(tip))
	}
	w.reached("rejoined", p.disk, nil)
}
