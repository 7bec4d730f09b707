package standby

import (
	"time"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/journal"
)

// Stage is how far a standby has come.
type Stage string

// A standby goes from Following to Removed, or through Promoting to Promoted.
const (
	Following Stage = "Following"
	Promoting Stage = "Promoting"
	Promoted  Stage = "Promoted"
	Removed   Stage = "Removed"
)

// Record is a standby's entry in its own fleet's ledger. It outlives its copy, which is the cluster that runs there,
// and is made anew whenever the source's log no longer leads on from it.
type Record struct {
	ID    fleet.StandbyID `json:"id"`
	Stage Stage           `json:"stage"`
	// Spec is the copy's. Its seed is set with Copy.
	Spec fleet.Spec `json:"spec"`
	// From is the URL of the source's store, and Source is its UID there. Home is this fleet's store, as the source reaches it.
	From   string           `json:"from"`
	Source fleet.ClusterUID `json:"source"`
	Home   string           `json:"home"`
	// Heard is set while every member of the source is known to mind this standby.
	Heard bool `json:"heard,omitzero"`
	// LeaseBound and Reached are the most that the source is known to have granted and written.
	LeaseBound fleet.LeaseBound `json:"leaseBound,omitzero"`
	Reached    fleet.Revision   `json:"reached,omitzero"`

	// Copy is the copy's UID, and Made is set once that has existed. Stale is the one before, which is to be deleted.
	Copy  fleet.ClusterUID `json:"copy,omitzero"`
	Made  bool             `json:"made,omitzero"`
	Stale fleet.ClusterUID `json:"stale,omitzero"`
	// Branch is that of the source's backups when the seed was made.
	Branch journal.Branch `json:"branch,omitzero"`

	Promotion Promotion `json:"promotion,omitzero"`
}

// Promotion is a person's order to promote, and what came of it.
type Promotion struct {
	By     string    `json:"by"`
	At     time.Time `json:"at"`
	Reason string    `json:"reason"`
	// RevokeLeases is the person's --revoke-leases, or nil.
	RevokeLeases *time.Duration `json:"revokeLeases,omitzero"`
	// Above is a revision that only the promotion's override leaps past. It is zero until that is due.
	Above fleet.Revision `json:"above,omitzero"`
	// Guaranteed is the last revision of the source that the copy is sure to have.
	Guaranteed fleet.Revision `json:"guaranteed,omitzero"`
}

// unseenOverrides is how many overrides of the source a promotion leaps past, though it has heard of none.
const unseenOverrides = 10

// Promote takes a person's order. A repeat can only add a limit on the leases, which the promotion may be waiting for.
func (r *Record) Promote(order Promotion) *fleet.Refusal {
	switch {
	case r.Stage == Promoting || r.Stage == Promoted:
		if r.Promotion.RevokeLeases == nil && r.Promotion.Above == 0 {
			r.Promotion.RevokeLeases = order.RevokeLeases
		}
		return nil
	case r.Stage != Following:
		return fleet.Refuse(fleet.NotFound, "it is no standby")
	case r.Copy == "":
		return fleet.Refuse(fleet.Behind, "it has no copy of its source yet")
	case !r.Heard:
		return fleet.Refuse(fleet.Unsealed, "its source does not know of it, and would serve again if it came back. If that one is gone for good, run `requorum restore %s --latest --as NEW`", r.Spec.Name)
	}
	if _, refusal := r.LeaseBound.Awaited(order.RevokeLeases); refusal != nil {
		return refusal
	}
	r.Stage, r.Promotion = Promoting, order
	return nil
}

// Remove takes a person's order. A repeat changes nothing.
func (r *Record) Remove() *fleet.Refusal {
	switch r.Stage {
	case Following, Removed:
		r.Stage = Removed
		return nil
	case Promoting, Promoted:
		return fleet.Refuse(fleet.Mismatch, "it has been promoted, and that can't be taken back")
	}
	return fleet.Refuse(fleet.NotFound, "it is no standby")
}

// Reseed gives it a new copy, in place of the one that was found wanting. So no copy is both deleted and promoted.
func (r *Record) Reseed(old, next fleet.ClusterUID, spec fleet.Spec, branch journal.Branch) *fleet.Refusal {
	if r.Stage != Following || r.Copy != old {
		return fleet.Refuse(fleet.Mismatch, "the standby has changed meanwhile")
	}
	r.Stale, r.Copy, r.Made, r.Spec, r.Branch = old, next, false, spec, branch
	return nil
}

// Settle fixes what the promotion guarantees, from the revision of the copy.
func (r *Record) Settle(c fleet.Cluster, revision fleet.Revision) *fleet.Refusal {
	if r.Promotion.Above != 0 {
		return nil
	}
	// Only the source granted leases. The copy's own bound may have risen with one that it was fed.
	r.LeaseBound.Longest = max(r.LeaseBound.Longest, c.LeaseBound.Longest)
	if _, refusal := r.LeaseBound.Awaited(r.Promotion.RevokeLeases); refusal != nil {
		return refusal
	}
	r.Promotion.Above = max(revision, r.Reached, c.History, c.LeapPast) + unseenOverrides*evidence.RevisionLeap
	if r.Promotion.Guaranteed = revision; c.History > r.Spec.Seed.Revision { // an override of the copy has left no sign of that
		r.Promotion.Guaranteed = 0
	}
	return nil
}

// Override closes the copy's generation for the promotion's override, which goes on from a volume with that revision.
func (r Record) Override(c *fleet.Cluster, from fleet.VolumeID, committed fleet.Floor) *fleet.Refusal {
	p := r.Promotion
	if c.UID != r.Copy || !Steady(*c) || c.History > p.Above {
		return fleet.Refuse(fleet.Busy, "%s has changed meanwhile", r.Spec.Name)
	}
	block := fleet.Block{
		Plan: "promote-" + string(r.ID), Cause: fleet.OutOfReach, Why: "it was a standby, and its source is gone with whatever it had not archived",
		Source: from, Guaranteed: committed.Commit, GuaranteedRevision: committed.Revision,
	}
	o := fleet.Override{Cluster: c.Spec.Name, Plan: block.Plan, By: p.By, At: p.At, Reason: p.Reason, Generation: c.Generation, Block: block, Keep: from}
	c.LeaseBound = fleet.LeaseBound{Longest: max(c.LeaseBound.Longest, r.LeaseBound.Longest), Known: r.LeaseBound.Known}
	if refusal := o.AwaitLeases(c.LeaseBound, p.RevokeLeases); refusal != nil {
		return refusal
	}
	c.LeapPast = max(c.LeapPast, p.Above)
	c.CloseForOverride(o)
	return nil
}

// Steady reports whether a cluster's generation is open, and nothing is being decided about it.
func Steady(c fleet.Cluster) bool {
	return c.Phase == fleet.Open && c.Override == nil && c.Hold == nil && c.Dispute == "" && !c.Deleting && !c.Will.At(fleet.WillInEffect)
}
