package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestTheArchiveShowsAGenerationThatNoSnapshotHas(t *testing.T) {
	s, c := open(t, t.TempDir()), Cluster{"shop", "u"}
	first, third := at(fleet.Generation(1).FirstTerm()+1, 10), at(fleet.Generation(3).FirstTerm()+1, 20)
	require.NoError(t, s.PutSegment(t.Context(), c, &Segment{Last: first}, Contents{}))
	require.NoError(t, s.PutSegment(t.Context(), c, &Segment{After: first, Last: third}, Contents{}))
	for snapshot, want := range map[fleet.Position]fleet.Generation{first: 3, third: 0} {
		got, err := s.ArchivedBeyond(t.Context(), Holding{Cluster: c, Newest: &fleet.Backup{Applied: snapshot}})
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}
