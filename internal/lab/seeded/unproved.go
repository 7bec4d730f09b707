package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/journal"
)

// Blows and a check for what changes while a record is unproved (rules 10 and 16).

// loseNewest has a majority replaced while it runs on out of reach. After a while the ledger is lost, the later generation is
// out of reach in its turn, and that majority is back. then is given what brings the later one back too.
func loseNewest(w *world, leader *process, after time.Duration, then func(mend func())) {
	w.watchLedger()
	old := w.withFollowers(leader)
	mend := w.lasting("the partition", w.sever(old, w.disksOn(old)))
	w.at("opened", func() {
		w.after(nil, after, func() {
			if w.calm != 0 || w.truth.overriddenLast() || !loseLedger(w, aim{}) {
				return
			}
			later := filter(w.machinesOf(w.memberDisks()), func(m *machine) bool { return !slices.Contains(old, m) })
			mend()
			then(w.lasting("the later generation's partition", w.sever(later, w.disksOn(later))))
		})
	})
}

// undoSightedSeals leaves mirrors as all that shows a later generation. Their keepers go back once a survey has seen them.
func undoSightedSeals(w *world, leader *process) {
	closed := leader.id.Generation()
	loseNewest(w, leader, 0, func(func()) {
		w.every(nil, time.Second, func() {
			c := w.ledger.record
			seen := func(k *kept) bool { return k.sealed && c.Sighted.SawSeal(k.ref.Of) }
			if w.calm != 0 || c.Override != nil || !slices.ContainsFunc(w.machines, func(m *machine) bool { return slices.ContainsFunc(m.kept, seen) }) {
				return
			}
			for _, m := range w.machines {
				m.kept = filter(m.kept, func(k *kept) bool { return k.ref.Of.Generation() <= closed })
				for _, k := range filter(m.kept, seen) {
					k.sealed = false
				}
			}
		})
	})
}

// undoSightedGeneration brings a later generation's volumes back as they were before it, once a survey has seen its mirror.
// No later survey reads that mirror.
func undoSightedGeneration(w *world, leader *process) {
	closed := leader.id.Generation()
	loseNewest(w, leader, 0, func(mend func()) {
		w.every(nil, time.Second, func() {
			later := func(m fleet.MirrorTestimony) bool {
				return m.Of.Generation() > closed && m.Disk != nil && m.Disk.Log.Last.Term > m.Of.Generation().FirstTerm()
			}
			if l := &w.ledger; w.calm != 0 || l.down > 0 || l.record.Hold == nil || l.record.Override != nil || !slices.ContainsFunc(w.survey(ledgerHost).Mirrors, later) {
				return
			}
			w.prove()
			for _, d := range filter(w.volumes, func(d *disk) bool { return d.own() && d.manifest.Identity.Generation() > closed }) {
				if i := slices.IndexFunc(d.past, func(c contents) bool { return c.manifest.SealedThrough >= closed }); i > 0 {
					w.undoTo(d, d.past[i-1])
				}
			}
			w.hearsay.mirrorsAfter = closed
			w.lasting("the mirrors' absence", func() { w.hearsay.mirrorsAfter = 0 })
			mend()
		})
	})
}

// undoUnseenSeals loses the ledger as a lone voter opens. Its volume can't be read, and the keepers have gone back to before it began.
func undoUnseenSeals(w *world, leader *process) {
	w.watchLedger()
	old, closed := w.withFollowers(leader), leader.id.Generation()
	mend := w.lasting("the partition", w.sever(old, w.disksOn(old)))
	w.at("opened", func() {
		source := w.ledger.record.Origin.Source
		if w.truth.overriddenLast() || !loseLedger(w, aim{}) {
			return
		}
		for _, m := range w.machines {
			for _, k := range filter(m.kept, func(k *kept) bool { return k.ref.Of.Generation() == closed }) {
				k.sealed = false
			}
		}
		w.hearsay.unread, w.hearsay.mirrorsAfter = source, closed
		w.lasting("the source's absence", func() { w.hearsay.unread, w.hearsay.mirrorsAfter = "", 0 })
		mend()
	})
}

// loseAnnounced loses the ledger between an override's word to the store and its opening. The majority that it gave up is back.
func loseAnnounced(w *world, leader *process) {
	w.watchLedger()
	mend := w.hideMajority(leader)
	w.hearsay.onceTold = func() {
		if w.calm == 0 && loseLedger(w, aim{}) {
			mend()
		}
	}
}

// returnLost has a hasty person override, and the newest generation return once that is decided.
func returnLost(w *world, leader *process) {
	loseNewest(w, leader, w.between(time.Second, 3*time.Second), func(mend func()) {
		w.mix.hasty = true
		w.at(pick(w, []string{"certified", "swapped", "booted", "changed"}), mend)
	})
}

// loseUnopened loses the ledger after an override's decision, and brings back the majority that it gave up.
func loseUnopened(w *world, leader *process) {
	was := w.watchLedger()
	if len(w.told) == 0 && was.Record.Phase == fleet.Open {
		w.told = w.told.with(journal.Record, was) // as a new cluster's first record is stored
	}
	mend := w.hideMajority(leader)
	w.at(pick(w, []string{"certified", "swapped", "booted", "changed"}), func() {
		w.after(nil, 0, func() {
			if w.calm == 0 && loseLedger(w, aim{}) {
				w.after(nil, w.between(0, 2*w.mix.lease), mend)
			}
		})
	})
}

// overriddenDoubt is an override of an unproved record: the history that it begins, and the volumes that it gave up unread.
type overriddenDoubt struct {
	history  fleet.Revision
	missing  []fleet.VolumeID
	rebuilds int
	// undo puts back the lost ledger's own override, if one had been decided. A rebuild may have taken that to have opened.
	undo func()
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
