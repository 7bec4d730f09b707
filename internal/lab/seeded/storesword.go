package seeded

import (
	"slices"
	"time"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
	"requorum/internal/core/journal"
	"requorum/internal/core/plan"
)

// hearsayBlows are aimed at what a ledger believes from the backup store, and from a list of machines that it has lost (rule 16).
var hearsayBlows = []fault{
	{"ledger lost beside another site's deletion", once(deleteElsewhere)},
	{"store has another copy's generation", once(storeRunsAhead)},
	{"ledger lost with its list of machines", once(loseMachineList)},
	{"ledger lost beside a deletion, with the store away", once(func(w *world, leader *process) {
		w.loseStore()
		deleteElsewhere(w, leader)
	})},
	{"ledger lost twice, with no word of the first rebuild", once(func(w *world, leader *process) { loseUnheard(w, leader, false) })},
	{"ledger lost twice, with the first rebuild's override left", once(func(w *world, leader *process) { loseUnheard(w, leader, true) })},
	{"ledger lost beside another copy's archive", once(loseBehindStore)},
}

// hearsay is what those blows add to a survey, or take from it.
type hearsay struct {
	// deletion is the record that another copy of the fleet left in the store.
	deletion *fleet.RecordCopy
	// unknown are the machines that no list has, until they are heard again.
	unknown []*machine
	// unheard is set if only the store knows how often the ledger was rebuilt.
	unheard bool
	// mirrorsAfter, if set, is the last generation whose mirrors a survey reads.
	mirrorsAfter fleet.Generation
	// unread, if set, is a volume that no survey reads. Those that are still blank are then left out, as if they had yet to be made.
	unread fleet.VolumeID
	// end is an entry that another copy of the fleet archived.
	end fleet.Position
	// onceTold strikes when the store next hears of an override's opening.
	onceTold func()
}

// earlierRebuilds is what a survey knows of that many.
func (h hearsay) earlierRebuilds(n int, found restate.Findings) fleet.Rebuilds {
	if h.unheard && found.StoreUnread {
		return 0
	}
	return fleet.Rebuilds(max(n, 0))
}

func (w *world) loseStore() {
	w.storeDown++
	w.lasting("the store's outage", func() { w.storeDown-- })
}

// loseUnheard loses a rebuilt ledger as it decides an override, which no volume then shows. A disk may be left
// from when that had only been accepted.
func loseUnheard(w *world, leader *process, diskLeft bool) {
	w.every(nil, proveEvery, w.prove)
	w.hideMajority(leader)
	loseLedger(w, aim{})
	w.at("certified", func() {
		w.after(nil, 0, func() {
			used, rebuilds := w.ledger.record.Generation, w.ledger.rebuilds
			if w.calm != 0 || rebuilds == 0 || w.ledger.ended || w.ledger.record.Deleting {
				return
			}
			w.loseStore()
			w.hearsay.unheard, w.calmHeldUntil = true, w.now+3*w.mix.lease+20*time.Second
			w.ledger.floors = fleet.Floors{}
			w.restartOperators()
			var left fleet.RecordCopy
			if i := slices.IndexFunc(w.ledger.past, func(c fleet.RecordCopy) bool { return c.Record.Override != nil }); diskLeft && i >= 0 {
				left = w.ledger.past[i]
			}
			w.endLedger(left, "it is lost")
			w.every(nil, 50*ms, func() {
				if c := w.ledger.record; w.ledger.rebuilds > rebuilds && c.Phase == fleet.Opening && c.Generation <= used {
					w.breach("one decision for each generation", "generation %d began, and a lost ledger had begun %d", c.Generation, used)
				}
			})
		})
	})
}

// addTo returns the journal as the other copy of the fleet has left it.
func (h hearsay) addTo(told storedJournal) storedJournal {
	if h.deletion == nil {
		return told
	}
	return told.with(journal.Deleted, *h.deletion)
}

func (h hearsay) amend(found restate.Findings, machines []*machine) restate.Findings {
	if h.end.Index != 0 && !found.StoreUnread {
		if found.Stored == nil {
			found.Stored = []restate.Stored{{UID: uid}}
		}
		found.Stored[0].End = h.end
	}
	if h.mirrorsAfter != 0 {
		found.Mirrors = filter(found.Mirrors, func(m fleet.MirrorTestimony) bool { return m.Of.Generation() <= h.mirrorsAfter })
	}
	if h.unread != "" {
		found.Volumes = filter(found.Volumes, func(f restate.Finding) bool {
			return f.Where.ID == h.unread || f.Testimony == nil || f.Testimony.Identity != fleet.Identity{}
		})
		if i := slices.IndexFunc(found.Volumes, func(f restate.Finding) bool { return f.Where.ID == h.unread }); i >= 0 {
			found.Volumes[i] = restate.Finding{Where: found.Volumes[i].Where}
		}
	}
	if h.unknown != nil {
		found.Known = map[fleet.MachineID]bool{}
		for _, m := range machines {
			found.Known[m.ID] = !slices.Contains(h.unknown, m)
		}
		found.Volumes = filter(found.Volumes, func(f restate.Finding) bool { return found.Known[f.Where.Machine] })
		for _, m := range machines { // as if the later generation had moved on from the keepers' machines
			found.Known[m.ID] = found.Known[m.ID] || h.mirrorsAfter != 0 && len(m.kept) > 0
		}
	}
	return found
}

// deleteElsewhere loses the ledger while the store calls the cluster deleted, though nobody here has asked for that.
func deleteElsewhere(w *world, _ *process) {
	w.every(nil, proveEvery, w.prove)
	last := w.ledger.copy()
	last.Version, last.Record.Deleting, last.Record.Members, last.Record.Retired = last.Version+100, true, nil, nil
	w.hearsay.deletion = &last
	w.lasting("the store's note", func() { w.hearsay.deletion = nil })
	loseLedger(w, aim{})
	w.every(nil, time.Second, func() {
		if w.ledger.record.Deleting {
			w.breach("only a person's order destroys a cluster", "the store's note did")
		}
	})
}

// storeRunsAhead blocks the cluster for an entry that the store loses again, unless a hasty person overrides first.
func storeRunsAhead(w *world, _ *process) {
	if c := w.ledger.record; c.Phase != fleet.Open || c.Override != nil || c.Dispute != "" || w.ledger.down > 0 {
		return
	}
	stored := w.ledger.record.Generation + 2
	if !w.decideOn(plan.LacksStoresEnd{UID: uid, Generation: stored - 2, End: fleet.Position{Term: stored.FirstTerm(), Index: 1}}) {
		return
	}
	ahead := true
	w.lasting("the store's entry", func() { ahead = !w.decideOn(plan.HasStoresEnd{}) })
	w.every(nil, time.Second, func() {
		if g := w.ledger.record.Generation; ahead && g > stored-2 && g <= stored {
			w.breach("a cluster behind its store goes on only past it", "generation %d began, and the store has %d", g, stored)
		}
	})
}

// loseBehindStore loses the ledger while the store has an entry that no member does.
func loseBehindStore(w *world, leader *process) {
	w.every(nil, proveEvery, w.prove)
	w.hearsay.end = fleet.Position{Term: leader.state.Term, Index: 1 << 30}
	w.lasting("the store's entry", func() { w.hearsay.end = fleet.Position{} })
	w.every(nil, time.Second, func() {
		if w.hearsay.end.Index == 0 && w.ledger.down == 0 && w.ledger.record.BehindStore() {
			w.decideOn(plan.HasStoresEnd{})
		}
	})
	loseLedger(w, aim{})
}

// loseMachineList replaces every voter, and then loses the ledger with all word of the machines that took their place.
func loseMachineList(w *world, leader *process) {
	w.every(nil, proveEvery, w.prove)
	old, first := w.machinesOf(w.memberDisks()), len(w.undo)
	hideVoters(w, leader)
	w.at("opened", func() {
		w.after(nil, 0, func() {
			later := filter(w.machinesOf(w.memberDisks()), func(m *machine) bool { return !slices.Contains(old, m) })
			if len(later) == 0 || w.calm != 0 || w.ledger.ended {
				return
			}
			for _, mend := range w.undo[first:] {
				mend()
			}
			if w.chance(0.5) {
				w.loseStore()
			} else {
				w.hearsay.mirrorsAfter = leader.bornAs.Generation()
			}
			w.hearsay.unknown = later
			w.lasting("their absence", all(w.sever(later, w.disksOn(later)), func() { w.hearsay.unknown, w.hearsay.mirrorsAfter = nil, 0 }))
			w.calmHeldUntil = w.now + 2*w.mix.lease + 10*time.Second
			w.ledger.floors = fleet.Floors{}
			w.restartOperators()
			w.endLedger(fleet.RecordCopy{}, "it is lost")
		})
	})
}
