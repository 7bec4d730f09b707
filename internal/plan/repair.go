package plan

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/admission"
	"requorum/internal/api"
	"requorum/internal/fleet"
)

// withQuorum brings an open generation that takes writes to its full size.
func (p *planner) withQuorum(quorum api.MemberState) {
	p.next.DownSince = time.Time{}
	p.adopt(quorum.Membership)
	p.reprieve()
	p.replaceBadLeader()
	voters := len(quorum.Membership.Voters())
	serving := len(p.members(p.serving))
	class := admission.Background
	sound := p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter && p.defect(m) == nil })
	switch {
	case len(sound) <= fleet.Majority(voters):
		class = admission.Fragile
	case serving <= fleet.Majority(voters):
		class = admission.NoSpare
	case serving < p.Cluster.Spec.Members:
		class = admission.Repair
	}
	for _, m := range p.members(func(fleet.Member) bool { return true }) {
		p.tend(m, quorum, class)
	}
	p.staff()
	p.changeMembership(quorum, class)
	p.renewLeases(class)
	p.out.Verdict = Repair
	whole := p.next.Settled() && serving == p.Cluster.Spec.Members
	p.doChores(quorum, whole)
	switch answering, lost := len(p.answering()), p.next.Stranded(); {
	case p.next.Dispute != "":
		p.conclude("The cluster answers no client, and needs a person: %s.", p.next.Dispute)
	case answering == 0 && len(lost) > 0:
		p.conclude("The cluster answers no client: the keys of its running voters are wrong, and it waits for %s to return.", names(lost))
	case answering == 0:
		p.conclude("The cluster answers no client until a voter whose keys are trusted runs, or a comparison clears those that do.")
	case answering < serving:
		p.conclude("The cluster takes writes through %d of its %d running voters. The keys of the others are wrong, or have yet to be compared.", answering, serving)
	case !whole:
		p.conclude("The cluster takes writes, with %d voters running of the %d wanted.", serving, p.Cluster.Spec.Members)
	default:
		if p.next.IsVerified() {
			p.deleteRetired()
		}
		p.out.Verdict = None
		p.conclude("The cluster takes writes, with all %d voters running.", serving)
	}
	if quorum.NoSpace && p.next.Dispute == "" {
		p.conclude("The cluster has a quorum, and refuses puts because it is over its quota: raise the quota, or compact and defragment it, and then run `etcdctl alarm disarm`.")
	}
}

func (p *planner) serving(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	return m.Role == fleet.Voter && s.booted() && s.Member.Leader != 0
}

// tend keeps one member running as itself if it can, and marks it for replacement if it can't.
func (p *planner) tend(m fleet.Member, quorum api.MemberState, class admission.Class) {
	if p.evictIfDefective(m) {
		if m.Unsound() {
			p.withdraw(m, quorum)
		}
		return
	}
	if p.stuck(m, quorum) {
		p.evict(m, "it is behind, and gains neither entries nor bytes")
	}
	if p.hung(m, stuckGrace) {
		p.evict(m, "it does not answer, even when restarted")
	} else if p.hung(m, 0) && p.sinceStart("hung", m) >= restartGrace {
		p.restart(m, class)
	}
	// A member that the cluster can do without is given a moment to come back where it is.
	if quiet := m.Role != fleet.Joining && p.silent(m.Volume) && p.Volumes[m.Volume].Member == nil; !quiet || p.lasted("silent", m.Volume, true, silentGrace) {
		p.advance(m, class)
	}
}

// stuck reports whether a member has long been behind with no progress. Each look commits an entry,
// so one that keeps up always shows some.
func (p *planner) stuck(m fleet.Member, quorum api.MemberState) bool {
	s := p.Volumes[m.Volume]
	if !s.booted() {
		p.keepStalled(m)
		return false
	}
	if m.Role == fleet.Joining || m.Role == fleet.Voter && s.Member.Applied >= quorum.Commit {
		return false
	}
	stalled := Condition{Name: "stalled", Volume: m.Volume, Progress: [2]uint64{uint64(s.Member.Applied), uint64(s.Member.Bytes)}}
	// A member shows no progress while it indexes a snapshot, and its replacement would take as long.
	return p.Now.Sub(p.since(stalled)) > stuckGrace+timeFor(s.Member.Bytes, indexBytesPerSecond)
}

// keepStalled carries the wait for a stuck member over a few looks that can't judge it. On a busy
// machine, it could otherwise begin again for ever.
func (p *planner) keepStalled(m fleet.Member) {
	for c := range p.before {
		if c.Name == "stalled" && c.Volume == m.Volume && !p.lasted("unjudged", m.Volume, true, restartGrace) {
			p.since(c)
		}
	}
}

// sinceStart is how long a condition has held of the member's present process, so that a restart
// is given time to work. The agent must have answered.
func (p *planner) sinceStart(name string, m fleet.Member) time.Duration {
	return p.Now.Sub(p.since(Condition{Name: name, Volume: m.Volume, Progress: [2]uint64{uint64(m.ID), uint64(p.Volumes[m.Volume].Agent.Starts)}}))
}

func (p *planner) restart(m fleet.Member, class admission.Class) {
	p.do(m.Volume, class, Step{Restart: &api.Permit{Identity: p.Cluster.Identity(m), Starts: p.Volumes[m.Volume].Agent.Starts, Tuning: p.Cluster.Spec.Tuning}})
}

// evictIfDefective marks a member that can't run for replacement, and reports whether it can't.
func (p *planner) evictIfDefective(m fleet.Member) bool {
	defect := p.defect(m)
	if defect != nil {
		p.out.Problems[m.Volume] = defect
		p.evict(m, defect.Error())
	}
	return defect != nil
}

func (p *planner) evict(m fleet.Member, why string) {
	if m := p.next.Member(m.Volume); m.Evict == nil && !p.irreplaceable(*m) {
		m.Evict = &fleet.Eviction{Why: why}
	}
}

// staff keeps as many members on record as the spec wants, not counting those on their way out.
func (p *planner) staff() {
	staying := p.members(func(m fleet.Member) bool { return m.Evict == nil })
	size := p.Cluster.Spec.Members
	var to string
	for _, m := range p.members(func(m fleet.Member) bool { return m.Evict != nil }) {
		to = cmp.Or(m.Evict.To, to)
		// Until the generation opens, its joiners may be needed again as evidence.
		witness := p.Cluster.Phase == fleet.Opening && m.Former != 0
		proposed := p.next.Proposal != nil && p.next.Proposal.Member == m.ID
		if m.Role == fleet.Joining && !witness && !proposed {
			p.retire(m, m.Evict.Why, false)
		}
	}
	for range size - len(staying) {
		p.recruit(to)
	}
	if len(staying) > size && p.Cluster.Phase == fleet.Open {
		p.evict(slices.MaxFunc(staying, func(a, b fleet.Member) int { return cmp.Compare(p.surplus(a), p.surplus(b)) }), "the cluster shrinks")
	}
}

// surplus ranks the members to drop: those that don't serve, and then those in the fullest zone.
func (p *planner) surplus(m fleet.Member) int {
	if !p.serving(m) {
		return len(p.next.Members)
	}
	return p.neighbours(m)[p.Machines[p.Volumes[m.Volume].Where.Machine].Zone]
}
