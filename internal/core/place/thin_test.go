package place

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Two of three machines are dead in each zone. The last is the store.
func TestOneMachineInEachZoneAndTheStoreHoldADecision(t *testing.T) {
	r, floors := zonesOf("Y..", "Y..", "Y..", "Y")
	require.Equal(t, history.Revision, r.Held(history, floors))
}

func TestADeadZoneLeavesTheSetOnlyIfThreeLivePlacesRemain(t *testing.T) {
	set := siteOf("a1 a2 b1 c1", true).Ideal(nil)
	without := func(gone ...Holder) int { return len(set.Without(Set{"": gone}.Has)) }
	a1, a2, b1 := Holder{Machine: "a1"}, Holder{Machine: "a2"}, Holder{Machine: "b1"}
	require.Equal(t, 3, without(a1, a2))
	require.Equal(t, 4, without(a1), "the zone has another holder")
	require.Equal(t, 4, without(a1, a2, b1))
	require.Equal(t, 4, without(b1, TheStore))
	require.Equal(t, 4, without(TheStore), "the store stays")
}
