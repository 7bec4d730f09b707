package seeded

import (
	"fmt"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
)

// The ledger's own floor (rule 17), around a cluster. Every machine holds it, and so does the store. The set stays
// the same here, and a decision reaches its places as it is written. Nothing in this file draws a random number.

const raiseEvery = 250 * ms

// holder is a machine's or the store's part in that.
type holder struct{ ledgerFloor fleet.LedgerFloor }

// placing is the ledger's part. It has no places in a run in which it never goes back.
type placing struct {
	places place.Record
	starts []fleet.LedgerStart
	stored holder
	// It is unconfirmed, and so down, from when it goes back until it has read its places.
	unconfirmed bool
	// The rest is for the checker. decided is the version of the last decision, and lacksDecision is set if the ledger has gone back
	// to before that. floorsGoBack has the places go back with it next time.
	decided                     int
	lacksDecision, floorsGoBack bool
}

// historyAt numbers the versions evenly, so that a start can come between two.
func (l *ledger) historyAt(version int) fleet.LedgerHistory {
	return fleet.LedgerHistory{Fleet: fleetID, Starts: l.starts, Revision: max(2*int64(version), l.starts[len(l.starts)-1].Revision)}
}

// noteStart puts a replica's start on record, before anything else that it writes. Starts with no write between them count as one.
func (w *world) noteStart() {
	l := &w.ledger
	start := fleet.LedgerStart{ID: fleet.StartID{Name: fmt.Sprint(w.orders)}, Revision: 2*int64(l.version) + 1}
	if n := len(l.starts); n == 0 || l.starts[n-1].Revision < start.Revision {
		l.starts = append(slices.Clip(l.starts), start)
	}
}

// keepRaising gives the ledger its places.
func (w *world) keepRaising() {
	l := &w.ledger
	if l.places.Now == nil {
		site := place.Site{Store: true}
		for _, m := range w.machines {
			listed := m.Machine
			listed.Agent, listed.Ready = string(m.ID), true
			site.Machines = append(site.Machines, listed)
		}
		l.places.Now = site.Ideal(nil)
		l.starts = []fleet.LedgerStart{{ID: fleet.StartID{Name: "first"}, Revision: 1}}
		w.setFloors(l.historyAt(l.version).Floor())
	}
	w.raiseFloors()
	w.after(nil, raiseEvery, w.keepRaising)
}

func (w *world) setFloors(f fleet.LedgerFloor) {
	w.ledger.stored.ledgerFloor = f
	for _, m := range w.machines {
		m.ledgerFloor = f
	}
}

// holdersInReach returns those that would answer the ledger now.
func (w *world) holdersInReach() map[place.Holder]*holder {
	reached := map[place.Holder]*holder{}
	if w.storeDown == 0 {
		reached[place.TheStore] = &w.ledger.stored
	}
	for _, m := range w.machines {
		if m.agent.awake() && w.net.joins(ledgerHost, m.host) {
			reached[place.Holder{Machine: m.ID}] = &m.holder
		}
	}
	return reached
}

// floorsAfter returns what the holders would reply to the history.
func floorsAfter(holders map[place.Holder]*holder, h fleet.LedgerHistory) place.Floors {
	floors := place.Floors{}
	for id, holder := range holders {
		floors[id] = holder.ledgerFloor.Raise(h)
	}
	return floors
}

func (w *world) raiseFloors() {
	l := &w.ledger
	if l.down > 1 || l.down == 1 && !l.unconfirmed {
		return
	}
	h, holders := l.historyAt(l.version), w.holdersInReach()
	floors := floorsAfter(holders, fleet.LedgerHistory{Fleet: fleetID})
	why, _ := place.Refute(h, floors)
	if l.unconfirmed && (why != "" || len(l.places.Unread(h, floors)) == 0) {
		l.unconfirmed = false
		l.down--
	}
	switch {
	case why != "" && !w.truth.forgetful:
		w.breach("only an old ledger is stopped", "%s", why)
	case why != "":
		w.count("old ledger shown by its floor")
		w.endLedger(l.copy(), why)
	case l.unconfirmed:
		w.count("ledger waits for its places")
	case l.lacksDecision:
		w.breach("a ledger that lacks a decision is never confirmed", "it has %s", describe(l.record))
	default:
		for id, floor := range floorsAfter(holders, h) {
			holders[id].ledgerFloor = floor
		}
	}
}

// restartOld starts every replica on what is now an old copy.
func (w *world) restartOld() {
	l := &w.ledger
	l.starts = filter(l.starts, func(s fleet.LedgerStart) bool { return s.Revision <= max(1, 2*int64(l.version)) })
	if l.lacksDecision = l.decided > l.version && !l.floorsGoBack; l.floorsGoBack {
		w.setFloors(l.historyAt(l.version).Floor())
	}
	if !l.unconfirmed {
		l.down++
	}
	l.unconfirmed, l.floorsGoBack = true, false
	w.noteStart()
	w.restartOperators()
	w.raiseFloors()
}

// restartRebuilt begins a history that no earlier floor is part of.
func (w *world) restartRebuilt() {
	l := &w.ledger
	if l.unconfirmed {
		l.down--
	}
	l.starts, l.unconfirmed, l.lacksDecision, l.decided = nil, false, false, 0
	w.noteStart()
	w.setFloors(l.historyAt(l.version).Floor())
}

// forgetLedgerFloors has every place go back with the ledger. A cluster's own volumes and mirrors are then all that can show it.
func (w *world) forgetLedgerFloors() { w.ledger.floorsGoBack = true }

func withoutFloors(do func(*world, aim) bool) func(*world, aim) bool {
	return func(w *world, at aim) bool {
		w.forgetLedgerFloors()
		defer func() { w.ledger.floorsGoBack = false }()
		return do(w, at)
	}
}

// holdsFloorFor has the places take the floor of a record that is about to be written, and reports whether it may take effect.
func (w *world) holdsFloorFor(version int, next fleet.Cluster) bool {
	l := &w.ledger
	if l.places.Now == nil || version != l.version {
		return true
	}
	if next.NeedsHeldFloor(l.record) {
		h, holders := l.historyAt(version+1), w.holdersInReach()
		floors := floorsAfter(holders, h)
		if l.places.Held(h, floors) < h.Revision {
			w.count("decision waits for two places")
			return false
		}
		for id, floor := range floors {
			holders[id].ledgerFloor = floor
		}
	}
	released := func(m fleet.Mirror) bool { return m.State == fleet.Released && !slices.Contains(l.record.Mirrors, m) }
	if next.Will.Unsettled() && !l.record.Will.Unsettled() || next.Generation != l.record.Generation || next.Opened != l.record.Opened || slices.ContainsFunc(next.Mirrors, released) {
		l.decided = version + 1
	}
	return true
}
