package plan

import (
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

// holdingJoiners need only be added. They go before any change of the voters that is not on record yet, so there may be several learners.
func (p *planner) holdingJoiners(quorum message.MemberState) []fleet.Member {
	if p.next.Proposal != nil && p.next.Proposal.Kind != fleet.AddLearner {
		return nil
	}
	return p.members(func(m fleet.Member) bool {
		return rejoins(m) && p.readyToJoin(m, quorum) && p.Volumes[m.Volume].Member.Rejoined && !p.beyondTheLog(m)
	})
}
