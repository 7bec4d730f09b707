package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// rarities are aimed at rules that chance tests in one seed of thousands. Any change moves the draws, and
// each such rule would then cost a long search.
var rarities = []fault{
	{"machine dies and its volume goes back", once(undoAfterDeath)},
	{"only an old leader with a tail is left", once(leaveStaleLeader)},
	{"majority paused out of reach with a reply in hand", once(pauseOutOfReach)},
	{"lease arrives after a carry", once(leaseAcrossCarry)},
	{"seal reaches a lone voter after it was replaced", once(sealLate)},
	{"survivor is frozen amid a save", once(freezeAmidSave)},
	{"rewrites come again after the next recovery", once(repeatRewrites)},
	{"snapshot reaches a member whose applier lags", once(overtakeChange)},
}

// undoAfterDeath leaves only the operators to know a volume's floor, and nobody to know its promise.
func undoAfterDeath(w *world, leader *process) {
	d := leader.disk
	w.death([]*machine{leader.machine})
	if !d.own() {
		return
	}
	if w.chance(0.5) {
		rollBack(w, d)
		return
	}
	earlier := d.contents
	earlier.manifest.Starts = max(earlier.manifest.Starts, 1) - 1
	w.undoTo(d, earlier)
}

// courtOverride loses every mirror, and has a person give an override at first sight.
func (w *world) courtOverride() {
	w.mix.hasty = true
	for _, m := range w.machines {
		m.kept = nil
	}
}

// leaveStaleLeader loses every other volume once they have gone on without the leader. It may go back after the plan is read.
func leaveStaleLeader(w *world, leader *process) {
	self, peers := []host{leader.host}, filter(hostsOf(w.machines), func(h host) bool { return h != leader.host })
	mend := w.lasting("the leader's partition", all(w.net.cut(self, peers), w.net.cut(peers, self)))
	for range 5 {
		w.askOnce(leader, true, func() {})
	}
	w.after(nil, 4*time.Second, func() {
		others := filter(w.memberDisks(), func(d *disk) bool { return d != leader.disk })
		w.disturbed = w.now
		for _, d := range others {
			w.stop(d)
			w.destroy(d)
		}
		w.courtOverride()
		mend()
		w.at("closed", func() {
			if leader.disk.own() && w.chance(0.5) {
				rollBack(w, leader.disk)
			}
		})
	})
}

// pauseOutOfReach leaves only their leases to stop a majority that wakes after an override.
func pauseOutOfReach(w *world, leader *process) {
	w.pauseOnCommit(leader, func(paused []*machine) {
		for _, d := range w.disksOn(paused) {
			w.lasting("the volume's absence", w.strand(d))
		}
		hidden := hostsOf(paused)
		others := filter(slices.Concat(w.operatorHosts(), hostsOf(w.machines)), func(h host) bool { return !slices.Contains(hidden, h) })
		w.lasting("the hiding", all(w.net.cut(hidden, others), w.net.cut(others, hidden)))
		w.mix.hasty = true
	})
}

// leaseAcrossCarry holds up a survivor's last lease until it is in the next generation, which has yet to open.
func leaseAcrossCarry(w *world, leader *process) {
	w.death(w.withFollowers(leader))
	for _, p := range filter(w.processes, func(p *process) bool { return w.ledger.record.Leases(p.id) }) {
		id, asked := p.id, p.machine.uptime()
		w.at("carried", func() {
			w.after(p.actor, 0, func() {
				p.takeLease(id, asked, w.mix.lease)
				w.askOnce(p, false, func() {})
			})
		})
	}
}

// sealLate cuts a lone voter off with a write that waits for its mirrors. It is frozen once they have been recovered from.
func sealLate(w *world, leader *process) {
	machines := w.withFollowers(leader)
	back := w.lasting("the partition", w.sever(machines, w.disksOn(machines)))
	w.at("opened", func() {
		back()
		for _, p := range filter(w.processes, func(p *process) bool { return p.id.Generation() == w.truth.opened() }) {
			w.after(nil, 20*ms, func() {
				if w.calm != 0 {
					return
				}
				w.disturbed = w.now
				w.lasting("the lone voter's partition", w.sever([]*machine{p.machine}, []*disk{p.disk}))
				w.askOnce(p, true, func() {})
				seal := message.TestifyRequest{VolumeRef: ref(p.disk), Seal: p.id.Generation(), Freeze: true}
				w.at("opened", func() {
					w.after(p.machine.agent, 0, func() { p.machine.testify(p.disk, seal, func(fleet.Testimony, *fleet.Refusal) {}) })
				})
			})
		}
	})
}

// freezeAmidSave leaves only a leader whose disk is slow, and which is still given writes.
func freezeAmidSave(w *world, leader *process) {
	leader.slow++
	w.lasting("the slow disk", func() { leader.slow-- })
	w.death(filter(w.machinesOf(w.memberDisks()), func(m *machine) bool { return m != leader.machine }))
	for range 20 {
		w.after(nil, w.between(0, 2*time.Second), func() { w.askOnce(leader, true, func() {}) })
	}
}

// repeatRewrites has the cluster recovered twice, and each rewrite of the first time arrive again after the second.
func repeatRewrites(w *world, leader *process) {
	var repeats []func()
	w.repeatRewrite = func(again func()) { repeats = append(repeats, again) }
	hide := func(w *world, leader *process) {
		w.at("opened", w.lasting("the partition", w.sever(w.withFollowers(leader), nil)))
	}
	hide(w, leader)
	w.after(nil, 12*time.Second, func() {
		w.repeatRewrite = nil
		w.inject(fault{"majority hidden again", onLeader(hide)}, aim{})
		for _, again := range repeats {
			w.after(nil, 12*time.Second, again)
		}
	})
}
