package plan

import (
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// A member that runs through a hot recovery makes its own rewrite, and so joins in the same process (rule 14).
// Its agent sees to that. The planner only puts such members first, since their clients' calls wait until they are learners.

// rejoinFrozen goes with the opening. Any sooner, the rewrites would compete with the source for the disks, and spoil its tail's donors.
func (p *planner) rejoinFrozen() {
	for _, m := range p.members(rejoins) {
		if s := p.Volumes[m.Volume]; p.Cluster.Origin.Hot && s.atHand() && s.Agent.Running && p.holdsEarlier(m) && p.defect(m) == nil {
			p.rewrite(m, admission.OneCopy)
		}
	}
}

// mayReturnRunning reports whether a retired volume may yet be readmitted with its process. One that is turned down is sealed again, which ends that.
func (p *planner) mayReturnRunning(v fleet.VolumeID) bool {
	c := p.Cluster
	return c.Phase == fleet.Open && c.Origin.Hot && !c.Deleting && slices.ContainsFunc(c.Retired, func(r fleet.Retired) bool { return r.Volume == v && mayReturn(r) })
}

// holdingJoiners need only be added. They go before any change of the voters that is not on record yet, so there may be several learners.
func (p *planner) holdingJoiners(quorum message.MemberState) []fleet.Member {
	if p.next.Proposal != nil && p.next.Proposal.Kind != fleet.AddLearner {
		return nil
	}
	return p.members(func(m fleet.Member) bool {
		return rejoins(m) && p.readyToJoin(m, quorum) && p.Volumes[m.Volume].Member.Rejoined && !p.beyondTheLog(m)
	})
}
