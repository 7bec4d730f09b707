package seeded

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARebuildReopensNothingThatAnErasedOverrideReplaced(t *testing.T) {
	sum := runSeeds(overrideErased.name, *first, *seeds/50)
	sum.check(t, overrideErased.name)
	require.Positive(t, sum.counts["fault "+overrideErased.name])
}

// A change to the planner can move the draws, and so hide the bug from this seed.
func TestALostLedgersLateDeleteSparesAnOverridesSource(t *testing.T) {
	require.Nil(t, runWith("ledger lost with a site", 21459, nil).Breach)
}
