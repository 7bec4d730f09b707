package seeded

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

func TestAClusterLeavesASickZoneAndTakesANewGenerationOnlyIfItMust(t *testing.T) {
	for seed := range 2 * *healSeeds {
		must := int(seed % 2)
		result := treat(seed+1, nil, func(w *ward) {
			sick := []*machine{w.leader.machine, w.follower.machine, w.third.machine}[:fleet.Majority(w.mix.members)-1+must]
			inside := func(p *process) bool { return slices.Contains(sick, p.machine) }
			w.upkeep.opinion = opinion{health: detect.Sick, of: sick}
			for _, o := range w.operators { // one that had yet to hear could choose a source there, and the cluster would leave twice
				o.publish()
			}
			w.within(healWithin, "it is open, and led from outside", func() bool {
				return w.ledger.record.Phase == fleet.Open && slices.ContainsFunc(w.processes, func(p *process) bool { return p.leads() && !inside(p) })
			}, w.done)
		})
		require.Nil(t, result.Breach, "seed %d: %v", seed+1, result.Breach)
		assert.Equal(t, must, result.Counts["closed while Open"], "seed %d", seed+1)
	}
}
