package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestTheArchiveShowsRevisionsPastAGap(t *testing.T) {
	s, c := open(t, t.TempDir()), Cluster{"shop", "u"}
	put := func(g Segment) Segment {
		require.NoError(t, s.PutSegment(t.Context(), c, &g, Contents{}))
		return g
	}
	reaches := func() [2]fleet.Revision {
		found, err := s.Furthest(t.Context(), c, nil)
		require.NoError(t, err)
		require.NotNil(t, found)
		return [2]fleet.Revision{found.Revision, found.Beyond}
	}
	put(Segment{After: at(1, 20), Last: at(1, 30), Revision: 25})
	require.Equal(t, [2]fleet.Revision{0, 25}, reaches())
	put(Segment{Last: at(1, 10), Revision: 5})
	require.Equal(t, [2]fleet.Revision{5, 25}, reaches())
	s.markDamaged(t.Context(), put(Segment{After: at(1, 30), Last: at(1, 40), Revision: 35}).key(c), fleet.Refuse(fleet.Damaged, "a flipped bit"))
	require.Equal(t, [2]fleet.Revision{5, 35}, reaches())

	recovered, overridden := fleet.Generation(2).FirstTerm(), fleet.Generation(3).FirstTerm()
	put(Segment{After: at(1, 40), Last: at(recovered, 50), Revision: 40})
	put(Segment{After: at(recovered, 50), Last: at(overridden, 60), Revision: 1e9})
	require.Equal(t, [2]fleet.Revision{5, 40}, reaches(), "a leap is no loss")
}
