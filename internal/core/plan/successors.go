package plan

import (
	"slices"

	"requorum/internal/core/fleet"
)

// A sound mirror gets a successor if it reaches back too far.

// beside returns a member's other mirrors with the same keeper.
func (p *planner) beside(m fleet.Member, mirror fleet.Mirror) []fleet.Mirror {
	return slices.DeleteFunc(p.mirrorsOf(m, fleet.Attaching, fleet.InForce), func(other fleet.Mirror) bool {
		return other.Keeper != mirror.Keeper || other.ID == mirror.ID
	})
}

// succeeded reports whether a mirror's keeper has another in force, which reaches back as far.
func (p *planner) succeeded(m fleet.Member, mirror fleet.Mirror) bool {
	return mirror.State == fleet.InForce && slices.ContainsFunc(p.beside(m, mirror), func(other fleet.Mirror) bool {
		return other.State == fleet.InForce && !p.broken(other) && other.From <= mirror.From
	})
}

// outlastsStall reports whether a mirror whose keeper has only just gone quiet stays until its successor is in force. The
// keeper may be back in a moment, and the other voters go on meanwhile.
func (p *planner) outlastsStall(m fleet.Member, mirror fleet.Mirror) bool {
	s, keeper := p.status(mirror), p.Machines[mirror.Keeper]
	if mirror.State != fleet.InForce || keeper.ID == "" || keeper.Silent || s.Lost || s.Waited >= stallGrace || p.mirrored(m) {
		return false
	}
	others := p.members(func(other fleet.Member) bool {
		return other.ID != m.ID && p.serving(other) && !slices.ContainsFunc(p.mirrorsOf(other, fleet.InForce), p.broken)
	})
	coming := slices.ContainsFunc(p.mirrorsOf(m, fleet.Attaching), func(next fleet.Mirror) bool { return !p.broken(next) })
	return coming && len(others) >= fleet.Majority(len(votersOf(p.next)))
}

// overflowed reports whether a member's mirror has just been released for being full. A successor that reached back
// for the same laggard would be full at once.
func (p *planner) overflowed(m fleet.Member) bool {
	return !p.alone(m) && slices.ContainsFunc(p.mirrorsOf(m, fleet.Released), func(mirror fleet.Mirror) bool { return p.status(mirror).Full })
}
