package plan

import (
	"slices"

	"requorum/internal/core/fleet"
)

// No two voters run on one machine, so every majority rests on two (rule 15). Volumes may share a machine, to be read there.
// That leaves two ways for a second voter to appear, and both end in a replacement: a promotion, and a start after a move.

const crowdedMachine = "its machine has another of the cluster's members"

// besideAnother reports whether a member's volume is on the machine of another that is in the membership. It takes both
// the record's word and the scheduler's for where that other is, since either may be behind.
func (p *planner) besideAnother(m fleet.Member) bool {
	at := p.machineOf(m)
	return slices.ContainsFunc(p.next.Members, func(other fleet.Member) bool {
		return other.Volume != m.Volume && other.Role != fleet.Joining && (other.Machine == at || p.boundFor(other.Volume) == at)
	})
}

// movedBesideAnother reports whether a start would put a member of the membership beside another.
func (p *planner) movedBesideAnother(m fleet.Member) bool {
	return m.Role != fleet.Joining && p.machineOf(m) != m.Machine && p.besideAnother(m)
}
