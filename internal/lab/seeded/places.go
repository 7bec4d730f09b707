package seeded

import (
	"fmt"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/core/scheduling"
)

// A cluster's life sees the ledger go back once at most, and on one shape of site. So the places have trials of their own,
// with no cluster: sites of every shape, whose machines come and go, lose their disks, and see copies of many branches put back.

const sitesPerRun, stepsPerSite = 12, 600

// branch is all that a copy of the ledger has. writes names each revision's write.
type branch struct {
	starts []fleet.LedgerStart
	writes []uint64
	places place.Record
}

func (b branch) history() fleet.LedgerHistory {
	return fleet.LedgerHistory{Fleet: fleetID, Starts: b.starts, Revision: int64(len(b.writes))}
}

// placesTrial is one site.
type placesTrial struct {
	w    *world
	site place.Site
	// chosenFrom are the site's machines at the last change of the set.
	chosenFrom []scheduling.Machine
	// disks has each holder's floor.
	disks place.Floors
	away  map[place.Holder]bool
	// restarted is the operator whose floor has gone back with the ledger, until it is raised again.
	restarted place.Holder

	branch
	copies    []branch
	confirmed bool
	heard     place.Floors
	// pending are the revisions of the decisions that wait, and inEffect has the write of each that has taken effect.
	pending  []int64
	inEffect map[int64]uint64
	// wentBack is set once a copy has been put back, until the next rebuild.
	wentBack bool
}

func tryPlaces(w *world, _ *process) {
	for range sitesPerRun {
		t := &placesTrial{w: w, disks: place.Floors{}, away: map[place.Holder]bool{}, inEffect: map[int64]uint64{}}
		t.site = place.Site{Store: w.chance(0.8), Operators: fleet.OperatorZones{"op0": "z0", "op1": "z1", "op2": pick(w, []string{"z0", "z2", "z9"})}}
		zones := 1 + w.rand.IntN(4)
		for range zones * (1 + w.rand.IntN(4)) {
			t.join(w.rand.IntN(zones))
		}
		t.start()
		troubles := filter(placeTroubles, func(func(*placesTrial)) bool { return w.chance(0.8) })
		for range stepsPerSite {
			if trouble := pick(w, troubles); trouble != nil && w.chance(0.3) {
				trouble(t)
			} else {
				t.step()
			}
		}
	}
}

func (t *placesTrial) join(zone int) {
	t.w.serial++
	id := fmt.Sprint("m", t.w.serial)
	t.site.Machines = append(t.site.Machines, scheduling.Machine{
		ID: fleet.MachineID(id), Zone: fleet.Zone(fmt.Sprint("z", zone)), Rack: fleet.Rack(fmt.Sprint("z", zone, "r", t.w.rand.IntN(2))), Agent: id, Ready: true,
	})
}

func (t *placesTrial) write() int64 {
	t.w.serial++
	t.writes = append(slices.Clip(t.writes), t.w.serial)
	return int64(len(t.writes))
}

func (t *placesTrial) start() {
	revision := t.write()
	t.starts = append(slices.Clip(t.starts), fleet.LedgerStart{ID: fleet.StartID{Name: fmt.Sprint(t.w.serial)}, Revision: revision})
	t.confirmed, t.heard, t.pending = false, place.Floors{}, nil
}

// holders are those on record, and those that the next set would have.
func (t *placesTrial) holders() []place.Holder {
	return append(t.places.Holders(), place.Record{Now: t.site.Ideal(t.places.Now)}.Holders()...)
}

// step calls some holders, and then does what their replies allow.
func (t *placesTrial) step() {
	w, h := t.w, t.history()
	for _, holder := range filter(t.holders(), func(holder place.Holder) bool { return !t.away[holder] && w.chance(0.4) }) {
		if t.confirmed {
			t.raise(holder, h)
		}
		t.heard[holder] = t.disks[holder]
	}
	if why, _ := place.Refute(h, t.heard); why != "" {
		if !t.wentBack {
			w.breach("only an old ledger is stopped", "%s", why)
		}
		t.giveUp()
	} else if !t.confirmed {
		t.confirm()
	} else {
		t.decide()
	}
}

func (t *placesTrial) raise(holder place.Holder, h fleet.LedgerHistory) {
	if t.disks[holder] = t.disks[holder].Raise(h); holder == t.restarted && t.disks[holder] == h.Floor() {
		t.restarted = place.Holder{}
	}
}

func (t *placesTrial) confirm() {
	replies := place.Replies{}
	for holder, floor := range t.heard {
		replies[holder] = place.Kept{Floor: floor}
	}
	replies[t.restarted] = place.Kept{Floor: t.heard[t.restarted], Restarted: "with the ledger"}
	if t.confirmed = len(place.View{History: t.history(), Places: t.places}.Unread(replies)) == 0; !t.confirmed {
		if t.w.chance(0.05) {
			t.giveUp()
		}
		return
	}
	t.w.count("ledger confirmed by its places")
	for revision, write := range t.inEffect {
		if revision > int64(len(t.writes)) || t.writes[revision-1] != write {
			t.w.breach("a ledger that lacks a decision is never confirmed", "its places are %v", t.places)
		}
	}
}

// giveUp has a person put the right disks back, or else rebuild the ledger.
func (t *placesTrial) giveUp() {
	if len(t.copies) > 0 && t.w.chance(0.5) {
		t.putBack()
		return
	}
	for _, f := range t.disks {
		for int64(len(t.writes)) < f.Revision {
			t.write()
		}
	}
	t.starts, t.places, t.copies, t.inEffect, t.wentBack = nil, place.Record{}, nil, map[int64]uint64{}, false
	t.start()
}

func (t *placesTrial) decide() {
	w, h := t.w, t.history()
	held := t.places.Held(h, t.heard)
	t.pending = filter(t.pending, func(revision int64) bool {
		if revision <= held {
			w.count("decision held by its places")
			t.inEffect[revision] = t.writes[revision-1]
		}
		return revision > held
	})
	if next, changed := t.places.Changed(t.site.Wanted(t.places.Now, h, t.heard), h, t.heard); changed && w.chance(0.5) {
		t.change(next)
	} else if w.chance(0.3) {
		t.pending = append(t.pending, t.write())
	}
}

// change writes the record. Some changes are lost at once, with the machines that they were for, and only a copy has them.
func (t *placesTrial) change(next place.Record) {
	t.w.count("places changed")
	before := t.branch
	next.Since = t.write()
	t.places = next
	if next.Was != nil && t.w.chance(0.3) {
		t.keepCopy()
		t.branch, t.site.Machines, t.wentBack = before, slices.Clone(t.chosenFrom), true
		t.start()
	}
	t.chosenFrom = slices.Clone(t.site.Machines)
}

func (t *placesTrial) putBack() {
	t.keepCopy()
	if len(t.copies) > 0 {
		t.branch, t.wentBack = t.copies[len(t.copies)-1-t.w.rand.IntN(min(len(t.copies), pick(t.w, []int{2, 4, 99})))], true
	}
	t.start()
}

// putBackWithAnOperator takes the floor of the one that may be a place back too, since it is on the same disk as its replica.
func (t *placesTrial) putBackWithAnOperator() {
	t.putBack()
	before := t.history()
	before.Revision--
	if t.wentBack {
		t.restarted = place.Holder{Operator: "op2"}
		t.disks[t.restarted] = before.Floor()
	}
}

// keepCopy takes none from before the first set, which has no places to ask.
func (t *placesTrial) keepCopy() {
	if t.places.Now != nil {
		t.copies = append(t.copies, t.branch)
	}
}

// cutOff changes who is away for a whole place at once.
func (t *placesTrial) cutOff() {
	zone, away := pick(t.w, t.site.Machines).Zone, t.w.chance(0.5)
	for i, m := range t.site.Machines {
		if m.Zone == zone {
			t.away[place.Holder{Machine: m.ID}], t.site.Machines[i].Ready = away, !away || t.w.chance(0.5)
		}
	}
}

var placeTroubles = []func(*placesTrial){
	(*placesTrial).keepCopy,
	(*placesTrial).keepCopy,
	(*placesTrial).putBack,
	(*placesTrial).putBackWithAnOperator,
	(*placesTrial).start,
	(*placesTrial).cutOff,
	(*placesTrial).cutOff,
	func(t *placesTrial) { t.away[place.TheStore] = t.w.chance(0.6) },
	func(t *placesTrial) { t.away[pick(t.w, t.holders())] = t.w.chance(0.5) },
	func(t *placesTrial) { delete(t.disks, pick(t.w, t.holders())) },
	func(t *placesTrial) { clear(t.away) },
	func(t *placesTrial) { t.join(t.w.rand.IntN(4)) },
	func(t *placesTrial) { // the site moves to new machines, and some old ones run on
		if old := t.site.Machines; t.w.chance(0.3) {
			t.keepCopy()
			t.site.Machines = nil
			for _, m := range filter(old, func(scheduling.Machine) bool { return t.w.chance(0.7) }) {
				t.away[place.Holder{Machine: m.ID}] = true
			}
			for range max(3, len(old)) {
				t.join(t.w.rand.IntN(4))
			}
		}
	},
	func(t *placesTrial) { // a machine is removed, and may run on
		gone := pick(t.w, t.site.Machines).ID
		t.site.Machines = filter(t.site.Machines, func(m scheduling.Machine) bool { return m.ID != gone })
	},
}
