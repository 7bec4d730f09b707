package plan

import (
	"cmp"
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// A member that runs through a hot recovery makes its own rewrite, and so joins in the same process (rule 14).
// Its agent sees to that. The planner only puts such members first, since their clients' calls wait until they are learners.

// rejoinFrozen goes with the opening. Any sooner, the rewrites would compete with the source for the disks, and spoil its tail's donors.
func (p *planner) rejoinFrozen(quorum message.MemberState) {
	for _, m := range slices.SortedStableFunc(slices.Values(p.members(rejoins)), p.byCalls) {
		if s := p.Volumes[m.Volume]; p.Cluster.Origin.Hot && s.atHand() && s.Agent.Running && p.holdsEarlier(m) && p.defect(m) == nil {
			p.rejoin(m, quorum)
		}
	}
}

// rejoin puts the first joiner's addition on record with the opening, so that its clients wait for no look and no other write.
func (p *planner) rejoin(m fleet.Member, quorum message.MemberState) {
	s, at := p.Volumes[m.Volume], len(p.out.Steps)
	p.rewrite(m, admission.OneCopy)
	inTheLog := p.Floors[s.Agent.Identity.FloorKey()].Commit.Index > quorum.LogBase
	if len(p.out.Steps) == at || p.next.Proposal != nil || !inTheLog || !s.placed() || !p.freeURL(quorum, s) {
		return
	}
	change := fleet.Change{Kind: fleet.AddLearner, Member: m.ID, URLs: []string{s.Agent.Address.PeerURL()}}
	p.propose(quorum, &fleet.Proposal{Change: change}, admission.OneCopy)
	p.do(m.Volume, admission.OneCopy, Step{Renew: true})
	p.out.Steps[at].Then, p.out.Steps[at].Unawaited = slices.Clone(p.out.Steps[at+1:]), 2*s.Calls <= p.Volumes[p.Cluster.Origin.Source].Calls
	p.out.Steps = p.out.Steps[:at+1]
}

// byCalls puts the member first that holds more of its clients' calls.
func (p *planner) byCalls(a, b fleet.Member) int {
	return cmp.Compare(p.Volumes[b.Volume].Calls, p.Volumes[a.Volume].Calls)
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
