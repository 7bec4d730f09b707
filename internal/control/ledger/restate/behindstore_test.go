package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestARebuildKeepsAClusterBlockedBehindItsStore(t *testing.T) {
	old := running(1, 3)
	old.BlockBehindStore(fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 900})
	c := restated(old, whole(1, 3))
	require.Equal(t, old.Unproved, c.Unproved)
	require.Equal(t, fleet.Closing, c.Phase)
	require.Greater(t, c.NextGeneration(), fleet.Generation(fleet.RebuildLeap))
}
