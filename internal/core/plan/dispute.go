package plan

import (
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
	if p.next.Phase != fleet.Open || p.next.Dispute != "" {
		return
	}
	if p.judgeOldCopies(); p.Comparison != nil && p.next.Dispute == "" {
		p.judgeCopies(*p.Comparison)
	}
	barred := p.members(func(m fleet.Member) bool {
		s := p.Volumes[m.Volume].Member
		return s != nil && (s.Barred || m.Unsound())
	})
	switch {
	case p.next.Dispute != "":
	case quorum != nil && quorum.Corrupt: // a member that is behind may show an alarm that has been cleared
		p.next.Dispute, p.next.Verified = "etcd's CORRUPT alarm is raised, so its copies may differ", nil
	case len(barred) > 0:
		p.next.Dispute, p.next.Verified = fmt.Sprintf("the keys of %s were found to differ from the others', or may", barred[0].Volume), nil
	}
}

// awaitsChoice reports whether the cluster is disputed, and has a copy that a person could choose.
// With none, it is like any other that has lost its volumes.
func (p *planner) awaitsChoice() bool {
	return p.next.Dispute != "" && slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
		return m.Role != fleet.Joining && (p.Volumes[m.Volume].booted() || p.defect(m) == nil)
	})
}

// disputed keeps the members running, so that a person can read them. It replaces none and forces no
// generation, since either would copy one side over another.
func (p *planner) disputed(quorum *message.MemberState) {
	if quorum != nil {
		p.adopt(quorum.Membership) // a change may have been under way, and the fence of a choice is judged from the record
	}
	for _, m := range p.members(func(m fleet.Member) bool { return m.Role != fleet.Joining }) {
		s := p.Volumes[m.Volume]
		if defect := p.defect(m); defect != nil {
			p.out.Problems[m.Volume] = defect
		} else if p.keepRunning(m, admission.Repair); s.booted() && s.placed() {
			p.note(p.next.Member(m.Volume))
		}
	}
	if quorum != nil {
		// A copy that has moved must be reached, or it lacks the last writes when a person chooses it.
		// The alarm comes first, since no member takes a snapshot that has it.
		if wanted := p.wantedChange(*quorum); quorum.Corrupt && wanted != nil && wanted.Kind == fleet.UpdateURL {
			p.changeMembership(*quorum, admission.Repair)
		}
		p.setAlarm(*quorum, true)
		p.renewLeases(admission.Repair)
	}
	p.out.Verdict = Repair
	p.conclude("The cluster answers no client, and needs a person: %s.", p.next.Dispute)
}

// alarmIsRight reports whether a disputed cluster's new generation may open. After an override it has
// one copy's keys, and the alarm must be cleared. Otherwise the dispute goes on, and the alarm must be up.
func (p *planner) alarmIsRight(quorum message.MemberState) bool {
	return p.Cluster.Dispute == "" || p.setAlarm(quorum, !p.endsDispute())
}

func (p *planner) endsDispute() bool { return p.Cluster.Origin.MinRevision != 0 }

// setAlarm raises or clears the alarm, and reports whether that was done already.
func (p *planner) setAlarm(quorum message.MemberState, raised bool) bool {
	if quorum.Corrupt == raised {
		return true
	}
	// Any member that has just committed can do it, and the leader may be out of the operator's reach.
	for _, m := range p.members(func(m fleet.Member) bool { s := p.Volumes[m.Volume].Member; return s != nil && s.Proved }) {
		step := Step{ClearAlarm: new(p.Cluster.Identity(m))}
		if raised {
			step = Step{RaiseAlarm: step.ClearAlarm}
		}
		p.do(m.Volume, admission.Down, step)
	}
	return false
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
		return fleet.Override{}, fleet.Refuse(fleet.Mismatch, "the copies of %s are not in dispute", c.Spec.Name)
	case c.Phase != fleet.Open || c.Deleting || c.Unproved != nil:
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
	return fleet.Override{
		Cluster: c.Spec.Name, Plan: block.Plan, Reason: req.Reason, Generation: c.Generation, Block: block, Keep: req.Volume,
		RevokeLeases: fleet.DefaultRevokeLeases,
	}, nil
}
