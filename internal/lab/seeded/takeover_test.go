package seeded

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTakeovers(t *testing.T) {
	sum := runSeeds(takeoversAlone, *first, max(*seeds/50, 40))
	sum.check(t, takeoversAlone)
	for _, what := range []string{"ledger taken over", "ledger read with its holders' word"} {
		require.Greater(t, sum.counts[what], sum.runs, what)
	}
}
