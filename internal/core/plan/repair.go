package plan

import (
	"cmp"
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

// withQuorum brings an open generation that takes writes to its full size.
func (p *planner) withQuorum(quorum message.MemberState) {
	p.next.EndOutage(p.Outage)
	p.adopt(quorum.Membership)
	p.replaceBadLeader()
	voters := len(quorum.Membership.Voters())
	serving := len(p.members(p.serving))
	class := admission.Background
	sound := p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter && p.defect(m) == nil })
	switch {
	case len(sound) <= fleet.Majority(voters), p.needsSlowVoter():
		class = admission.Fragile
	case serving <= fleet.Majority(voters):
		class = admission.NoSpare
	case serving < p.Cluster.Spec.Members:
		class = admission.Repair
	}
	second, canWait := p.secondCopy(), p.canWait()
	for _, m := range p.members(func(fleet.Member) bool { return true }) {
		p.observe(p.slowLearner(m))
		switch {
		case m.Volume == second:
			p.tend(m, quorum, admission.OneCopy)
		case slices.Contains(canWait, m.Volume):
			p.tend(m, quorum, max(class, admission.Repair))
		default:
			p.tend(m, quorum, class)
		}
	}
	p.welcomeBack()
	p.takeBack(class)
	p.staff()
	p.giveSeat()
	p.changeMembership(quorum, class)
	p.renewLeases(class)
	p.tellWhomToAdmit(class)
	p.out.Verdict = Repair
	if p.next.Settled() {
		for _, m := range p.members(func(m fleet.Member) bool { return m.Unwanted != "" }) {
			p.evict(m, m.Unwanted)
		}
	}
	whole := p.next.Settled() && serving == p.Cluster.Spec.Members
	p.doChores(quorum, whole)
	switch {
	case p.heldBack != "":
		p.conclude("The cluster takes writes, with %d voters running of the %d wanted. %s.", serving, p.Cluster.Spec.Members, p.heldBack)
	case !whole:
		p.conclude("The cluster takes writes, with %d voters running of the %d wanted.", serving, p.Cluster.Spec.Members)
	default:
		if p.next.IsVerified() {
			p.deleteRetired()
		}
		p.out.Verdict = None
		p.conclude("The cluster takes writes, with all %d voters running.", serving)
	}
	if at := p.outgrown(); quorum.NoSpace && at != "" {
		p.conclude("The cluster has a quorum, and refuses puts because it has grown while the disk of %s ran short: make room there, add a machine to its zone, or have the tenant delete and compact. It then takes puts again by itself.", at)
	} else if quorum.NoSpace && serving <= fleet.Majority(voters) {
		p.conclude("The cluster has a quorum, and refuses puts because it is over its quota: have the tenant delete or compact. It then takes puts again by itself. A higher quota takes restarts, which wait until it has a voter to spare.")
	} else if quorum.NoSpace {
		p.conclude("The cluster has a quorum, and refuses puts because it is over its quota: raise the quota, or have the tenant delete or compact. It then takes puts again by itself.")
	}
	if slices.ContainsFunc(p.voters(), func(m fleet.Member) bool {
		s := p.Volumes[m.Volume].Member
		return s != nil && message.OutOfMirror(s.Membership, s.Mirrors)
	}) {
		p.conclude("The cluster refuses writes until a second voter has joined, since the mirror of its only voter is full. If none is joining, add a machine with room for one.")
	}
}

// secondCopy is the joiner that is nearest to running, if the cluster has only one member. Mirrors have no
// database, so until then the loss of that member's machine means a wait for a volume and a boot.
func (p *planner) secondCopy() fleet.VolumeID {
	joiners := p.members(func(m fleet.Member) bool { return m.Role == fleet.Joining })
	if len(p.next.Members)-len(joiners) != 1 {
		return ""
	}
	joiners = slices.DeleteFunc(joiners, func(m fleet.Member) bool {
		return m.Evict != nil || p.Volumes[m.Volume].Where.Status == scheduling.Unreachable
	})
	if len(joiners) == 0 {
		return ""
	}
	return slices.MinFunc(joiners, func(a, b fleet.Member) int { return cmp.Compare(p.progress(a.Volume), p.progress(b.Volume)) }).Volume
}

// tend keeps one member running as itself if it can, and marks it for replacement if it can't.
func (p *planner) tend(m fleet.Member, quorum message.MemberState, class admission.Class) {
	waiting := p.waitForMaintenance(m)
	if !waiting {
		waiting = p.waitForZone(m, quorum.Bytes)
	}
	if waiting {
		return
	}
	if defect := p.defect(m); defect != nil {
		p.evictDefective(m, defect)
		return
	}
	if p.doomed(m) {
		p.abandonDoomed(m)
		return
	}
	p.evictIfAiling(m, quorum)
	p.keepRunning(m, class)
	overdue := p.wait(p.rewriting(m, &quorum))
	if overdue {
		p.giveUpOn(m, "its rewrite does not end")
	}
}

// keepRunning restarts a member that hangs, and moves one whose machine is lost.
func (p *planner) keepRunning(m fleet.Member, class admission.Class) {
	if hang := p.hang(m, stuckGrace); hang.holds == yes && !p.lasted(hang) {
		p.startTimer(p.ofProcess(unanswered, m))
		if p.age(p.ofProcess(unanswered, m)) >= restartGrace {
			p.restart(m, class)
		}
	}
	if quorum := p.quorum(); quorum != nil && p.standsStill(m) {
		p.observe(p.stall(m, quorum))
	}
	if p.leftBehind(m) {
		p.restart(m, class)
	}
	// A member that the cluster can do without is given a moment to come back where it is.
	// After a hot recovery that moment also lets the other clusters of the same fault come back first.
	grace := silentGrace
	if m.Role == fleet.Joining {
		grace = oneFault
	}
	spared := m.Role != fleet.Joining || p.Cluster.Origin.Hot && !m.Fresh
	quiet := spared && p.silent(m.Volume) && p.Volumes[m.Volume].Member == nil
	over := p.wait(p.watchOf(silent, m.Volume, quiet, grace))
	if !quiet || over {
		p.advance(m, class)
	}
}

func (p *planner) restart(m fleet.Member, class admission.Class) {
	p.do(m.Volume, class, Step{Restart: &message.Permit{Identity: p.Cluster.Identity(m), Starts: p.Volumes[m.Volume].Agent.Starts, Tuning: p.Cluster.Spec.Tuning}})
}

// evictDefective marks a member that can't run for replacement.
func (p *planner) evictDefective(m fleet.Member, defect *fleet.Refusal) {
	p.out.Problems[m.Volume] = defect
	if kept := p.next.Member(m.Volume); kept.Evict == nil {
		kept.Evict = &fleet.Eviction{Why: defect.Error(), Away: defect.Reason == fleet.OutOfReach}
	}
	if defect.Reason == fleet.Foreign { // it has data, even if its manifest names no member
		p.next.Member(m.Volume).Fresh = false
	}
	if defect.Reason == fleet.Unchecked {
		p.giveUpOn(m, defect.Error())
	}
}

func (p *planner) evictIfAiling(m fleet.Member, quorum message.MemberState) {
	p.observeAilments(m, &quorum)
	if why := p.ailment(m, &quorum); why != "" {
		p.giveUpOn(m, why)
	}
}

func (p *planner) evict(m fleet.Member, why string) {
	if m := p.next.Member(m.Volume); m.Evict == nil {
		m.Evict = &fleet.Eviction{Why: why}
	}
}

// welcomeBack keeps a voter that has returned, or need not move, if no machine has room for a successor.
// The cluster would otherwise never be settled again. One that has returned also stays if its successor has yet
// to join, and would give a zone a majority.
func (p *planner) welcomeBack() {
	returned := p.members(func(m fleet.Member) bool {
		mayStay := m.Evict != nil && (m.Evict.Away || relocates(*m.Evict) && !p.Machines[p.machineOf(m)].Drained)
		return mayStay && !m.Evict.Unwell && p.serving(m) && p.able(m)
	})
	if len(returned) == 0 {
		return
	}
	needless := p.members(func(m fleet.Member) bool {
		to, chosen := p.bound[m.Volume]
		zone := p.Machines[cmp.Or(p.boundFor(m.Volume), m.Seat)].Zone
		crowds := returned[0].Evict.Away && m.Role == fleet.Joining && p.neighbours(m).in(zone.Place())+1 >= fleet.Majority(p.Cluster.Spec.Members)
		return m.Role != fleet.Voter && m.Former == 0 && m.Evict == nil && (chosen && to == "" || crowds)
	})
	if len(needless) == 0 {
		return
	}
	const why = "the member that it was to replace can stay"
	// A removal on record may be the voter's, or have replaced it. Either can be applied until the membership moves, which a learner's leaving makes it do.
	if removing := p.next.Proposal != nil && p.next.Proposal.Kind == fleet.Remove; !removing {
		p.next.Member(returned[0].Volume).Evict = nil
		p.evict(needless[0], why)
	} else if i := slices.IndexFunc(needless, func(m fleet.Member) bool { return m.Role == fleet.Learner }); i >= 0 {
		p.evict(needless[i], why)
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
			p.next.Retire(m, m.Evict.Why, false)
		}
	}
	for range size - len(staying) {
		resting := p.restFromTries()
		if !resting {
			p.recruit(to)
		}
	}
	// One that rejoins may yet fail, so nobody leaves for it here.
	staying = slices.DeleteFunc(staying, rejoins)
	if len(staying) > size && p.Cluster.Phase == fleet.Open {
		p.evict(slices.MaxFunc(staying, func(a, b fleet.Member) int { return cmp.Compare(p.surplus(a), p.surplus(b)) }), "the cluster shrinks")
	}
}

// surplus ranks the members to drop: those that are not well, and then those in the fullest zone.
func (p *planner) surplus(m fleet.Member) int {
	if !p.serving(m) {
		return len(p.next.Members) + 1
	}
	if !p.able(m) {
		return len(p.next.Members)
	}
	return p.neighbours(m).in(p.Machines[p.Volumes[m.Volume].Where.Machine].Zone.Place())
}
