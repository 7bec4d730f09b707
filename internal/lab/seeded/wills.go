package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/heir"
)

// Runs with wills have seeds of their own, since the product makes none yet. Each begins with a majority of the cluster
// in one zone, and strikes only once there is a will.

// anyWill is a name for -blow that draws from all the blows on wills, and anyWillDisaster adds the ledger's disasters.
const anyWill, anyWillDisaster = "wills", "wills and a disaster"

// willSettings is zero in the runs that court no wills.
type willSettings struct {
	made bool
	// patience is how long an heir tries.
	patience time.Duration
	// tenures counts those so far.
	tenures int
}

// willSteps are the steps of a will that a fault can follow.
var willSteps = []string{
	"will in-effect", "heir acts", "frozen", "heir decides", "relayed", "entered", "topped up", "carried", "aligned", "heir opens", "will contested", "seal mirror", "will void",
}

// zoneLosses take the zone that holds the majority, or only seem to.
var zoneLosses = []fault{
	{"the will's zone dies", onWillsZone((*world).death)},
	{"the will's zone is paused", onWillsZone((*world).pauseMachines)},
	{"the will's zone is cut off", onWillsZone((*world).isolate)},
	{"the will's zone is alive out of reach", onWillsZone(func(w *world, machines []*machine) bool {
		w.partition(machines, w.disksOn(machines))
		return true
	})},
	{"the will's zone is cut off from the heir", onWillsZone(func(w *world, machines []*machine) bool {
		inside, survivors := hostsOf(machines), hostsOf(filter(w.machinesOf(w.memberDisks()), func(m *machine) bool { return !slices.Contains(machines, m) }))
		w.until("the heir's partition", all(w.net.cut(inside, survivors), w.net.cut(survivors, inside)))
		w.after(nil, w.between(0, 3*time.Second), w.judgeWillsZone)
		return true
	})},
	{"a false verdict on the will's zone", onWillsZone(func(w *world, _ []*machine) bool {
		w.judgeWillsZone()
		return true
	})},
}

// willFaults strike the heir, or a standby.
var willFaults = []fault{
	{"heir killed", onHeir(func(w *world, d *disk) {
		w.toOne(func(p *process) bool { return p.disk == d }, func(_ *world, p *process) { p.exit("killed") })
	})},
	{"heir's agent restarts", onHeir(func(_ *world, d *disk) { d.on.restartAgent() })},
	{"heir paused", onHeir(func(w *world, d *disk) { w.pauseMachines([]*machine{d.on}) })},
	{"heir out of reach", onHeir(func(w *world, d *disk) { w.partition([]*machine{d.on}, []*disk{d}) })},
	{"heir hidden from the operators", onHeir(func(w *world, d *disk) { w.until("the heir's hiding", w.hideFromOperators(d.on)) })},
	{"heir's volume spoiled", onHeir(func(w *world, d *disk) { w.inject(pick(w, spoilers), aim{disk: d}) })},
	{"standby's keeper restarts", onStandby(func(_ *world, m *machine, _ *kept) { m.restartAgent() })},
	{"standby's keeper loses power", onStandby(func(w *world, m *machine, _ *kept) { w.powerLoss([]*machine{m}) })},
	{"standby's keeper paused", onStandby(func(w *world, m *machine, _ *kept) { w.pauseMachines([]*machine{m}) })},
	{"standby lost", onStandby(loseStandby)},
	{"standby goes back", onStandby(undoStandby)},
	{"heir and standbys hidden from the operators", onHeir(func(w *world, _ *disk) { w.until("their hiding", w.hideEstate()) })},
}

// courtWills has the episodes draw from some blows, once the cluster has a will.
func (w *world) courtWills(among []fault) {
	w.blows = among
	w.exposeToWills()
	w.crowd()
	w.ledger.record.Seats = nil
	w.onceWillIsMade(w.direct)
}

// exposeToWills puts a majority of the new cluster in one zone. Safety must not depend on how soon an heir gives up.
func (w *world) exposeToWills() {
	w.wills.made, w.mix.mirror = true, pick(w, []fleet.MirrorPolicy{fleet.MirrorExposed, fleet.MirrorExposed, fleet.MirrorAll})
	w.wills.patience = pick(w, []time.Duration{heir.Patience, longTail, time.Minute})
	w.ledger.record.Spec.Layout = map[int][]string{3: {"z0", "z0", "z1"}, 5: {"z0", "z0", "z0", "z1", pick(w, []string{"z1", "z2"})}}[w.mix.members]
}

// onceWillIsMade gives up waiting after a minute, since an early disaster may leave the cluster with none.
func (w *world) onceWillIsMade(do func()) {
	w.after(nil, 500*ms, func() {
		if w.ledger.record.Will.At(fleet.WillMade) || w.now > time.Minute {
			do()
		} else {
			w.onceWillIsMade(do)
		}
	})
}

// troubledZoneLoss has faults follow some steps of the will.
var troubledZoneLoss = fault{"the will's zone is lost, and the will is troubled", func(w *world, at aim) bool {
	for range 1 + w.rand.IntN(3) {
		w.traps = append(w.traps, &trap{pick(w, willSteps), 1, func(step string, at aim) {
			if w.inject(pick(w, slices.Concat(willFaults, willFaults, keeperFaults)), at) {
				w.count("will troubled at " + step)
			}
		}})
	}
	return w.inject(pick(w, zoneLosses), at)
}}

var willBlows = slices.Concat(zoneLosses, slices.Repeat([]fault{troubledZoneLoss}, 12), blows[:5], willFaults[:2], willFaults[9:10])

func (w *world) willsZone() []*machine {
	return filter(w.machines, func(m *machine) bool { return m.Zone == "z0" })
}

func onWillsZone(do func(*world, []*machine) bool) func(*world, aim) bool {
	return func(w *world, _ aim) bool { return w.ledger.record.Will.At(fleet.WillMade) && do(w, w.willsZone()) }
}

// judgeWillsZone gives a verdict on the zone, whatever its state.
func (w *world) judgeWillsZone() {
	if o := pick(w, filter(w.operators, func(o *operator) bool { return o.awake() })); o != nil && w.calm == 0 {
		o.giveVerdict([]string{fleet.Zone("z0").Place().Path()})
	}
}

// lastWill is the one on record, or else the last whose heir opened.
func (w *world) lastWill() *fleet.Will {
	if will := w.ledger.record.Will; will != nil {
		return will
	}
	return w.truth.will
}

func onHeir(do func(*world, *disk)) func(*world, aim) bool {
	return func(w *world, _ aim) bool {
		will := w.lastWill()
		if will == nil || w.volume(will.Heir.Volume).on == nil {
			return false
		}
		do(w, w.volume(will.Heir.Volume))
		return true
	}
}

func onStandby(do func(*world, *machine, *kept)) func(*world, aim) bool {
	return func(w *world, _ aim) bool {
		if will := w.lastWill(); will != nil {
			s := pick(w, will.Standbys)
			if m := w.machine(s.Site.Machine); m.keeps(s.ID) != nil && m.keeps(s.ID).standby {
				do(w, m, m.keeps(s.ID))
				return true
			}
		}
		return false
	}
}

func (m *machine) restartAgent() {
	m.agent.dead = true
	m.startAgent()
}

func loseStandby(_ *world, m *machine, k *kept) {
	m.kept = filter(m.kept, func(other *kept) bool { return other != k })
	m.restartAgent()
}

// undoStandby puts it back to when it was made, and so takes its seal too.
func undoStandby(_ *world, m *machine, k *kept) {
	now := k.asVolume()
	if k.mirrorFiles = k.past[0]; now.last != nil {
		k.undone = &undone{from: now, to: k.asVolume(), earlier: now.undone}
	}
	m.restartAgent()
}

// hideFromOperators leaves a machine in touch with the other machines, and keeps its volumes from being moved.
func (w *world) hideFromOperators(m *machine) (mend func()) {
	self, blind := []host{m.host}, []host{firstOperator, firstOperator + 1, firstOperator + 2, ledgerHost}
	undo := []func(){w.net.cut(self, blind), w.net.cut(blind, self)}
	for _, d := range w.disksOn([]*machine{m}) {
		undo = append(undo, w.strand(d))
	}
	return all(undo...)
}

// hideEstate hides all that could show whether the heir has opened.
func (w *world) hideEstate() (mend func()) {
	will := w.lastWill()
	undo := []func(){w.hideFromOperators(w.heirsMachine(will))}
	for _, s := range will.Standbys {
		undo = append(undo, w.hideFromOperators(w.machine(s.Site.Machine)))
	}
	return all(undo...)
}
