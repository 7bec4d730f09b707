package operator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
)

// The history that the override gave up has run to a higher index than the new one's last entry.
func TestATailGoesOnFromWhereAHistoryBegan(t *testing.T) {
	bubble.Parallel(t, testATailGoesOnFromWhereAHistoryBegan)
}

func testATailGoesOnFromWhereAHistoryBegan(t *testing.T) {
	o := takeOver(t)
	require.NoError(t, o.backups.NoteSameHistory(t.Context(), takenCluster, takenEnd))
	term := fleet.Generation(2).FirstTerm()
	first, last := fleet.Position{Term: term, Index: takenEnd.Index + 1}, fleet.Position{Term: term, Index: takenEnd.Index + 9}
	require.NoError(t, o.backups.PutBridge(t.Context(), takenCluster, backup.Segment{After: takenEnd, Last: first, Revision: 1e9, At: time.Now()}, nil, backup.Crossing{}))
	givenUp := backup.Segment{After: takenEnd, Last: fleet.Position{Term: takenEnd.Term, Index: 200}, Revision: 99, At: time.Now()}
	require.NoError(t, o.backups.PutSegment(t.Context(), takenCluster, &givenUp, backup.Contents{}))
	c := o.bed.Record("a")
	c.Generation, c.Opened, c.History = 2, 2, 1e9
	c.Openings, c.Losses = []fleet.OpenedAt{{Generation: 1}, {Generation: 2}}, fleet.Losses{{Opened: 1}}

	ways, err := o.tailsTo(t.Context(), c, fleet.Floor{Commit: last, Revision: 1e9 + 5}, time.Now())
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(ways, func(way fleet.ArchiveGap) bool { return way.After == first && way.Last == last }), "%+v", ways)
}
