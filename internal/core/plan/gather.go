package plan

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

// withoutQuorum handles an open generation in which no member could commit. It waits if the members
// can come back as they are, and otherwise gathers a majority of volumes and closes the generation.
func (p *planner) withoutQuorum() {
	voters := p.voters()
	majority := fleet.Majority(len(voters))
	for _, m := range voters {
		p.observe(p.silenceOfAgent(m))
	}
	p.askKeepers()
	resumable := p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter && p.resumable(m) })
	if len(resumable) >= majority {
		sound, unsure := p.checkResumption(resumable)
		if unsure {
			p.conclude("The cluster has no quorum, and the logs of the voters that can run are being read.")
			return
		} else if !sound {
			resumable = nil
		}
	}
	for _, m := range resumable {
		p.run(m, admission.Down)
	}
	if len(resumable) >= majority {
		resumable = p.waitForKeepers(resumable)
	}
	crawls := p.wait(p.crawl(resumable))
	barren := false
	if len(resumable) >= majority {
		barren = p.wait(p.barren(resumable))
	}
	if len(resumable) >= majority && !barren && !crawls && !p.cutApart() {
		p.out.Verdict = Repair
		p.replaceBadLeader()
		for _, m := range p.next.Members {
			p.observeAilments(m, nil)
		}
		p.observe(watch{Condition: rest(failedTries(p.next)), holds: unknown}) // it is longer than the time between two passes with no proof
		p.restartOneStuck(resumable)
		p.conclude("%d of %d voters can run where they are, so the cluster waits for them to %s.", len(resumable), len(voters), p.awaitedOf(resumable))
		return
	}
	// Another operator may have recovered the cluster since this one saw it go down.
	p.noteDown()
	unproved := Condition{timer: down, Generation: p.Cluster.Generation}
	p.startTimer(unproved)
	unprovedLong := p.age(unproved) >= proofGrace || crawls
	p.noteShort()
	if need := majority - len(p.promising()); need > 0 || !p.baseAtHand() {
		coming := p.members(func(m fleet.Member) bool {
			return m.Role == fleet.Voter && p.movable(m.Volume) && !p.mirrorTestifies(m)
		})
		if need <= 0 {
			coming, need = p.coming(evidence.Verdict{NoBase: true}), 1
		}
		if len(coming) >= need {
			p.gather(coming, need)
			return
		}
		_, verdict := p.orFromArchive(p.evidence(), evidence.Foresee(p.evidence()), evidence.Foresee)
		if verdict.Origin == nil {
			testified := p.takeTestimony(0)
			p.block(verdict, testified)
			return
		}
	}
	// Raft drops a barrier without a word, and a leader that has lost its quorum soon steps down.
	if !unprovedLong && !p.alarmed() && slices.ContainsFunc(p.Cluster.Members, func(m fleet.Member) bool {
		s := p.Volumes[m.Volume]
		return s.booted() && s.Member.Leader == m.ID
	}) {
		p.placeAtHand()
		p.conclude("A member still leads, so it is asked again to prove a quorum.")
		return
	}
	// The scheduler's list lags, so a voter that has just moved may not have been asked at all. If only
	// mirrors speak, its machine's silence may be this operator's own partition, which has just ended.
	unheard := !slices.ContainsFunc(voters, p.testifies)
	if !unprovedLong && !p.alarmed() && slices.ContainsFunc(voters, func(m fleet.Member) bool {
		s, machine := p.Volumes[m.Volume], p.Machines[m.Machine]
		moved := s.Where.Machine != m.Machine || s.Where.Address != m.Address
		if len(voters) == 1 { // no other voter can say that it is gone, and its mirror alone would close the generation
			askedElsewhere := s.Where.Machine != m.Machine && !s.atHand()
			return !p.learnerMisses(m) && !p.short(m) && !p.gone(m.Volume) && (s.Agent == nil || s.Agent.Fault == nil || askedElsewhere)
		}
		return moved && machine.ID != "" && (unheard || !machine.Silent) && !s.atHand() && !p.gone(m.Volume)
	}) {
		p.conclude("A voter may have just moved, so it is looked for again.")
		return
	}
	waits := p.waitForRunningVoters()
	if waits {
		return
	}
	if len(resumable) >= majority {
		p.leaveSlowBehind()
	}
	invoked := p.invokeWill()
	if !invoked {
		p.close("There is no quorum, and the evidence of a majority is at hand")
	}
}

// alarmed reports whether a voter says that it has heard no majority for as long as an election takes, or a lone
// voter's keeper says that of its member. This operator's own trouble can't fake that. A member's overload can (busy.go).
func (p *planner) alarmed() bool {
	return slices.ContainsFunc(p.Cluster.Members, func(m fleet.Member) bool { return m.Role == fleet.Voter && p.Volumes[m.Volume].Alarm }) ||
		p.lasted(p.missedByKeepers())
}

// learnerMisses reports whether a learner that followed a voter has not heard it for as long as an alarm takes.
func (p *planner) learnerMisses(voter fleet.Member) bool {
	return slices.ContainsFunc(p.Cluster.Members, func(m fleet.Member) bool {
		s := p.Volumes[m.Volume].Member
		return m.Role != fleet.Voter && s != nil && s.Leader == voter.ID && s.Quiet >= message.AlarmAfter
	})
}

// promising are the voters for which a volume or a mirror can be expected to speak.
func (p *planner) promising() []fleet.Member {
	return p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter && (p.testifies(m) || p.mirrorTestifies(m)) })
}

// testifies reports whether a member's own volume is at hand, with nothing known against it.
func (p *planner) testifies(m fleet.Member) bool {
	return p.holds(m) && p.Volumes[m.Volume].atHand() && p.Volumes[m.Volume].Agent.Fault == nil
}

// mirrorTestifies reports whether a mirror can be expected to speak for a member.
func (p *planner) mirrorTestifies(m fleet.Member) bool {
	return slices.ContainsFunc(p.Cluster.InForce(p.Cluster.Generation), func(mirror fleet.Mirror) bool {
		t := p.mirrorTestimony(mirror)
		return mirror.Of.Volume == m.Volume && p.heard(mirror) && !p.Machines[mirror.Keeper].Suspect && (t == nil || t.Fault == nil)
	})
}

// baseAtHand reports whether some volume has a database to go on from.
func (p *planner) baseAtHand() bool {
	return slices.ContainsFunc(slices.Concat(p.Cluster.Members, p.olderVolumes()), func(m fleet.Member) bool {
		s := p.Volumes[m.Volume]
		return !m.Fresh && s.atHand() && s.Agent.Fault == nil && s.Agent.Identity.UID == p.Cluster.UID && s.Agent.Identity.Volume == m.Volume
	})
}

// short reports whether a voter's mirror holds more than its volume, which then may not resume (rule 12).
// A mirror that is no evidence can't stand in for the volume, and holds back only a lone voter.
func (p *planner) short(m fleet.Member) bool {
	s := p.Volumes[m.Volume].word()
	return m.Short || s != nil && slices.ContainsFunc(s.Mirrors, func(status message.MirrorStatus) bool {
		mirror := p.next.Mirror(status.ID)
		return status.Ahead && (p.alone(m) || m.Role == fleet.Voter && mirror != nil && mirror.State == fleet.InForce)
	})
}

// noteShort puts that on record, since a seal ends the process that says so.
func (p *planner) noteShort() {
	for _, m := range p.members(p.short) {
		p.next.Member(m.Volume).Short = true
	}
}

// members allocates nothing for an empty list. A pass asks for dozens, and many are.
func (p *planner) members(keep func(fleet.Member) bool) (kept []fleet.Member) {
	for i, m := range p.next.Members {
		if keep(m) {
			kept = append(slices.Grow(kept, len(p.next.Members)-i), m)
		}
	}
	return kept
}

// resumable reports whether a member runs, or could, at the address that its peers know.
func (p *planner) resumable(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	switch {
	case s.BadCertificate: // alive, whatever else is wrong
		return true
	case p.short(m), p.givenUp(m):
		return false
	case s.Agent == nil && p.stalling(m):
		return true
	case s.Agent == nil && s.Member == nil && p.Machines[m.Machine].Suspect && p.alarmed():
		return false
	case s.Where.Machine != m.Machine || s.Moving != nil && (s.Member == nil && !s.Busy || s.Moving.Verb == scheduling.Detach):
		return false
	case s.Agent == nil:
		return s.Member != nil || s.Vouched || p.silenceOfAgent(m).holds == yes && !p.lasted(p.silenceOfAgent(m))
	}
	return s.Agent.Address == m.Address && s.Agent.Fault == nil && p.defect(m) == nil && !p.lasted(p.hang(m, hungGrace))
}

// silenceOfAgent holds while a member's machine is heard, and neither its agent nor the member answers there.
func (p *planner) silenceOfAgent(m fleet.Member) watch {
	s, machine := p.Volumes[m.Volume], p.Machines[m.Machine]
	unheard := s.Agent == nil && s.Member == nil && !s.Vouched && !s.BadCertificate && s.Where.Machine == m.Machine && s.Moving == nil
	return p.watchOf(unanswered, m.Volume, unheard && machine.ID != "" && !machine.Silent, hungGrace)
}

// gather moves the need volumes that are furthest along, and the rest as hedges: they must move
// sooner or later, and one may overtake a slow call.
func (p *planner) gather(coming []fleet.Member, need int) {
	p.conclude("The cluster has no quorum, and waits for %d more of its volumes to be attached to live machines.", need)
	hedge := p.wait(watch{Condition{timer: down}, yes, hedgeDelay})
	slices.SortStableFunc(coming, func(a, b fleet.Member) int { return cmp.Compare(p.progress(a.Volume), p.progress(b.Volume)) })
	late := 0
	for i, m := range coming {
		switch {
		case i < need:
			p.bring(m, admission.Down)
		case i < need+late:
			// Not Down: if the whole scheduler is slow, it would take another cluster's first move.
			p.bring(m, admission.Overtake)
		case hedge:
			p.bring(m, admission.Hedge)
		}
		if call := p.Volumes[m.Volume].Moving; call != nil {
			overdue := p.wait(watch{Condition{timer: moving, Volume: m.Volume, Progress: [3]uint64{uint64(hash(string(call.Verb)))}}, yes, SlowMove})
			if overdue {
				late++
			}
		}
	}
	p.placeAtHand()
}

// headStart orders the clusters that one fault took down. Those with the longest boot go first, so
// that it passes while the others wait. Clusters of three go last: they open on two voters, and no
// third volume moves until every cluster has had its first move.
func (p *planner) headStart() time.Duration {
	var bytes int64
	for _, m := range p.Cluster.Members {
		if s := p.Volumes[m.Volume]; s.Member != nil {
			bytes = max(bytes, s.Bytes, s.Member.Bytes)
		} else {
			bytes = max(bytes, s.Bytes)
		}
	}
	boot := time.Duration(bytes>>20) * bootPerMiB
	if fleet.Majority(p.Cluster.Spec.Members) < enoughCopies {
		return boot
	}
	return boot + oneFault
}

// placeAtHand asks for the start of each volume that has arrived, so that the scheduler's delay
// passes while the evidence is weighed.
func (p *planner) placeAtHand() {
	for _, m := range p.Cluster.Members {
		if s := p.Volumes[m.Volume]; s.atHand() && s.Agent.Fault == nil {
			p.bring(m, admission.Down)
		}
	}
}

// close ends the generation (rule 2). The seals follow once the ledger has taken that.
func (p *planner) close(why string) {
	p.next.Close()
	p.out.Steps = nil
	p.takeTestimony(p.Cluster.Generation)
	p.placeAtHand()
	p.conclude("%s, so generation %d closes.", why, p.Cluster.Generation)
}

// survivorsComing are the volumes that could be brought, and that an override might use. Those that were set
// aside before the generation opened are wanted only if nothing of its history is left.
func (p *planner) survivorsComing(block fleet.Block) []fleet.Member {
	noneLeft := block.Superseded || block.Source == "" && block.Backup == nil
	kept := slices.DeleteFunc(p.keptVolumes(), func(m fleet.Member) bool {
		loss, known := p.Cluster.Losses.Of(m.Volume)
		return !p.movable(m.Volume) || !noneLeft && (!known || loss.Opened != p.Cluster.Opened)
	})
	return slices.DeleteFunc(append(p.coming(evidence.Verdict{NoBase: true}), kept...), func(m fleet.Member) bool {
		return p.Cluster.HasRetired(m.Volume) && p.Volumes[m.Volume].Where.Version == 0 // it was never made
	})
}

// block reports a cluster that can't reach a majority (rule 10). It still fetches what it can, since
// an override should have the freshest survivor, but holds no place among the urgent.
func (p *planner) block(verdict evidence.Verdict, testified bool) {
	block := evidence.Blocked(p.evidence(), verdict, p.Backup)
	coming := p.survivorsComing(block)
	for _, m := range coming {
		p.bring(m, admission.Repair)
	}
	if c := p.Cluster; !c.Unopened() && len(verdict.Problems) == len(c.Members) && !p.restsOnMirror(verdict) {
		// With no sound volume to name the membership, the record's is the best guess.
		block.Need = fleet.Majority(len(p.voters()))
	}
	p.out.Problems = verdict.Problems
	overdue := p.wait(p.watchOf(awaited, "", testified && len(coming) > 0, blockGrace))
	switch {
	case testified && len(coming) == 0, overdue:
		p.out.Block = &block
	case p.Cluster.Blocked != nil && p.Cluster.Blocked.Cause != fleet.Halted:
		p.out.Block = p.Cluster.Blocked
	default:
		p.conclude("The cluster has no quorum, and its remaining volumes are being read.")
		return
	}
	p.out.Verdict, p.next.Verified = Blocked, nil // the copies that were found equal are out of reach, or have changed
	p.concludeBlocked(*p.out.Block)
}
