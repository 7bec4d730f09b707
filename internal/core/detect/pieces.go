package detect

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// The racks of a zone that dies were last heard up to a turn apart, so they would be found silent in two or three
// pieces. Each piece costs a word to every machine and a write of the ledger, which then delay the next. So a
// rack that fell silent together with all of its zone waits the few milliseconds until the zone is found.

// withZone is how much sooner than its zone a rack can have fallen silent, and so the longest that it waits.
const withZone = 2 * ListenEvery

// gatherPieces takes such racks out of the findings of a Listen.
func (j *Judge) gatherPieces(suspectAfter time.Duration) {
	if len(j.findings.own)+len(j.findings.falling) == 0 {
		return
	}
	var zone *listened // each comes before its racks
	for _, p := range j.beats.places {
		if p.place.Level() == fleet.ZoneLevel {
			zone = p
			continue
		}
		if zone.found || p.lasted-zone.lasted > withZone || p.lasted >= suspectAfter+withZone {
			continue
		}
		isRack := func(place fleet.Place) bool { return place == p.place }
		j.findings.own = slices.DeleteFunc(j.findings.own, isRack)
		if !zone.foretold {
			j.findings.falling = slices.DeleteFunc(j.findings.falling, isRack)
		}
	}
}
