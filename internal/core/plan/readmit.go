package plan

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/recovery"
)

// A volume that was replaced only for being out of reach still has nearly all the data. If its cluster has
// a use for it when it returns, it joins again with that data, as a learner with a new ID (rule 6).

const (
	// unattachable is stored in records, and so must not be reworded.
	unattachable = "no machine that can attach it has room"
	// returnGrace is how long a returned member must have kept up before a healthy voter leaves for it.
	returnGrace = 10 * time.Second
)

// mayReturn reports whether a volume was retired only for being out of reach, and has not been turned down since.
func mayReturn(r fleet.Retired) bool {
	away := strings.HasPrefix(r.Why, string(fleet.OutOfReach)) || r.Why == unattachable
	return away && r.Use() == fleet.Spare && !r.Fresh && !r.Unwell && !r.Unsound && r.Unwanted == "" && r.Differs == nil && r.Until.IsZero()
}

// rejoins reports whether a member is on its way to vote, with data from its time as another.
func rejoins(m fleet.Member) bool { return m.Role != fleet.Voter && m.Former != 0 && m.Evict == nil }

// hasData reports whether a member stays, and came with data or has come to vote.
func hasData(m fleet.Member) bool { return m.Role == fleet.Voter && m.Evict == nil || rejoins(m) }

// takeBack readmits each volume that has returned, or turns it down. That goes on record before the volume is
// sealed, since a seal that came late would stop a member.
func (p *planner) takeBack(class admission.Class) {
	for _, r := range p.Cluster.Retired {
		s := p.Volumes[r.Volume]
		if !mayReturn(r) || !s.atHand() || s.Moving != nil {
			continue
		}
		t, why := s.testimony(), p.againstReturn(r)
		grace := unreadGrace + timeFor(p.databaseBytes(), bootBytesPerSecond) // its machine's other volumes are booting
		read := t != nil && t.Identity == s.Agent.Identity && p.Now.Sub(s.TestifiedAt) < grace && (t.Fault == nil || definite(t.Fault.Reason))
		overdue := p.wait(p.watchOf(untestified, r.Volume, why == "" && !read, grace))
		switch {
		case why != "":
		case overdue:
			why = "could not be read"
		case !read:
			p.do(r.Volume, class, Step{Testify: &message.TestifyRequest{VolumeRef: message.VolumeRef{UID: p.Cluster.UID, Volume: r.Volume}}})
			continue
		case p.unfitToReturn(*t) != nil:
			why = fmt.Sprintf("is unfit to rejoin (%v)", p.unfitToReturn(*t))
		}
		i := slices.IndexFunc(p.next.Retired, func(other fleet.Retired) bool { return other.Volume == r.Volume })
		if why != "" {
			p.next.Retired[i].Why = "it was out of reach, and " + why
			continue
		}
		m := fleet.Member{Volume: r.Volume, Former: t.Identity.Member}
		p.next.Renumber(&m)
		p.next.Members, p.next.Retired = append(p.next.Members, m), slices.Delete(p.next.Retired, i, i+1)
	}
}

// againstReturn says why a volume that has returned is not worth reading, or is empty.
func (p *planner) againstReturn(r fleet.Retired) string {
	c, s := p.Cluster, p.Volumes[r.Volume]
	held, at, others := s.Agent.Identity, p.Machines[s.Where.Machine], p.neighbours(fleet.Member{Volume: r.Volume})
	withData := p.members(hasData)
	switch {
	case held.UID != c.UID || held.Volume != r.Volume || held.Member > r.Member || held.Generation() > c.Generation:
		return "does not hold the member that it did"
	case s.Agent.SealedThrough >= c.Generation:
		return "is sealed"
	case p.Policy.Cold, p.next.Dispute != "", at.Drained, others.in(at.ID.Place()) > 0,
		len(withData) >= c.Spec.Members && p.crowded(r.Volume, others) == nil:
		return "is not needed any more"
	}
	return ""
}

// unfitToReturn applies rule 7 to the member that the volume was, and rule 14 to its history.
func (p *planner) unfitToReturn(t fleet.Testimony) *fleet.Refusal {
	if problem := evidence.Sound(t, t.Identity, p.Floors[t.Identity.FloorKey()]); problem != nil {
		return problem
	}
	switch c := p.Cluster; {
	case t.Disk.Applied.Index == 0:
		return fleet.Refuse(fleet.Empty, "it never received the data")
	case !recovery.Served(&p.Cluster, t) || !c.Origin.Admits(t.Disk.Commit, c.Generation, recovery.Shared(&p.Cluster, t.Identity, t.Identity.Member)):
		return fleet.Refuse(fleet.Diverged, "it committed %v, which is not known to be in the cluster's history", t.Disk.Commit)
	}
	return nil
}

// crowded returns a voter whose zone or rack holds a majority, and would hold less of one if the volume took its seat.
func (p *planner) crowded(v fleet.VolumeID, others spread) *fleet.Member {
	if !p.Policy.Rebalance {
		return nil
	}
	leader, _ := p.leader()
	to := p.Machines[p.Volumes[v].Where.Machine].Site()
	candidates := p.members(func(m fleet.Member) bool {
		at := p.Machines[p.boundFor(m.Volume)].Site()
		from, into := at.Zone.Place(), to.Zone.Place()
		if from == into {
			from, into = at.RackPlace(), to.RackPlace()
		}
		return m.Role == fleet.Voter && m.Evict == nil && others.in(from) >= fleet.Majority(p.Cluster.Spec.Members) && others.in(into)+1 < others.in(from)
	})
	if len(candidates) == 0 {
		return nil
	}
	return &candidates[max(0, slices.IndexFunc(candidates, func(m fleet.Member) bool { return m.ID != leader.ID }))]
}

// seatless reports whether a member rejoins a cluster that has all its voters without it.
func (p *planner) seatless(m fleet.Member) bool {
	return rejoins(m) && len(p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter && m.Evict == nil })) >= p.Cluster.Spec.Members
}

// giveSeat has a voter leave for such a member, but only once that has been compared and has kept up for a while.
// A zone that goes away again before then costs no copy.
func (p *planner) giveSeat() {
	var voters spread
	for _, m := range p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter && m.Evict == nil }) {
		voters.add(p.Machines[p.boundFor(m.Volume)].Site())
	}
	for _, m := range p.members(p.seatless) {
		leaver, at := p.crowded(m.Volume, voters), p.Machines[p.machineOf(m)]
		if leaver == nil || at.Drained {
			p.evict(m, "the cluster is at full size without it")
			continue
		}
		s := p.Volumes[m.Volume]
		ready := m.Role == fleet.Learner && p.able(m) && !s.Member.Uncompared && !s.Member.Corrupt && !at.shunned() && !at.Suspect
		steady := p.wait(p.watchOf(well, m.Volume, ready, returnGrace))
		if steady {
			p.evict(*leaver, fmt.Sprintf("%s is back, and spreads the cluster better", m.Volume))
			return
		}
	}
}
