package restate

import (
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

// lacksStoresEnd reports whether a majority's logs were read, and no copy goes on from the store's last entry. A running
// ledger blocks a cluster for that (rule 16), so one that was rebuilt must not open it first.
func (r reading) lacksStoresEnd() bool {
	g := r.end.Term.Generation()
	sound := r.countVoters(func(t fleet.Testimony) bool { return t.Fault == nil })
	if r.end.Index == 0 || g < r.opened || g > plan.LastStoredGeneration || sound < fleet.Majority(len(r.voters())) {
		return false
	}
	// A log that begins after the entry can't show whose it is.
	holds := func(d *fleet.Disk) bool {
		return d != nil && d.Log.Holds(r.end) && (!r.endDoubted || r.end.Index >= d.Log.Base.Index)
	}
	for _, t := range r.own {
		if holds(t.Disk) {
			return false
		}
	}
	return !slices.ContainsFunc(r.mirrors, func(m fleet.MirrorTestimony) bool { return holds(m.Disk) })
}
