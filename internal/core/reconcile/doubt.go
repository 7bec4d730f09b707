package reconcile

import (
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

// NeedsLook reports whether the record or the reports leave any doubt that there is nothing to do.
// A cluster has a reconciler only while they do.
func NeedsLook(view View, now time.Time, c *fleet.Cluster) bool {
	if view.Paused(c) {
		return plan.DueInPause(c, detect.SurveyOf(*c, view.Sighting), view.Sighting)
	}
	if !c.Settled() {
		return true
	}
	s := detect.SurveyOf(*c, view.Sighting)
	if s.Serving+s.Unknown != c.Spec.Members || s.Urgent() || s.Ailing || view.Chores(c) != (plan.Chores{}) {
		return true
	}
	if c.LacksOutage(detect.Outage(*c, now, view.Sighting)) || view.MirrorsDue(c) || outlivedTenure(view, c.Will) {
		return true
	}
	if plan.HasDiscarded(*c) || plan.HasOldMirrors(*c, view.Archiving(c), view.Machine) && c.IsVerified() && !view.AwaitsBase(c) {
		return true
	}
	return slices.ContainsFunc(c.Retired, func(retired fleet.Retired) bool {
		where := view.Volume(retired.Volume)
		seen := view.Sighting(where.Machine, retired.Volume)
		unsealed := seen.Known && seen.Volume != "" && (seen.Running || seen.UID == c.UID && !seen.Sealed)
		ownerless := seen.UID != "" && seen.UID != c.UID && !view.Lives(seen.UID) // its data may be a deleted cluster's
		on := view.Machine(where.Machine)
		return unsealed || ownerless || plan.Unwatched(retired, where) || plan.Deletable(*c, retired, where) && !plan.Lingers(retired, on, now) || plan.Detachable(retired, where, on)
	})
}

// outlivedTenure reports whether a survivor or its agent has restarted since the will was made, which voids the will.
func outlivedTenure(view View, w *fleet.Will) bool {
	return w != nil && slices.ContainsFunc(w.Voters, func(voter fleet.WillVoter) bool {
		if voter.Tenure == "" {
			return false
		}
		now := view.Sighting(voter.Site.Machine, voter.Volume).Tenure
		return now != "" && now != voter.Tenure
	})
}
