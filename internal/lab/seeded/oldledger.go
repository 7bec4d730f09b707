package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

// oldLedgers are aimed blows that lose the ledger, or put back a copy of it or of a keeper's disk, at the worst time.
var oldLedgers = []fault{
	{"ledger goes back to a replaced majority", once(func(w *world, leader *process) { reviveMajority(w, leader, func(map[*machine][]*kept) {}) })},
	{"ledger goes back out of the machines' reach", once(func(w *world, leader *process) {
		reviveMajority(w, leader, func(map[*machine][]*kept) {
			stale := w.chance(0.5) // those that missed the lost writes may be in reach
			if w.chance(0.8) {
				w.storeDown++
				w.lasting("the store's outage", func() { w.storeDown-- })
			}
			ledger, machines := []host{ledgerHost}, hostsOf(filter(w.machines, func(m *machine) bool { return !stale || m.Zone != leader.machine.Zone }))
			w.lasting("the ledger's partition", all(w.net.cut(ledger, machines), w.net.cut(machines, ledger)))
		})
	})},
	{"ledger goes back to keepers that lost their mirrors", once(func(w *world, leader *process) {
		reviveMajority(w, leader, func(map[*machine][]*kept) {
			w.forgetLedgerFloors()
			for _, p := range filter(w.processes, func(p *process) bool { return p.id.Generation() == leader.bornAs.Generation() }) {
				p.exit("killed") // so that only its keeper can know
			}
		})
	})},
	{"ledger goes back with the keepers' disks", once(func(w *world, leader *process) { undoKeepers(w, leader, func(*kept) {}) })},
	{restartBlow, once(func(w *world, leader *process) { undoKeepers(w, leader, w.restartAbove) })},
	{"ledger goes back to before a release", once(missRelease)},
	{"ledger goes back to sealed mirrors", once(func(w *world, leader *process) {
		reviveMajority(w, leader, func(sealed map[*machine][]*kept) {
			w.forgetLedgerFloors()
			for _, m := range w.machines {
				m.kept = append(m.kept, sealed[m]...)
			}
		})
	})},
	{"a seal that a survey saw is undone", once(undoSightedSeals)},
	{"a generation that a survey saw is undone", once(undoSightedGeneration)},
	{"ledger lost with the keepers' seals", once(undoUnseenSeals)},
	{"ledger lost once the store is told of an opening", once(loseAnnounced)},
	{"lost generation returns after an override's decision", once(returnLost)},
	{"ledger lost before an override opens", once(loseUnopened)},
	{"ledger goes back to before a seal that left no mark", once(func(w *world, leader *process) {
		was := w.watchLedger()
		leader.machine.fence(leader.disk, leader.id.Generation())
		w.putBack(was)
	})},
	{"ledger goes back to before a retired volume was taken back", once(missRecall)},
	{"old majority returns to keepers that lost only the seals", once(undoSeals)},
	{"later generation is left only in the archive", once(eraseAllButArchive)},
	{"ledger goes back to before what no place heard", once(missUnheard)},
	{"ledger goes back among places that change", once(tryPlaces)},
	{lateDeleteBlow, once(lateDelete)},
}

// watchLedger starts what notices an old ledger, and returns its record as it is now.
func (w *world) watchLedger() fleet.RecordCopy {
	w.keepRaising()
	w.every(nil, proveEvery, w.prove)
	return w.ledger.copy()
}

// reviveMajority has a majority replaced while it runs on out of reach. Then its mirrors are lost, the
// later generation is out of reach in its turn, and the ledger goes back to when the majority served.
func reviveMajority(w *world, leader *process, also func(lost map[*machine][]*kept)) {
	was, old, closed := w.watchLedger(), w.withFollowers(leader), leader.id.Generation()
	mend := w.lasting("the partition", w.sever(old, w.disksOn(old)))
	w.at("opened", func() {
		w.after(nil, w.between(2*raiseEvery, 2*time.Second), func() {
			if w.calm != 0 || w.ledger.ended || w.truth.forgetful || w.truth.overriddenLast() {
				return
			}
			later := filter(w.machinesOf(w.memberDisks()), func(m *machine) bool { return !slices.Contains(old, m) })
			w.lasting("the later generation's partition", w.sever(later, w.disksOn(later)))
			sealed := map[*machine][]*kept{}
			for _, m := range w.machines {
				sealed[m] = filter(m.kept, func(k *kept) bool { return k.ref.Of.Generation() == closed })
				m.kept = filter(m.kept, func(k *kept) bool { return k.ref.Of.Generation() < closed })
			}
			also(sealed)
			w.putBack(was)
			mend()
		})
	})
}

// undoKeepers is reviveMajority with the keepers' disks put back too. each is given every mirror that returns.
func undoKeepers(w *world, leader *process, each func(*kept)) {
	earlier := map[*machine][]*kept{}
	for _, m := range w.machines {
		for _, k := range filter(m.kept, func(k *kept) bool { return len(k.past) > 0 && k.past[0].last != k.last }) {
			earlier[m] = append(earlier[m], &kept{mirrorFiles: k.past[0], past: k.past[:1:1]})
		}
	}
	reviveMajority(w, leader, func(map[*machine][]*kept) {
		w.forgetLedgerFloors()
		for _, m := range w.machines {
			m.kept = append(m.kept, earlier[m]...)
			for _, k := range earlier[m] {
				each(k)
			}
		}
	})
}

const restartBlow, restartMet = "ledger goes back with the keepers' disks, and members restart", "restart above a mirror"

// restartAbove kills a mirror's member, if its machine has a floor that the mirror lacks.
func (w *world) restartAbove(k *kept) {
	for _, p := range filter(w.processes, func(p *process) bool { return p.id == k.ref.Of }) {
		if k.state.Log.Last.Index < p.machine.floors[p.id.FloorKey()].Commit.Index {
			w.count(restartMet)
			p.exit("killed")
		}
	}
}

func (t *truth) overriddenLast() bool {
	return len(t.openings) > 0 && t.openings[len(t.openings)-1].overridden
}

// undoSeals leaves the ledger's word as all that keeps a replaced majority from its mirrors.
func undoSeals(w *world, leader *process) {
	old, closed := w.withFollowers(leader), leader.id.Generation()
	w.lasting("the partition", w.sever(old, w.disksOn(old)))
	w.at("opened", func() {
		for _, m := range w.machines {
			for _, k := range filter(m.kept, func(k *kept) bool { return k.ref.Of.Generation() == closed && closed < w.truth.opened() }) {
				k.sealed, k.ended, k.live = false, false, mirror.Standing{}
			}
		}
		w.net.spareKeepers = true
		w.lasting("the way to the keepers", func() { w.net.spareKeepers = false })
	})
}

// missRelease has a mirror released, and the ledger forget that. Its member then dies with a majority.
func missRelease(w *world, leader *process) {
	was := w.watchLedger()
	on := pick(w, was.Record.InForce(was.Record.Generation))
	keeper := w.machine(on.Keeper)
	if keeper == nil {
		return
	}
	resume := w.lasting("the keeper's pause", w.pause(keeper.agent))
	w.after(nil, 5*time.Second, func() {
		if w.truth.released[on.ID] && !w.truth.forgetful && w.ledger.record.Generation == was.Record.Generation {
			w.forgetLedgerFloors()
			w.putBack(was)
		}
		resume()
	})
}

// missUnheard gives the ledger cause for a release or a recovery while it reaches no place, and then has it forget all since.
func missUnheard(w *world, leader *process) {
	was := w.watchLedger()
	ledger, machines := []host{ledgerHost}, hostsOf(w.machines)
	w.storeDown++
	mend := w.lasting("the ledger's partition", all(w.net.cut(ledger, machines), w.net.cut(machines, ledger), func() { w.storeDown-- }))
	if keeper := w.machine(pick(w, was.Record.InForce(was.Record.Generation)).Keeper); keeper != nil && w.chance(0.5) {
		w.lasting("the keeper's pause", w.pause(keeper.agent))
	} else {
		old := w.withFollowers(leader)
		w.lasting("the partition", w.sever(old, w.disksOn(old)))
	}
	w.after(nil, 5*time.Second, func() {
		if w.calm == 0 && !w.truth.forgetful && int(was.Version) < w.ledger.version {
			w.putBack(was)
		}
		mend()
	})
}

// missRecall leaves a lone voter's mirror and a retired volume as all that the next generation can begin
// from. The ledger then goes back to when that volume was retired.
func missRecall(w *world, leader *process) {
	w.watchLedger()
	if w.ledger.record.Member(leader.disk.id) == nil {
		return
	}
	old := w.withFollowers(leader)
	w.edit(func(c *fleet.Cluster) { c.Member(leader.disk.id).Evict = &fleet.Eviction{Why: "a person asked"} })
	mend := w.lasting("the partition", w.sever([]*machine{leader.machine}, []*disk{leader.disk}))
	old = filter(old, func(m *machine) bool { return m != leader.machine })
	w.lasting("the followers' partition", w.sever(old, w.disksOn(old)))
	w.at("opened", func() {
		w.after(nil, 500*ms, func() {
			was := w.ledger.copy()
			if !was.Record.HasRetired(leader.disk.id) {
				return
			}
			others := w.memberDisks()
			back := w.lasting("the members' absence", w.sever(w.machinesOf(others), others))
			mend()
			w.at("opened", func() {
				back()
				w.putBack(was)
			})
		})
	})
}

const lateDeleteBlow, lateDeleteMet = "ledger lost before a late delete", "late delete of an override's source"

// lateDelete holds up the deletion of a retired volume, and loses the ledger with every other. The call arrives
// once an override has opened on that volume.
func lateDelete(w *world, leader *process) {
	w.watchLedger()
	if w.ledger.record.Member(leader.disk.id) == nil {
		return
	}
	w.edit(func(c *fleet.Cluster) { c.Member(leader.disk.id).Evict = &fleet.Eviction{Why: "a person asked"} })
	w.holdDelete = func(retired *disk, arrive func()) {
		w.after(nil, 0, func() {
			if w.calm != 0 || w.ledger.ended {
				arrive()
				return
			}
			for _, d := range w.memberDisks() {
				w.stop(d)
				w.destroy(d)
			}
			w.backup, w.archived, w.told = nil, nil, nil
			loseLedger(w, aim{})
			w.traps = append(w.traps, &trap{"opened", 1, func(string, aim) {
				if w.ledger.record.Origin.Source == retired.id {
					w.count(lateDeleteMet)
				}
				w.after(nil, 0, arrive)
			}})
		})
	}
}
