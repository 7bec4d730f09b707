package plan

import (
	"requorum/internal/core/fleet"
)

// When the wait for a keeper ends, a recovery takes a volume's word that its mirror might have contradicted.
// This file holds the recovery to account once that keeper is back (rule 12).

// missedWrites returns the recovery that went on without some of a mirror's writes, or nil. A mirror seldom knows that
// its last entries are committed, so one that was bypassed counts if it would have been the freshest log.
func (p *planner) missedWrites(mirror fleet.Mirror, d fleet.Disk) *fleet.Bypass {
	end := p.endingOnRecord(mirror)
	if end.By != 0 && !end.Kept.Holds(d.Commit) || mirror.WasNeeded() && d.Log.Last.Compare(end.Kept.Last) > 0 {
		return &fleet.Bypass{By: end.By, Kept: end.Kept, Unsalvaged: true}
	}
	return nil
}
