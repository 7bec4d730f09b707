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
	if r.end.Index == 0 || g > plan.LastStoredGeneration || sound < fleet.Majority(len(r.voters())) {
		return false
	} else if r.endDoubted || g < r.opened {
		return r.endDoubted // two copies may each have an entry of that term and index, so no position ends a doubt
	}
	holds := func(d *fleet.Disk) bool { return d != nil && d.Log.Holds(r.end) }
	for _, t := range r.own {
		if holds(t.Disk) {
			return false
		}
	}
	return !slices.ContainsFunc(r.mirrors, func(m fleet.MirrorTestimony) bool { return holds(m.Disk) })
}
