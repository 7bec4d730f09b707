package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
)

// Members that agree prove nothing, since each new one is a copy of the leader. A retired volume may be
// the last right copy, so it is deleted only once it has been compared with them, or found to hold none.

// unreadGrace is how long a retired volume that is at hand may fail to be read before nobody waits for it.
const unreadGrace = 30 * time.Second

// CompareOldRequest asks for the copy on a retired volume to be compared with a voter's.
type CompareOldRequest struct {
	Old  fleet.Identity
	With fleet.Member
}

// Likeness is the result. The zero value says that the copies agree.
type Likeness struct {
	// Fault is why the retired volume was not read.
	Fault   *fleet.Refusal
	Differs *fleet.Difference
	// Partial is set if a compaction could hide a key that the members have lost.
	Partial bool
	// Commit is the last entry that its log shows committed. Its database may be seconds behind that.
	Commit fleet.Position
	// Next is what the cluster went on from when the volume's generation ended. It is zero if that is not known.
	Next fleet.Origin
	// Doubted is the end of its log, if that is past Next and may have been acknowledged. See RulesOutTails.
	Doubted fleet.Position
}

// examine reports whether a retired volume holds nothing that the members lack, and otherwise
// takes the next step toward knowing. unread is set while it is at hand and can't be read.
func (p *planner) examine(r fleet.Retired) (dispensable, unread bool) {
	s := p.Volumes[r.Volume]
	if s.Agent == nil {
		p.bring(fleet.Member{Volume: r.Volume}, admission.Background)
		return false, false
	}
	held, fault, found := s.Agent.Identity, s.Agent.Fault, s.Likeness
	if s.unnamed() {
		held = fleet.Identity{UID: p.Cluster.UID, Volume: r.Volume}
	}
	switch own := held.UID == p.Cluster.UID && held.Volume == r.Volume; {
	case !s.Agent.Mounted, s.Agent.Running, !own && fault != nil && !definite(fault.Reason):
		return false, true
	case !own, found != nil && found.Fault != nil && definite(found.Fault.Reason):
		return true, false
	case found != nil && found.Fault == nil:
		return !p.dissents(r, s), false
	}
	if voters := p.members(p.serving); len(voters) > 0 {
		p.do(r.Volume, admission.Background, Step{CompareOld: &CompareOldRequest{Old: held, With: voters[0]}})
	}
	return false, found != nil && found.Fault.Reason == fleet.Unchecked
}

// unnamed reports whether a volume has lost its manifest, and may still have a sound database.
func (s Seen) unnamed() bool {
	return s.Agent != nil && s.Agent.Identity == fleet.Identity{} && s.Agent.Fault != nil && s.Agent.Fault.Reason == fleet.Damaged
}

// dispose deletes a retired volume if it is dispensable. One that can't be read is kept, for a person.
func (p *planner) dispose(r *fleet.Retired) {
	s := p.Volumes[r.Volume]
	if why := p.spared(r.Volume); why != "" && r.Deleting && !p.Cluster.Deleting {
		r.Keep, r.Why = true, r.Why+"; "+why
		return
	}
	if r.Deleting || p.Cluster.Deleting || s.OwnerDeleted {
		p.destroyOnceRead(r)
		return
	}
	if g := p.lostGeneration(r.Volume); g != 0 {
		r.Keep, r.Why = true, fmt.Sprintf("%s; it holds generation %d, which the ledger lost", r.Why, g)
		return
	}
	dispensable, unread := p.examine(*r)
	overdue := p.wait(p.watchOf(failing, r.Volume, unread, unreadGrace))
	switch {
	case dispensable && p.holdsMore(*r):
		r.Keep, r.Why = true, fmt.Sprintf("%s; it has the committed entry %v, which the cluster lacks", r.Why, s.Likeness.Commit)
	case dispensable && s.unnamed() && s.Likeness != nil && s.Likeness.Differs != nil:
		r.Keep, r.Why = true, fmt.Sprintf("%s; it has lost its manifest, and differs from the members: %s", r.Why, s.Likeness.Differs.Why)
	case dispensable && p.holdsAnothers(*r):
		r.Keep, r.Why = true, fmt.Sprintf("%s; it holds the data of %s, which can't be compared", r.Why, s.Agent.Identity.Volume)
	case dispensable && s.Likeness != nil && s.Likeness.Doubted.Index != 0:
		r.Keep, r.Why = true, fmt.Sprintf("%s; its log goes on to %v, which the cluster lacks and a stopped member's disk may have undone", r.Why, s.Likeness.Doubted)
	case dispensable && p.beyondJudging(s):
		r.Keep, r.Why = true, r.Why+"; the ledger has lost the recovery that its log would be checked against"
	case dispensable && s.Likeness != nil && s.Likeness.Partial && r.Until.IsZero():
		r.Until = p.Now.Add(p.Policy.Retention)
	case dispensable && p.Archiving.HoldsVolume(&p.next, *r, p.Machines[s.Where.Machine]):
	case dispensable:
		p.destroyOnceRead(r)
	case overdue:
		r.Keep, r.Why = true, r.Why+"; it could not be read to be compared"
	}
}

// Lingers reports whether a volume that could be compared only in part still stays. It gives way to a drain,
// and to the room that a recovery may need: the last quarter of its machine's.
func Lingers(r fleet.Retired, on Machine, now time.Time) bool {
	return !r.Deleting && now.Before(r.Until) && !on.Drained && 4*on.Volumes <= 3*on.Capacity
}

// lostGeneration returns the generation on a volume, if a rebuild of the ledger skipped that, and otherwise zero.
// No member will ever have applied its entries, so it can't be compared.
func (p *planner) lostGeneration(v fleet.VolumeID) fleet.Generation {
	agent := p.Volumes[v].Agent
	if agent == nil || agent.Identity.UID != p.Cluster.UID || !fleet.Gaps(p.Cluster.Skipped).Has(agent.Identity.Generation()) {
		return 0
	}
	return agent.Identity.Generation()
}

// holdsAnothers reports whether a retired volume has the contents of another, of any cluster. They may be the last with some writes.
func (p *planner) holdsAnothers(r fleet.Retired) bool {
	held := p.Volumes[r.Volume].Agent.Identity
	return held.UID != "" && (held.UID != p.Cluster.UID || held.Volume != r.Volume)
}

// holdsMore reports whether a retired volume committed an entry that its generation's recovery went on without. That takes
// another volume which undid its writes unseen (rule 7), and this one is then their only copy. An override
// keeps every volume but those that the record calls fresh, and nothing compares a copy from before it.
func (p *planner) holdsMore(r fleet.Retired) bool {
	found := p.Volumes[r.Volume].Likeness
	return found != nil && found.Next.After != 0 && (found.Next.Kind() == fleet.SameHistory || r.Fresh) &&
		!found.Next.Log.Holds(found.Commit)
}

// beyondJudging reports whether a retired volume may have a log, and a rebuild has left nothing to hold that against.
func (p *planner) beyondJudging(s Seen) bool {
	found := s.Likeness
	return found != nil && found.Next.After == 0 && p.endedBeforeRebuild(s.Agent.Identity.Generation())
}

// dissents reports whether a retired volume was found to differ from the members, in entries that are
// known to be the cluster's. One that took part in an abandoned generation may have applied others.
func (p *planner) dissents(r fleet.Retired, s Seen) bool {
	if s.Likeness == nil || s.Likeness.Differs == nil || s.Agent == nil || s.unnamed() || r.Keep || r.Deleting {
		return false
	}
	c, g := p.Cluster, s.Agent.Identity.Generation()
	return g == c.Opened || c.Origin.Log.Has(s.Likeness.Differs.Applied) ||
		slices.ContainsFunc(c.Openings, func(o fleet.OpenedAt) bool { return o.Generation == g })
}

// judgeOldCopies puts a retired volume that differs on record, and with it the dispute.
func (p *planner) judgeOldCopies() {
	for i, r := range p.next.Retired {
		if s := p.Volumes[r.Volume]; p.dissents(r, s) {
			p.next.Retired[i].Differs, p.next.Verified = s.Likeness.Differs, nil
			p.next.Dispute = cmp.Or(p.next.Dispute, fmt.Sprintf("%s, which was replaced, is sound and differs from its members: %s", r.Volume, s.Likeness.Differs.Why))
		}
	}
}
