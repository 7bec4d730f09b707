package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestADamagedOrMissingSegmentLeavesTheArchiveNotWhole(t *testing.T) {
	s, c := open(t, t.TempDir()), Cluster{"shop", "u"}
	put := func(after, last fleet.Index) Segment {
		g := Segment{After: at(1, after), Last: at(1, last)}
		require.NoError(t, s.PutSegment(t.Context(), c, &g, Contents{}))
		return g
	}
	wholeAfter := func(index fleet.Index) bool {
		_, whole, err := s.SegmentsAfter(t.Context(), c, at(1, index))
		require.NoError(t, err)
		return whole
	}
	put(1, 10)
	require.True(t, wholeAfter(5))
	s.markDamaged(t.Context(), put(10, 20).key(c), fleet.Refuse(fleet.Damaged, "a flipped bit"))
	require.False(t, wholeAfter(5))
	require.True(t, wholeAfter(20))
	put(10, 25)
	require.True(t, wholeAfter(5), "another has its entries")
	put(30, 40)
	require.False(t, wholeAfter(5))
	require.True(t, wholeAfter(30))
}
