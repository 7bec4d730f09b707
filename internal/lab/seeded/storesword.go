package seeded

import (
	"slices"
	"time"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
)

// hearsayBlows are aimed at what a ledger believes from the backup store, and from a list of machines that it has lost (rule 16).
var hearsayBlows = []fault{
	{"ledger lost beside another site's deletion", once(deleteElsewhere)},
	{"store has another copy's generation", once(storeRunsAhead)},
	{"ledger lost with its list of machines", once(loseMachineList)},
}

// hearsay is what those blows add to a survey, or take from it.
type hearsay struct {
	// deletion is the record that another copy of the fleet left in the store.
	deletion *fleet.RecordCopy
	// unknown are the machines that no list has, until they are heard again.
	unknown []*machine
}

func (h hearsay) amend(found restate.Findings, machines []*machine) restate.Findings {
	if h.deletion != nil && !found.StoreUnread {
		if found.Stored == nil {
			found.Stored = []restate.Stored{{UID: uid}}
		}
		found.Stored[0].Copy = h.deletion
	}
	if h.unknown != nil {
		found.Forgot, found.Known = true, map[fleet.MachineID]bool{}
		for _, m := range machines {
			found.Known[m.ID] = !slices.Contains(h.unknown, m)
		}
		found.Volumes = filter(found.Volumes, func(f restate.Finding) bool { return found.Known[f.Where.Machine] })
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
	w.edit(func(c *fleet.Cluster) { c.BlockBehindStore(fleet.Position{Term: stored.FirstTerm(), Index: 1}) })
	ahead := true
	w.lasting("the store's entry", func() {
		w.edit(func(c *fleet.Cluster) { ahead = !c.LiftIfStoreEnds(fleet.Position{}) })
	})
	w.every(nil, time.Second, func() {
		if g := w.ledger.record.Generation; ahead && g > stored-2 && g <= stored {
			w.breach("a cluster behind its store goes on only past it", "generation %d began, and the store has %d", g, stored)
		}
	})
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
			w.storeDown++
			w.hearsay.unknown = later
			w.lasting("their absence", all(w.sever(later, w.disksOn(later)), func() { w.storeDown, w.hearsay.unknown = w.storeDown-1, nil }))
			w.calmHeldUntil = w.now + 2*w.mix.lease + 10*time.Second
			w.ledger.floors = fleet.Floors{}
			w.restartOperators()
			w.endLedger(fleet.RecordCopy{}, "it is lost")
		})
	})
}
