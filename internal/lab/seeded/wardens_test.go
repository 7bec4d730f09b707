package seeded

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// wardensAlone is a name for -blow that stands for the wardens' own runs.
const wardensAlone = "wardens"

func TestWardens(t *testing.T) {
	sum := runSeeds(wardensAlone, *first, *seeds/10)
	sum.check(t, wardensAlone)
	for _, what := range []string{"fence held", "warden's lease renewed", "lease borrowed", "wardens changed"} {
		require.Greater(t, sum.counts[what], sum.runs, what)
	}
	require.Positive(t, sum.counts["wardens lost in a rebuild"])
	require.Equal(t, sum.runs, sum.counts["ended with leases and no ledger"])
}
