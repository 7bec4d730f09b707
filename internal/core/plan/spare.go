package plan

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// While a cluster has no voter to spare, every write waits for each of its voters and their keepers, and so for any of those
// machines that is starved. This file keeps that time short, and such machines out of it.

// regrowsIn is how long the last cluster of a full fleet's storm waits for its third voter.
const regrowsIn = 30 * time.Second

// canWait lists the members that the cluster will still lack once it has a voter to spare. They are ordinary repairs, so that
// every cluster of a fault gets that voter before any gets one more.
func (p *planner) canWait() (volumes []fleet.VolumeID) {
	coming := p.members(func(m fleet.Member) bool { return !p.serving(m) && m.Evict == nil })
	distance := func(m fleet.Member) int {
		switch s := p.Volumes[m.Volume]; {
		case s.Where.Status == scheduling.Unreachable && s.Agent == nil:
			return 2
		case s.Member == nil:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(coming, func(a, b fleet.Member) int {
		return cmp.Or(cmp.Compare(distance(a), distance(b)), cmp.Compare(p.progress(a.Volume), p.progress(b.Volume)))
	})
	needed := max(fleet.Majority(len(p.voters()))+1, enoughCopies) - len(p.members(p.serving))
	for _, m := range coming[min(max(needed, 1), len(coming)):] {
		volumes = append(volumes, m.Volume)
	}
	return volumes
}

// regrowing reports whether a cluster has yet to get three voters again after a recovery.
func (p *planner) regrowing() bool { return p.Cluster.Opened > 1 && len(p.voters()) < enoughCopies }

// goesAfterOthers reports whether a lone voter's learner is on a slow machine, and lets a quicker joiner be the second voter. It then
// becomes the third, so no write ever needs it, and the cluster has three no later. Its database is a base meanwhile (rule 14).
func (p *planner) goesAfterOthers(learner fleet.Member) bool {
	slow := func(m fleet.Member) bool { return p.Machines[p.machineOf(m)].Pace.Slow }
	voters, proposal := p.voters(), p.next.Proposal
	if p.Cluster.Phase != fleet.Open || len(voters) != 1 || slow(voters[0]) || !slow(learner) || proposal != nil && proposal.CaughtUp == learner.ID {
		return false
	}
	return !p.lasted(p.slowLearner(learner)) && slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
		return m.Role != fleet.Voter && m.Evict == nil && !slow(m)
	})
}

func (p *planner) slowLearner(m fleet.Member) watch {
	return p.watchOf(awaited, m.Volume, m.Role == fleet.Learner && len(p.voters()) == 1 && p.Machines[p.machineOf(m)].Pace.Slow, regrowsIn)
}
