package seeded

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/slow"
)

func TestPausesReachWhatTheyAreAimedAt(t *testing.T) {
	slow.Test(t)
	counts := runSeeds("majority returns to an override in a pause", 1, 100).counts
	require.Positive(t, counts["blocked in a pause"])
	require.Positive(t, counts["override lapsed in a pause"])
	require.Positive(t, runSeeds("store's entry goes after a person's choice", 1, 10).counts["store's entry went after a choice"])
}
