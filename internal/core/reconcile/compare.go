package reconcile

import (
	"maps"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

// compare has the voters hash their keys at one revision. A check that could not run shows nothing.
// A difference shuts the cluster, so it must be found twice.
func (r *Reconciler) compare(j *job, hash func(Call[Reply]) Effect) {
	r.emit(hash(call(r, &j.calls, limitOf(j.step), func(first Reply, err error) {
		if err != nil || alike(*first.Comparison) {
			r.take(j, first, err)
			return
		}
		r.emit(hash(call(r, &j.calls, limitOf(j.step), func(again Reply, err error) {
			if err == nil && !maps.EqualFunc(*first.Comparison, *again.Comparison, message.HashReply.Like) {
				err = fleet.Refuse(fleet.Unchecked, "the hashes were %v, and then %v", *first.Comparison, *again.Comparison)
			}
			r.take(j, again, err)
		})))
	})))
}

func alike(hashes plan.Comparison) bool {
	return len(slices.CompactFunc(slices.Collect(maps.Values(hashes)), message.HashReply.Like)) <= 1
}
