package plan

import (
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

// Rebalancing takes a member to another zone or rack with its volume, if that can be attached there.

// stopGrace is how long a member may take to stop, and its volume to leave, before it is copied after all.
const stopGrace = 30 * time.Second

// Moves reports whether a voter is on its way to another place.
func Moves(m fleet.Member) bool { return m.Role == fleet.Voter && m.Want != "" && m.Machine != "" }

// relocate begins to move a member, or else to replace it. A small one is replaced, since its cluster is then never short of a voter.
func (p *planner) relocate(r Relocation) {
	m, s := p.next.Member(r.Volume), p.Volumes[r.Volume]
	dear := r.To != "" && s.Member.Bytes >= smallDatabase
	// A zone returns machine by machine, so a volume that is there gets as long as its copy would take.
	there := slices.DeleteFunc(slices.Clone(p.next.Retired), func(old fleet.Retired) bool {
		return !mayReturn(old) || p.gone(old.Volume) || !p.Machines[p.Volumes[old.Volume].Where.Machine].Site().In(r.To)
	})
	back := slices.ContainsFunc(there, func(old fleet.Retired) bool { return p.Volumes[old.Volume].atHand() })
	over := p.wait(p.watchOf(awaited, r.Volume, len(there) > 0, zoneGrace+timeFor(s.Member.Bytes, copyBytesPerSecond)))
	switch {
	case r.To != "" && p.Machines[s.Where.Machine].Site().In(r.To): // the chore has outlasted its move
	case back, dear && len(there) > 0 && !over:
	case dear && !s.Where.Local && s.Where.Zone == "":
		m.Want = r.To
	default:
		m.Evict = &fleet.Eviction{Why: r.Why, To: r.To}
	}
}

// depart stops a member that moves, and detaches its volume, for as long as all the others are well. From there on
// it is placed like any other whose volume is nowhere.
func (p *planner) depart(m fleet.Member, class admission.Class) (leaving bool) {
	s := p.Volumes[m.Volume]
	overdue := p.wait(p.watchOf(moving, m.Volume, Moves(m), stopGrace))
	if !Moves(m) || s.Where.Machine != m.Machine || s.Moving != nil {
		return false
	}
	needed := slices.ContainsFunc(p.next.Members, func(other fleet.Member) bool { return other.ID != m.ID && !p.well(other) })
	if needed || p.quorum() == nil || !s.atHand() || s.WhereDoubted || m.Evict != nil || !p.Policy.Rebalance {
		p.next.Member(m.Volume).Want = ""
		return false
	}
	to := p.choose(m)
	delete(p.bound, m.Volume)
	switch kept := p.next.Member(m.Volume); {
	case overdue || !p.Machines[to].Site().In(m.Want):
		kept.Want, kept.Evict = "", &fleet.Eviction{Why: "its volume could not be moved to " + m.Want, To: m.Want}
		return false
	case s.Agent.Running:
		p.do(m.Volume, class, Step{Stop: &message.Permit{Identity: p.Cluster.Identity(m), Starts: s.Agent.Starts}})
	default:
		p.do(m.Volume, class, Step{Schedule: scheduling.Detach, Unused: true})
	}
	return true
}
