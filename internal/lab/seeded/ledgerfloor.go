package seeded

import (
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// The ledger's own floor (rule 17). Every machine holds it. Nothing here draws a random number.

const raiseEvery = 250 * ms

// holder is a machine's part in that. heard and knewMore are for the checker alone.
type holder struct {
	ledgerFloor fleet.LedgerFloor
	// heard is the last version that it was told of, and knewMore is set if the ledger has since lost that.
	heard    int
	knewMore bool
}

// noteStart puts a replica's start on record, before anything else that it writes.
func (w *world) noteStart() {
	l := &w.ledger
	l.starts = append(slices.Clip(l.starts), fleet.LedgerStart{ID: fmt.Sprint(w.orders), Revision: int64(l.version) + 1})
}

func (w *world) keepRaising() {
	w.raiseFloors()
	w.after(nil, raiseEvery, w.keepRaising)
}

func (w *world) raiseFloors() {
	l := &w.ledger
	if l.down > 0 {
		return
	}
	var holders []fleet.Holder
	heard := map[fleet.Zone]int{}
	h, knowing := fleet.LedgerHistory{Fleet: fleetID, Starts: l.starts, Revision: int64(l.version)}, 0
	for _, m := range w.machines {
		holders = append(holders, fleet.Holder{Zone: m.Zone})
		if m.agent.awake() && w.net.joins(ledgerHost, m.host) {
			m.ledgerFloor, m.heard = m.ledgerFloor.Raise(h), l.version
			holders[len(holders)-1].Floor = &m.ledgerFloor
			if heard[m.Zone]++; m.knewMore {
				knowing++
			}
		}
	}
	standing := h.Judge(holders, w.now-l.restarted)
	l.unconfirmed, w.truth.unasked = l.unconfirmed && !standing.Confirmed, w.truth.unasked && (len(heard) == 0 || len(heard) == 1 && w.now-l.restarted < 30*time.Second)
	switch {
	case standing.Old != "" && knowing < 2:
		w.breach("only an old ledger is stopped", "%s", standing.Old)
	case standing.Old != "":
		w.count("old ledger shown by its floor")
		w.endLedger(l.copy(), standing.Old)
	case knowing >= 2:
		w.breach("an old ledger stops when two machines know of a later write", "%d do", knowing)
	}
}

// restartOld starts every replica on what is now an old copy.
func (w *world) restartOld() {
	l := &w.ledger
	for _, m := range w.machines {
		m.knewMore = m.heard > l.version
	}
	l.starts = filter(l.starts, func(s fleet.LedgerStart) bool { return s.Revision <= int64(l.version) })
	l.restarted, l.unconfirmed, w.truth.unasked = w.now, true, true
	w.noteStart()
	w.restartOperators()
	w.raiseFloors()
}

// restartRebuilt begins a history that no earlier floor is part of.
func (w *world) restartRebuilt() {
	for _, m := range w.machines {
		m.knewMore = false
	}
	w.ledger.starts = nil
	w.noteStart()
}

// forgetLedgerFloors leaves a cluster's own volumes and mirrors as all that can show an old ledger.
func (w *world) forgetLedgerFloors() {
	for _, m := range w.machines {
		m.holder = holder{}
	}
}

func withoutFloors(do func(*world, aim) bool) func(*world, aim) bool {
	return func(w *world, at aim) bool {
		w.forgetLedgerFloors()
		return do(w, at)
	}
}

// admits reports whether the ledger would take a record now.
func (l *ledger) admits(next fleet.Cluster) bool {
	return !l.unconfirmed || !next.NeedsConfirmedLedger(l.record)
}
