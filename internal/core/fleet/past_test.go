package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALogGoesOnWhereItPartsFromOneThatEndsElsewhere(t *testing.T) {
	log := Log{Base: Position{1, 10}, Runs: []Position{{1, 11}, {3, 21}}, Last: Position{3, 30}}
	for end, base := range map[Position]Position{
		{1, 15}: {1, 15},
		{1, 20}: {1, 20},
		{1, 22}: {1, 20}, // its last two entries were dropped
		{1, 40}: {1, 20},
		{3, 25}: {3, 25},
		{3, 35}: {3, 30},
		{1, 5}:  {1, 10},
		{2, 22}: {1, 10}, // nothing shows where that term began
		{}:      {1, 10},
	} {
		past := log.Past(end)
		require.Equal(t, base, past.Base, end)
		require.Equal(t, log.Last, past.Last, end)
	}
}
