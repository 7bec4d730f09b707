package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestWhatAnOverrideGaveUpIsSparedForAWhile(t *testing.T) {
	s, c, now := open(t, t.TempDir()), Cluster{"shop", "u"}, time.Now()
	var record fleet.Cluster
	var snapshots []fleet.Backup
	// Generations 2 and 4 began with overrides, and an hour passes between openings.
	for g := fleet.Generation(1); g <= 5; g++ {
		record.Generation = g
		record.NoteOpening(now.Add(time.Duration(g) * time.Hour))
		snapshots = append(snapshots, putAt(t, s, c, g.FirstTerm(), 9, []byte("x")))
		require.NoError(t, s.PutSegment(t.Context(), c, &Segment{Last: snapshots[g-1].Applied, At: now}, Contents{}))
	}
	record.Losses = fleet.Losses{{Opened: 1}, {Opened: 3}}

	require.NoError(t, s.Retain(t.Context(), c, 1, time.Now(), record.GivenUpSince(now.Add(3*time.Hour))...))
	require.Equal(t, []fleet.Backup{snapshots[4], snapshots[2], snapshots[1]}, listed(t, s, c))
	segments, err := s.Segments(t.Context(), c)
	require.NoError(t, err)
	require.Len(t, segments, 2)

	require.NoError(t, s.Retain(t.Context(), c, 1, time.Now(), record.GivenUpSince(now.Add(4*time.Hour))...))
	require.Equal(t, snapshots[4:], listed(t, s, c))
}
