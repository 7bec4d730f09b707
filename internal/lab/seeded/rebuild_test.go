package seeded

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/known"
)

func TestARebuildReopensNothingThatAnErasedOverrideReplaced(t *testing.T) {
	sum := runSeeds(overrideErased.name, *first, *seeds/50)
	sum.check(t, overrideErased.name)
	require.Positive(t, sum.counts["fault "+overrideErased.name])
}

// A change to the planner can move the draws, and so hide the bug from this seed.
func TestALostLedgersLateDeleteSparesAnOverridesSource(t *testing.T) {
	var result error
	if b := runWith("ledger lost with a site", 21459, nil).Breach; b != nil {
		result = fmt.Errorf("%s: %s", b.Promise, b.Detail)
	}
	known.Bug{Name: "a-lost-ledgers-late-delete", Symptom: "is still needed"}.Sometimes(t, result)
}
