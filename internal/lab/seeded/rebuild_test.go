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

func TestALostLedgersLateDeleteSparesAnOverridesSource(t *testing.T) {
	sum := runSeeds(lateDeleteBlow, *first, *seeds/200)
	sum.check(t, lateDeleteBlow)
	require.Positive(t, sum.counts[lateDeleteMet], "no run came to the case")
}
