package plan

import (
	"fmt"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// No change of the voters that is made by choice leaves a cluster less able to commit, or to survive a zone.

func (p *planner) voters() []fleet.Member {
	return p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter })
}

// commitsWell reports whether the able among some voters are a majority of them.
func (p *planner) commitsWell(voters []fleet.Member) bool {
	able := slices.DeleteFunc(slices.Clone(voters), func(m fleet.Member) bool { return !p.able(m) })
	return len(able) >= fleet.Majority(len(voters))
}

// commitsWithout reports whether a majority of the other voters are able, and follow the present leader.
// Just after a hand-over, one that can't hear it still names the last, and is not yet known to lag.
func (p *planner) commitsWithout(m fleet.Member) bool {
	leader, _ := p.leader()
	following := slices.DeleteFunc(p.ableWithout(m), func(other fleet.Member) bool { return p.Volumes[other.Volume].Member.Leader != leader.ID })
	return len(following) >= fleet.Majority(len(p.voters())-1)
}

// leaver picks an evicted voter that the cluster can lose now: one that is down, else one that is not
// well, else one that the rest can do without.
func (p *planner) leaver() *fleet.Member {
	voters := p.voters()
	allServe := !slices.ContainsFunc(voters, func(m fleet.Member) bool { return !p.serving(m) })
	for _, mayGo := range []func(fleet.Member) bool{
		func(m fleet.Member) bool { return !p.serving(m) },
		func(m fleet.Member) bool { return allServe && !p.able(m) },
		func(m fleet.Member) bool { return allServe && p.commitsWithout(m) },
	} {
		if i := slices.IndexFunc(voters, func(m fleet.Member) bool { return m.Evict != nil && mayGo(m) }); i >= 0 {
			return &voters[i]
		}
	}
	return nil
}

// againstPromoting returns why a learner that has caught up should stay one for now, or "". Until there
// are three voters, one more disk is the greater good, unless it is sick.
func (p *planner) againstPromoting(learner fleet.Member) string {
	before := p.voters()
	after := append(slices.Clone(before), learner)
	nextIsReady := slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
		return m.Role != fleet.Voter && m.ID != learner.ID && m.Evict == nil && p.Volumes[m.Volume].booted() || m.Role == fleet.Voter && m.Evict != nil
	})
	switch {
	case len(before) < enoughCopies && p.slowerThanOthers(learner, message.SickAfter):
		return fmt.Sprintf("%s stays a learner while it is slow, since every write would wait for it", learner.Volume)
	case len(before) < enoughCopies:
	case p.commitsWell(before) && !p.commitsWell(after):
		return fmt.Sprintf("%s stays a learner while the quorum would rest on a slow member", learner.Volume)
	case !nextIsReady && p.survivesAZone(before) && !p.survivesAZone(after):
		return fmt.Sprintf("%s stays a learner until there is room for one more, since %d voters would not survive a zone", learner.Volume, len(after))
	}
	return ""
}

func (p *planner) survivesAZone(voters []fleet.Member) bool {
	in := map[fleet.Zone]int{}
	for _, m := range voters {
		zone := p.Machines[p.machineOf(m)].Zone
		in[zone]++
		if len(voters)-in[zone] < fleet.Majority(len(voters)) {
			return false
		}
	}
	return true
}
