package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAChainGoesRoundADamagedSegmentOrEndsBeforeIt(t *testing.T) {
	dir, c, ctx := t.TempDir(), Cluster{"shop", "u"}, t.Context()
	s := open(t, dir)
	put := func(after, last fleet.Index) {
		require.NoError(t, s.PutSegment(ctx, c, &Segment{After: at(min(fleet.Term(after), 1), after), Last: at(1, last)}, Contents{}))
	}
	chain := func() []Segment {
		found, err := s.ChainFrom(ctx, c, fleet.Backup{})
		require.NoError(t, err)
		return found.Segments
	}
	put(0, 10)
	put(10, 20)
	bad := chain()[1]
	path := filepath.Join(dir, bad.key(c))
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, make([]byte, len(sound)), 0o600))
	_, err = s.ReadSegment(ctx, c, bad)
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(err))

	furthest, err := s.Furthest(ctx, c, nil)
	require.NoError(t, err)
	require.Equal(t, at(1, 10), furthest.Last, "mirrors may have the rest")
	put(10, 25)
	require.Len(t, chain(), 2)
	require.Equal(t, at(1, 25), chain()[1].Last)

	require.NoError(t, os.WriteFile(path, sound, 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Minute)))
	require.Equal(t, bad, chain()[1], "it has been put back")

	putAt(t, s, c, 1, 30, []byte("a snapshot"))
	require.NoError(t, s.Retain(ctx, c, 1, time.Now()))
	left, err := s.objects(ctx, c.archivePrefix())
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAnEraNamesTheTimesThatCannotBeRestored(t *testing.T) {
	s, c := open(t, t.TempDir()), Cluster{"shop", "u"}
	second := func(n int64) time.Time { return time.Unix(1e9+n, 0).UTC() }
	for _, g := range []Segment{
		{Last: at(1, 10), At: second(10), Untimed: fleet.Interval{To: second(8)}},
		{After: at(1, 10), Last: at(1, 20), At: second(20), Untimed: fleet.Interval{To: second(15)}},
		{After: at(1, 20), Last: at(1, 30), At: second(30)},
		{After: at(1, 30), Last: at(1, 40), At: second(40), Untimed: fleet.Interval{From: second(33), To: second(37)}},
	} {
		require.NoError(t, s.PutSegment(t.Context(), c, &g, Contents{}))
	}
	segments, err := s.Segments(t.Context(), c)
	require.NoError(t, err)
	eras := chains([]fleet.Backup{{Key: "a", Applied: at(1, 25), At: second(25)}}, segments).Eras()
	require.Len(t, eras, 1)
	require.Equal(t, []fleet.Interval{{From: second(10), To: second(15)}, {From: second(33), To: second(37)}}, eras[0].Untimed)
}
