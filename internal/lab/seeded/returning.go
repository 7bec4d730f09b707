package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// returns take machines away until their members have been replaced, and then bring them back with their volumes.
var returns = []fault{
	{"zone returns", once(func(w *world, leader *process) {
		zone := pick(w, w.processes).machine.Zone
		w.awayUntilReplaced(filter(w.machines, func(m *machine) bool { return m.Zone == zone }))
	})},
	{"zone returns after its volumes have moved", once(func(w *world, leader *process) {
		w.mix.bytes, w.upkeep.rebalance, w.calmHeldUntil = 100<<20, true, w.now+time.Minute
		w.lasting("the absence", w.sever(filter(w.machines, func(m *machine) bool { return m.Zone == leader.machine.Zone }), nil))
		w.after(nil, 45*time.Second, func() {
			all(w.undo...)()
			w.at("stop", func() {
				w.after(nil, w.between(0, 3*time.Second), func() { w.inject(pick(w, slices.Concat(blows, faults)), aim{}) })
			})
		})
	})},
	{"majority returns", once(func(w *world, leader *process) { w.awayUntilReplaced(w.withFollowers(leader)) })},
}

func (w *world) awayUntilReplaced(machines []*machine) {
	const longest, aftermath = 2 * time.Minute, 25 * time.Second
	w.upkeep.rebalance, w.calmHeldUntil = w.chance(0.8), w.now+longest
	disks, members := w.disksOn(machines), filter(w.processes, func(p *process) bool { return slices.Contains(machines, p.machine) })
	undo := []func(){w.sever(machines, disks)}
	if w.chance(0.5) { // or else their members run on
		for _, m := range filter(machines, func(m *machine) bool { return !m.off }) {
			m.powerOff()
			undo = append(undo, m.powerOn)
		}
	}
	own := len(w.undo)
	back, early := w.lasting("the absence", all(undo...)), w.chance(0.3)
	w.when(func() bool {
		all(slices.Concat(w.undo[:own], w.undo[own+1:])...)() // other faults would keep the members from being replaced
		c := w.ledger.record
		return slices.ContainsFunc(disks, func(d *disk) bool { return c.HasRetired(d.id) }) && (early || c.Settled())
	}, func() {
		if w.chance(0.4) {
			w.inject(pick(w, slices.Concat(spoilers, slices.Repeat(named(spoilers, "database diverges"), 4))), aim{disk: pick(w, disks)})
		}
		back()
		w.calmHeldUntil = w.now + aftermath
		w.after(nil, w.between(0, 3*time.Second), func() { w.upkeep.rebalance = true })
		w.at("booted", func() { w.repeatRewrites(members) })
		w.waylay()
		if w.chance(0.4) {
			w.after(nil, w.between(0, aftermath/2), func() { w.inject(pick(w, blows), aim{}) })
		}
	})
}

// when acts once a condition holds, unless the faults have stopped by then.
func (w *world) when(holds func() bool, do func()) {
	switch {
	case w.calm != 0:
	case holds():
		do()
	default:
		w.after(nil, 200*ms, func() { w.when(holds, do) })
	}
}

// repeatRewrites asks for each volume to be made the member that it once was.
func (w *world) repeatRewrites(members []*process) {
	for _, p := range members {
		if m := p.disk.on; m != nil && m.agent.awake() && p.disk.own() && p.disk.member > p.bornAs.Member {
			m.rewrite(p.disk, message.RewriteRequest{Kind: fleet.AsWarm, From: p.disk.member, To: p.bornAs}, func(*fleet.Refusal) {})
		}
	}
}

// compareAtStart is the comparison that a member makes after a start, as far as a learner's promotion waits for it.
func (p *process) compareAtStart() {
	leader := p.peer(p.leader)
	if !p.uncompared || leader == nil || !p.knows(leader) || !leader.awake() || !p.w.net.joins(p.host, leader.host) {
		return
	}
	if p.mark == nil {
		p.mark = leader.state
	}
	switch {
	case p.state.Index < p.mark.Index:
	case p.files.diverged == leader.files.diverged || p.state.alarm:
		p.uncompared = false
	default:
		p.w.count("learner differs")
		p.setAlarm(true, func(*fleet.Refusal) {})
	}
}

// readmitted checks a volume that a decision takes back from the retired, in an open generation.
func (w *world) readmitted(before, after fleet.Cluster) {
	for _, m := range after.Members {
		if !before.HasRetired(m.Volume) || before.Phase != fleet.Open || after.Generation != before.Generation || m.Role != fleet.Joining {
			continue
		}
		w.count("readmitted")
		if m.Former.Generation() < after.Generation {
			w.count("readmitted after a recovery")
		}
		if w.truth.givenUp[m.Volume] != 0 {
			w.breach("what an override gave up is kept", "%s joins again", m.Volume)
		}
	}
}

// comparedFirst checks a learner that is about to vote, or that a voter leaves for.
func (w *world) comparedFirst(leader *process, id fleet.MemberID) {
	if learner := leader.peer(id); learner != nil && learner.cameDiverged && learner.files.diverged && !leader.files.diverged && learner.uncompared && !leader.state.alarm {
		w.breach("a copy is compared before it votes", "%v differs from its leader", learner)
	}
}

// hasLeft reports whether a member is no part of its generation's last committed membership.
func (w *world) hasLeft(id fleet.MemberID) bool {
	tip := w.truth.tips[id.Generation()]
	return tip != nil && !slices.ContainsFunc(tip.members, func(p fleet.Peer) bool { return p.ID == id })
}
