package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// lapsedInDoubt is a record that only volume 1 showed, after an override from that volume has lapsed.
func lapsedInDoubt() fleet.Cluster {
	c := restated(nameOnly, []Finding{noted(holding(1, 1, 3), running(1, 3)), unread(2), unread(3)})
	c.Provisional = &fleet.Provisional{Before: c.State}
	c.Begin()
	c.Lapse()
	return c
}

func TestALostGenerationThatReturnsAfterAnOverridesDecisionGoesOn(t *testing.T) {
	lapsed := lapsedInDoubt()
	returned := []Finding{noted(holding(2, 2, 3), running(2, 3)), holding(3, 2, 3)}

	waiting := restated(lapsed, append([]Finding{holding(1, lapsed.Generation, 1)}, returned...))
	require.NotNil(t, waiting.Hold, "the override's source has yet to be put back")
	require.NotNil(t, waiting.Member(vol(1)))
	require.True(t, waiting.LapsedInDoubt())

	putBack := holding(1, 1, 3)
	putBack.Testimony.SealedThrough = lapsed.Generation
	c := restated(waiting, append([]Finding{putBack}, returned...))
	requireState(t, c, fleet.Closing, lapsed.Generation, 2)
	require.False(t, c.Unopened())
	require.Equal(t, returned[0].Testimony.Identity, c.Identity(*c.Member(vol(2))))
	require.False(t, c.WasSkipped(2))
	require.True(t, c.WasSkipped(3))
	require.True(t, c.WasSkipped(lapsed.Generation))
	require.Greater(t, c.NextGeneration(), lapsed.Generation)
}

func TestALapsedOverrideIsOfferedAgainWhileAVolumeIsStillMissing(t *testing.T) {
	lapsed := lapsedInDoubt()
	found := []Finding{sealed(holding(1, 1, 3)), holding(2, 1, 3), unread(3)}
	c := restated(lapsed, found)
	require.NotEqual(t, lapsed.Hold.Plan, c.Hold.Plan)
	require.Equal(t, []fleet.VolumeID{vol(3)}, c.Hold.Missing)
	require.Equal(t, c, restated(c, found), "a second look changes nothing")
}

func TestALapseOutlastsALaterOverrideThatIsHeld(t *testing.T) {
	held := lapsedInDoubt()
	void := held.Generation
	held.Begin()
	held.Contradict("its source knows that generation 2 opened")
	c := restated(held, []Finding{holding(1, void, 1), noted(holding(2, 2, 3), running(2, 3)), holding(3, 2, 3)})
	require.Equal(t, fleet.Generation(2), c.Opened)
	require.True(t, c.WasSkipped(void))
	require.Greater(t, c.NextGeneration(), held.Generation)
}
