package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// Blows and a check for what changes while a record is unproved (rules 10 and 16).

// undoSightedSeals leaves sealed mirrors as all that shows a later generation. They go back once a survey has seen them.
func undoSightedSeals(w *world, leader *process) {
	reviveMajority(w, leader, func(sealed map[*machine][]*kept) {
		w.forgetLedgerFloors()
		for _, m := range w.machines {
			m.kept = append(m.kept, sealed[m]...)
		}
		w.every(nil, time.Second, func() {
			if c := w.ledger.record; c.Unproved == nil || c.Held() || c.Override != nil || w.calm != 0 {
				return
			}
			for _, m := range w.machines {
				for _, k := range sealed[m] {
					k.sealed = false
				}
			}
			clear(sealed)
		})
	})
}

// returnLost loses the ledger while the newest generation is out of reach, and the majority that it replaced is back.
// A hasty person overrides, and all or part of the newest returns once that is decided.
func returnLost(w *world, leader *process) {
	w.watchLedger()
	old := w.withFollowers(leader)
	mend := w.lasting("the partition", w.sever(old, w.disksOn(old)))
	w.at("opened", func() {
		w.after(nil, w.between(time.Second, 3*time.Second), func() {
			if w.calm != 0 || w.truth.overriddenLast() || !loseLedger(w, aim{}) {
				return
			}
			var mends []func()
			for _, m := range filter(w.machinesOf(w.memberDisks()), func(m *machine) bool { return !slices.Contains(old, m) }) {
				mends = append(mends, w.lasting("the later generation's partition", w.sever([]*machine{m}, w.disksOn([]*machine{m}))))
			}
			mend()
			w.mix.hasty = true
			w.at(pick(w, []string{"certified", "swapped", "booted", "changed"}), all(mends...))
		})
	})
}

// overriddenDoubt is an override of an unproved record: the history that it begins, and the volumes that it gave up unread.
type overriddenDoubt struct {
	history  fleet.Revision
	missing  []fleet.VolumeID
	rebuilds int
}

// gaveWayInDoubt checks the pass that opens the override of an unproved record against the volumes that it had in reach.
func (w *world) gaveWayInDoubt(p *pass) {
	o := w.truth.overriddenDoubt
	w.truth.overriddenDoubt = nil
	if o == nil || p.Cluster.Origin.MinRevision != o.history || o.rebuilds != w.ledger.rebuilds || w.net.lossy+w.net.chaotic > 0 || w.disturbed >= p.began {
		return
	}
	for _, v := range o.missing {
		d, seen := w.volume(v), p.Volumes[v]
		if d == nil || seen.Agent == nil || p.Cluster.Member(v) != nil || d.spoilt || d.unreadable+d.unmounted+d.full > 0 || d.hangs() {
			continue
		}
		if seen.Testimony != nil && seen.Testimony.Fault != nil && p.Now.Sub(seen.TestifiedAt) <= time.Second {
			continue // it could not be read a moment ago
		}
		if d.own() && d.damage == intact && d.last != nil && !p.Cluster.Lapsed.Has(d.manifest.Identity.Generation()) {
			w.breach("an override gives way until it opens", "%s has returned, which the rebuild could not read", v)
		}
	}
}
