package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAnUnsealedMirrorDoesNotRuleOutARecoveryThatASealShows(t *testing.T) {
	first, kept := mirrored(noted(holding(1, 1, 5), running(1, 5)))
	found := Findings{Volumes: []Finding{first, holding(2, 1, 5), holding(3, 1, 5), holding(4, 1, 5), unread(5)}, Mirrors: []fleet.MirrorTestimony{kept}}
	require.Nil(t, with(nameOnly, found).Hold)
	found.Volumes[3] = sealed(found.Volumes[3])
	require.NotNil(t, with(nameOnly, found).Hold)
}

func TestARebuildLeapsPastAGenerationThatIsOnTheWrongVolume(t *testing.T) {
	const earlier = 3 + fleet.RebuildLeap
	swapped := holding(1, earlier, 1)
	swapped.Where = unread(2).Where
	found := Findings{Volumes: []Finding{unread(1), swapped, holding(3, 1, 3)}}
	require.Greater(t, with(nameOnly, found).NextGeneration(), fleet.Generation(earlier))
}
