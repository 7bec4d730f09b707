package plan

import (
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// No two voters run on one machine, so every majority rests on two (rule 15). Volumes may share a machine, to be read there.
// That leaves two ways for a second voter to appear: a promotion, and a start after a move.

const crowdedMachine = "its machine has another of the cluster's members"

// hasAnother reports whether a machine has a member of the membership other than m. The scheduler's word may be
// behind the record's, so both count unless an agent has the volume at hand.
func (p *planner) hasAnother(at fleet.MachineID, m fleet.Member) bool {
	return slices.ContainsFunc(p.next.Members, func(other fleet.Member) bool {
		there := p.boundFor(other.Volume) == at || p.machineOf(other) == at || other.Machine == at && !p.Volumes[other.Volume].atHand()
		return there && other.Volume != m.Volume && other.Role != fleet.Joining
	})
}

// besideAnother reports whether a learner shares a machine, by the record or by this operator's view, which may be behind.
func (p *planner) besideAnother(m fleet.Member) bool {
	return p.hasAnother(p.machineOf(m), m) || slices.ContainsFunc(p.next.Members, func(other fleet.Member) bool {
		return other.Role == fleet.Voter && other.Volume != m.Volume && other.Machine == m.Machine
	})
}

// movedBesideAnother reports whether a start would put a member of the membership beside another.
func (p *planner) movedBesideAnother(m fleet.Member) bool {
	return m.Role != fleet.Joining && p.machineOf(m) != m.Machine && p.hasAnother(p.machineOf(m), m)
}

// moveApart moves a volume that has been moved once more. Its member does not run, and stays down while there is no free machine.
func (p *planner) moveApart(m fleet.Member, class admission.Class) {
	at := p.machineOf(m)
	to := p.choose(m)
	p.bound[m.Volume] = at
	if to == "" || to == at || p.hasAnother(to, m) {
		p.out.Problems[m.Volume] = fleet.Refuse(fleet.NotPlaced, crowdedMachine)
		return
	}
	p.do(m.Volume, class, Step{Schedule: scheduling.Detach, Machine: at, Unused: true})
}
