package plan

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/admission"
	"requorum/internal/api"
	"requorum/internal/evidence"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

// withoutQuorum handles an open generation in which no member could commit. It waits if the members
// can come back as they are, and otherwise gathers a majority of volumes and closes the generation.
func (p *planner) withoutQuorum() {
	voters := p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter })
	majority := fleet.Majority(len(voters))
	resumable := p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter && p.resumable(m) })
	for _, m := range resumable {
		p.run(m, admission.Down)
	}
	if len(resumable) >= majority && !p.leaderless(resumable) {
		p.out.Verdict = Repair
		p.replaceBadLeader()
		for _, m := range p.next.Members {
			p.keepStalled(m)
		}
		p.conclude("%d of %d voters can run where they are, so the cluster waits for them to elect a leader.", len(resumable), len(voters))
		return
	}
	p.downSince()
	unprovedLong := p.Now.Sub(p.since(Condition{Name: "unproved", Generation: p.Cluster.Generation})) >= proofGrace
	promising := p.members(func(m fleet.Member) bool {
		s := p.Volumes[m.Volume]
		return m.Role == fleet.Voter && s.atHand() && s.Agent.Identity == p.Cluster.Identity(m) && s.Agent.Fault == nil
	})
	if len(promising) < majority {
		coming := p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter && p.movable(m.Volume) })
		if need := majority - len(promising); len(coming) >= need {
			p.gather(coming, need)
			return
		}
		if verdict := evidence.Foresee(p.evidence()); verdict.Origin == nil {
			p.block(verdict, p.takeTestimony(0))
			return
		}
	}
	// Raft drops a barrier without a word, and a leader that has lost its quorum soon steps down.
	if !unprovedLong && slices.ContainsFunc(p.Cluster.Members, func(m fleet.Member) bool {
		s := p.Volumes[m.Volume]
		return s.booted() && s.Member.Leader == m.ID
	}) {
		p.placeAtHand()
		p.conclude("A member still leads, so it is asked again to prove a quorum.")
		return
	}
	p.close("There is no quorum, and a majority of volumes is at hand")
}

func (p *planner) members(keep func(fleet.Member) bool) []fleet.Member {
	return slices.DeleteFunc(slices.Clone(p.next.Members), func(m fleet.Member) bool { return !keep(m) })
}

// resumable reports whether a member runs, or could, at the address that its peers know.
func (p *planner) resumable(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	switch {
	case s.BadCertificate: // alive, whatever else is wrong
		return true
	case s.Where.Machine != m.Machine || s.Moving != nil && (s.Member == nil || s.Moving.Verb == orchestrator.Detach):
		return false
	case m.Unsound(): // its vote is as good as any
		return s.Member != nil
	case s.Agent == nil:
		return s.Member != nil || s.Vouched || p.Machines[m.Machine].ID != "" && !p.Machines[m.Machine].Silent && !p.lasted("mute", m.Volume, true, hungGrace)
	}
	return s.Agent.Address == m.Address && s.Agent.Fault == nil && p.defect(m) == nil && !p.hung(m, hungGrace)
}

// leaderless reports whether members that should be able to elect a leader have long failed to.
func (p *planner) leaderless(members []fleet.Member) bool {
	return p.lasted("leaderless", "", !slices.ContainsFunc(members, func(m fleet.Member) bool {
		s := p.Volumes[m.Volume]
		return s.BadCertificate || s.Member == nil && s.Vouched || s.Member != nil && (!s.Member.Booted || s.Member.Leader != 0 && timesOut(m, *s.Member))
	}), electionGrace)
}

// timesOut reports whether a member would notice that its leader is gone. One that has yet to hear
// of its own promotion never campaigns, and so goes on naming a dead leader for ever.
func timesOut(m fleet.Member, state api.MemberState) bool {
	return slices.Contains(state.Membership.Voters(), m.ID)
}

// gather moves the need volumes that are furthest along, and the rest as hedges: they must move
// sooner or later, and one may overtake a slow call.
func (p *planner) gather(coming []fleet.Member, need int) {
	p.conclude("The cluster has no quorum, and waits for %d more of its volumes to be attached to live machines.", need)
	hedge := p.lasted("gathering", "", true, hedgeDelay)
	slices.SortStableFunc(coming, func(a, b fleet.Member) int { return cmp.Compare(p.progress(a.Volume), p.progress(b.Volume)) })
	slow := 0
	for i, m := range coming {
		switch {
		case i < need:
			p.bring(m, admission.Down)
		case i < need+slow:
			// Not Down: if the whole scheduler is slow, it would take another cluster's first move.
			p.bring(m, admission.Overtake)
		case hedge:
			p.bring(m, admission.Hedge)
		}
		if call := p.Volumes[m.Volume].Moving; call != nil && p.lasted(string(call.Verb), m.Volume, true, SlowMove) {
			slow++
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
	p.next.Phase, p.out.Steps = fleet.Closing, nil
	p.takeTestimony(p.Cluster.Generation)
	p.placeAtHand()
	p.conclude("%s, so generation %d closes.", why, p.Cluster.Generation)
}

// takeTestimony asks each volume that an agent answers for, and reports whether all have spoken.
func (p *planner) takeTestimony(seal fleet.Generation) (complete bool) {
	complete = true
	for _, m := range p.Cluster.Members {
		s := p.Volumes[m.Volume]
		if s.Agent == nil {
			continue
		}
		t := s.testimony()
		lacking := t == nil || t.SealedThrough < seal
		if lacking || p.Now.Sub(s.TestifiedAt) > rereadAfter {
			p.testify(m.Volume, seal, admission.Down)
		}
		if overdue := p.lasted("untestified", m.Volume, lacking, replaceGrace); lacking && !overdue {
			complete = false
		}
	}
	return complete
}

// block reports a cluster that can't reach a majority (rule 10). It still fetches what it can, since
// an override should have the freshest survivor, but holds no place among the urgent.
func (p *planner) block(verdict evidence.Verdict, testified bool) {
	coming := p.members(func(m fleet.Member) bool { return !m.Fresh && p.movable(m.Volume) })
	for _, m := range coming {
		p.bring(m, admission.Repair)
	}
	block := evidence.Blocked(p.evidence(), verdict, p.Backup)
	if c := p.Cluster; c.Generation == c.Opened && len(verdict.Problems) == len(c.Members) {
		// With no sound volume to name the membership, the record's is the best guess.
		block.Need = fleet.Majority(len(p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter })))
	}
	p.out.Problems = verdict.Problems
	switch {
	case testified && (len(coming) == 0 || p.lasted("short", "", true, blockGrace)):
		p.out.Block = &block
	case p.Cluster.Blocked != nil:
		p.out.Block = p.Cluster.Blocked
	default:
		p.conclude("The cluster has no quorum, and its remaining volumes are being read.")
		return
	}
	p.out.Verdict = Blocked
	if b := p.out.Block; b.Need > len(b.Missing) {
		p.conclude("The cluster is blocked: %s. Too few of its volumes still exist for waiting to help.", b.Why)
	} else {
		p.conclude("The cluster is blocked: %s. It recovers by itself when %d of %v can testify.", b.Why, b.Need, b.Missing)
	}
}
