package plan

import (
	"cmp"
	"fmt"
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// Copies that are each sound can still differ, by a bug in apply, say. Nothing tells which is right, so
// etcd's CORRUPT alarm shuts every gate and freezes the keys, and the planner leaves every copy as it is.
// A person then names one, and an override rebuilds the cluster from it.

// noticeDispute records a difference that was found elsewhere, or whose record was lost.
func (p *planner) noticeDispute(quorum *message.MemberState) {
	if p.next.Phase != fleet.Open {
		return
	}
	p.judgeOldCopies()
	if p.Comparison != nil && p.next.Dispute == "" {
		p.judgeCopies(*p.Comparison)
	}
	barred := p.members(func(m fleet.Member) bool {
		s := p.Volumes[m.Volume].Member
		return s != nil && (s.Barred || m.Unsound())
	})
	switch {
	case p.next.Dispute != "":
	case p.alarmIsUp(quorum):
		p.next.Dispute, p.next.Verified = "etcd's CORRUPT alarm is raised, so its copies may differ", nil
	case len(barred) > 0:
		p.next.Dispute, p.next.Verified = fmt.Sprintf("the keys of %s were found to differ from the others', or may", barred[0].Volume), nil
	case quorum != nil:
		p.noteCleared(*quorum)
	}
}

// noteCleared records an entry from which any alarm is a new one.
func (p *planner) noteCleared(quorum message.MemberState) {
	if p.mayHaveClearedUnnoted() && !quorum.Corrupt {
		p.next.ClearedBy = quorum.Applied
	}
}

// alarmIsUp takes the word of a quorum, or with none that of any member that has applied the alarm.
func (p *planner) alarmIsUp(quorum *message.MemberState) bool {
	if quorum != nil {
		return quorum.Corrupt
	}
	return !p.mayHaveClearedUnnoted() && slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
		return m.Role != fleet.Joining && p.hasAlarm(m)
	})
}

// mayHaveClearedUnnoted reports whether an override may have cleared an alarm, at an entry that the record does not bound yet.
func (p *planner) mayHaveClearedUnnoted() bool {
	return max(p.next.History, p.next.LeapPast) != 0 && p.next.ClearedBy == 0
}

// hasAlarm reports whether a member has applied the alarm. One that is behind may show an earlier one, which has been cleared.
func (p *planner) hasAlarm(m fleet.Member) bool {
	s := p.Volumes[m.Volume].word()
	return s != nil && s.Corrupt && s.Applied >= p.next.ClearedBy
}

// offersCopy reports whether a member runs on a copy. A joiner does if a recovery left it its keys.
func (p *planner) offersCopy(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	return s.booted() && (m.Role != fleet.Joining || !m.Fresh && s.Member.Applied > 0)
}

// disputedCopy is what the cluster would go on from if a person kept the member, or nil if none can.
func (p *planner) disputedCopy(m fleet.Member) *message.DisputedCopy {
	if p.Cluster.Dispute == "" || !p.offersCopy(m) {
		return nil
	}
	s := p.Volumes[m.Volume].Member
	floor := s.Floor
	if m.Role != fleet.Voter && floor.Commit.Index == 0 { // it has no entry of this generation, and so reports no floor
		floor.Commit, _ = p.Cluster.Origin.Log.At(s.Applied)
		floor.Revision = s.Revision
	} else if floor.Commit.Index == 0 { // nor does a voter that has committed nothing since it started
		floor = floor.Merge(p.Floors[p.Cluster.Identity(m).FloorKey()])
	}
	return &message.DisputedCopy{Whole: p.hasAlarm(m), Floor: floor}
}

// awaitsChoice reports whether the cluster is disputed, and has a copy that a person could choose.
// With none, it is like any other that has lost its volumes.
func (p *planner) awaitsChoice() bool {
	return p.next.Dispute != "" && slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
		if m.Role == fleet.Joining {
			return p.offersCopy(m) && p.hasAlarm(m)
		}
		return p.offersCopy(m) || p.defect(m) == nil && (!p.short(m) || p.shut(m))
	})
}

// awaitsCopies reports whether a disputed generation stays open for a copy that is only out of reach.
func (p *planner) awaitsCopies() bool {
	return p.next.Dispute != "" && p.next.Phase == fleet.Open && slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
		return !m.Fresh && p.Volumes[m.Volume].Agent == nil && !p.gone(m.Volume)
	})
}

// disputed keeps the members running, so that a person can read them. It replaces none, which would copy one side
// over another, and forces a generation only for a mirror's sake. After one, its joiners have the other copies.
func (p *planner) disputed(quorum *message.MemberState) {
	if quorum == nil {
		closed := p.closeDispute()
		if closed {
			return
		}
	}
	if quorum != nil {
		p.adopt(quorum.Membership) // a change may have been under way, and the fence of a choice is judged from the record
	}
	for _, m := range p.members(func(m fleet.Member) bool { return m.Role != fleet.Joining || !m.Fresh }) {
		s := p.Volumes[m.Volume]
		if m.Role == fleet.Joining && s.RewriteFailed != nil && s.RewriteFailed.Reason == fleet.Diverged {
			p.next.Retire(m, s.RewriteFailed.Error(), false) // it can't run, so it is compared at rest
		} else if defect := p.defect(m); defect != nil {
			p.out.Problems[m.Volume] = defect
		} else {
			p.keepRunning(m, admission.Repair)
			if s.booted() && s.placed() {
				p.note(p.next.Member(m.Volume))
			}
		}
	}
	if quorum != nil {
		// The alarm comes first, since no member takes a snapshot that has it.
		if !quorum.Corrupt {
			p.setAlarm(true)
		} else {
			change := p.reachCopies(*quorum)
			if change != nil {
				p.propose(*quorum, change, admission.Repair)
			}
		}
		p.renewLeases(admission.Repair)
	}
	for _, r := range p.Cluster.Retired {
		if !r.Keep && r.Differs == nil && p.Volumes[r.Volume].atHand() {
			p.examine(r) // only for the comparison, which makes one that differs a choice
		}
	}
	p.out.Verdict = Repair
	p.conclude("The cluster answers no client, and needs a person: %s.", p.next.Dispute)
}

// reachCopies returns the change that lets the log reach a copy that has moved, or has yet to join, or nil.
// It would otherwise lack the last writes when a person chooses it.
func (p *planner) reachCopies(quorum message.MemberState) *fleet.Proposal {
	moved := p.wantedChange(quorum)
	if moved != nil && moved.Kind == fleet.UpdateURL {
		return moved
	}
	behind := p.members(func(m fleet.Member) bool { return p.readyToJoin(m, quorum) && p.offersCopy(m) && !p.hasAlarm(m) })
	learners := p.members(func(m fleet.Member) bool { return m.Role == fleet.Learner })
	switch {
	case len(behind) == 0:
	case len(learners) == 0: // the one that has the most is the least likely to need a snapshot, and hold the place for good
		return p.addLearner(slices.MaxFunc(behind, func(a, b fleet.Member) int {
			return cmp.Compare(p.Volumes[a.Volume].Member.Applied, p.Volumes[b.Volume].Member.Applied)
		}))
	case p.hasAlarm(learners[0]):
		return &fleet.Proposal{Change: fleet.Change{Kind: fleet.Promote, Member: learners[0].ID}, CaughtUp: learners[0].ID}
	}
	return nil
}

// alarmIsRight reports whether a disputed cluster's new generation may open. After an override it has
// one copy's keys, and the alarm must be cleared. Otherwise the dispute goes on, and the alarm must be up.
func (p *planner) alarmIsRight(quorum message.MemberState) bool {
	return p.Cluster.Dispute == "" || quorum.Corrupt != p.endsDispute()
}

func (p *planner) endsDispute() bool { return p.Cluster.Origin.Kind() == fleet.NewHistory }

// setAlarm raises or clears the alarm.
func (p *planner) setAlarm(raised bool) {
	// Any member that has just committed can do it, and the leader may be out of the operator's reach.
	for _, m := range p.members(func(m fleet.Member) bool { s := p.Volumes[m.Volume].Member; return s != nil && s.Proved }) {
		step := Step{ClearAlarm: new(p.Cluster.Identity(m))}
		if raised {
			step = Step{RaiseAlarm: step.ClearAlarm}
		}
		p.do(m.Volume, admission.Down, step)
	}
}

// Keep returns the override that rebuilds a disputed cluster from one copy, less who gave it and when.
func Keep(look message.Assessment, req message.KeepRequest) (fleet.Override, *fleet.Refusal) {
	c := look.Record
	i := slices.IndexFunc(look.Volumes, func(line message.VolumeLine) bool { return line.Volume == req.Volume })
	retired := c.Dissenter(req.Volume)
	var kept fleet.Floor
	switch {
	case i < 0 && retired == nil:
		return fleet.Override{}, fleet.Refuse(fleet.NotFound, "%s has no member named %.80q", c.Spec.Name, req.Volume)
	case c.Dispute == "":
		return fleet.Override{}, look.Undisputed()
	case c.Phase != fleet.Open || c.Deleting || c.Hold != nil:
		return fleet.Override{}, fleet.Refuse(fleet.Busy, "no copy of %s can be chosen now: %s", c.Spec.Name, look.Conclusion)
	case retired != nil && !req.AcceptDataLoss:
		return fleet.Override{}, fleet.Refuse(fleet.Behind, "%s was replaced, and lacks the writes after revision %d: keep a member and put the right values back, "+
			"or give --accept-data-loss", req.Volume, retired.Differs.Revision)
	case retired != nil:
		kept = fleet.Floor{Commit: retired.Differs.Applied, Revision: retired.Differs.Revision}
	case look.Volumes[i].Disputed == nil:
		return fleet.Override{}, fleet.Refuse(fleet.Busy, "%s does not run as a member, so what it holds is not known", req.Volume)
	case !look.Volumes[i].Disputed.Whole && !req.AcceptDataLoss:
		return fleet.Override{}, fleet.Refuse(fleet.Behind, "%s has not caught up to where the cluster was shut, so it may lack acknowledged writes: "+
			"wait, or give --accept-data-loss", req.Volume)
	default:
		kept = look.Volumes[i].Disputed.Floor
	}
	block := fleet.Block{
		Plan: "keep-" + string(req.Volume), Cause: fleet.Diverged, Why: c.Dispute,
		Source: req.Volume, Guaranteed: kept.Commit, GuaranteedRevision: kept.Revision,
	}
	o := fleet.Override{Cluster: c.Spec.Name, Plan: block.Plan, Reason: req.Reason, Generation: c.Generation, Block: block, Keep: req.Volume}
	refusal := o.AwaitLeases(c.LeaseBound, req.RevokeLeases)
	return o, refusal
}
