package seeded

import (
	"testing"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

// A claim of the store shuts a cluster that it can't compare, at any point of a recovery.
func TestAClusterThatAClaimShutsInMidRecoveryOpensOnlyOnceItIsFreed(t *testing.T) {
	for s := *first; s < *first+*healSeeds; s++ {
		assertHealed(t, s, treat(s, nil, func(w *ward) {
			w.mix.hasty = false
			w.edit((*fleet.Cluster).Close)
			w.after(nil, w.between(0, 100*ms), func() {
				opened := w.ledger.record.Opened
				w.expect(w.ledger.record.MayBlockBehindStore(), "it can't be shut")
				w.decideOn(plan.MayLackClaimedEnd{UID: uid, End: fleet.Position{Term: opened.FirstTerm(), Index: 1}})
				w.after(nil, 30*time.Second, func() {
					w.expect(w.ledger.record.BehindStore() && w.ledger.record.Opened == opened, "it went on")
					w.decideOn(plan.HasStoresEnd{})
					w.within(calmLimit, "it is whole", w.settled, w.done)
				})
			})
		}))
	}
}
