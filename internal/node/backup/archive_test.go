package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func at(term fleet.Term, index fleet.Index) fleet.Position {
	return fleet.Position{Term: term, Index: index}
}

// archiveContract is what every kind of store must do with segments.
func archiveContract(t *testing.T, s *Store) {
	c, ctx := Cluster{"archived", "u"}, t.Context()
	contents := Contents{Entries: [][]byte{[]byte("an entry")}}
	for i := range fleet.Index(3) {
		require.NoError(t, s.PutSegment(ctx, c, &Segment{After: at(1, 10*i), Last: at(1, 10*i+10), At: time.Now()}, contents))
	}
	putAt(t, s, c, 1, 15, []byte("a snapshot"))
	require.NoError(t, s.Retain(ctx, c, 1, time.Now()))
	left, err := s.Segments(ctx, c)
	require.NoError(t, err)
	require.Len(t, left, 2, "the segment that the snapshot falls in is kept")
	got, err := s.ReadSegment(ctx, c, left[0])
	require.NoError(t, err)
	require.Equal(t, contents, got)
	all, err := s.objects(ctx, "")
	require.NoError(t, err)
	require.NotContains(t, all, left[0].key(c))
	erased, err := s.Erase(ctx, c)
	require.NoError(t, err)
	require.Equal(t, 4, erased)
}

func TestHistoryCrossesNeitherAGapNorAnOverride(t *testing.T) {
	segments := []Segment{
		{Last: at(2, 10), Revision: 5},
		{After: at(2, 8), Last: at(3, 20), Revision: 15}, // a new leader repeats two entries
		{After: at(3, 30), Last: at(3, 40), Revision: 35},
		{After: at(9, 12), Last: at(9, 25), Revision: 1010}, // an override went back to entry 10
	}
	h := chains([]fleet.Backup{{Key: "a", Applied: at(3, 32), Revision: 27}, {Key: "b", Applied: at(9, 12), Revision: 1000}}, segments)
	for revision, want := range map[fleet.Revision][]Segment{3: segments[:1], 15: segments[:2], 27: {}, 28: segments[2:3], 1005: segments[3:]} {
		chain, err := h.To(fleet.Moment{Revision: revision})
		require.NoError(t, err, revision)
		require.Equal(t, want, chain.Segments, revision)
	}
	for _, revision := range []fleet.Revision{16, 26, 36, 999, 1011} {
		_, err := h.To(fleet.Moment{Revision: revision})
		require.Equal(t, fleet.Empty, fleet.ReasonOf(err), revision)
	}
	require.Len(t, h.Eras(), 3)
}

func TestAKeyEncryptsAndAWrongOneCondemnsNothing(t *testing.T) {
	dir, keyFile, out := t.TempDir(), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "out")
	location, c := "file://"+dir+"?key="+keyFile, Cluster{"shop", "u"}
	s, bare := open(t, location), open(t, dir)
	require.Equal(t, ID("file://"+dir), ID(location))
	newKey := func() string {
		key, err := age.GenerateX25519Identity()
		require.NoError(t, err)
		return key.String() + "\n"
	}
	use := func(keys string) { require.NoError(t, os.WriteFile(keyFile, []byte(keys), 0o600)) }
	fetches := func(b fleet.Backup, want []byte) {
		require.NoError(t, s.Fetch(t.Context(), b, out))
		got, err := os.ReadFile(out)
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, got))
	}
	require.ErrorIs(t, s.PutSegment(t.Context(), c, &Segment{}, Contents{}), os.ErrNotExist, "nothing is written in the clear")

	first := newKey()
	use(first)
	archiveContract(t, s)
	fetches(putAt(t, bare, c, 1, 1, []byte("from before the key")), []byte("from before the key"))
	var b fleet.Backup
	var content []byte
	for _, size := range []int{ageChunkBytes - 1, ageChunkBytes, ageChunkBytes + 1, 3 * ageChunkBytes} {
		content = bytes.Repeat([]byte("s"), size)
		b = putAt(t, s, c, 1, fleet.Index(size), content)
		stored, err := os.ReadFile(filepath.Join(dir, b.Key))
		require.NoError(t, err)
		require.False(t, bytes.Contains(stored, content[:16]))
		fetches(b, content)
	}
	use(newKey())
	require.ErrorContains(t, s.Fetch(t.Context(), b, out), "no key in")
	require.ErrorContains(t, bare.Fetch(t.Context(), b, out), "is encrypted")
	require.NoFileExists(t, out)
	require.Len(t, listed(t, bare, c), 5)
	use(newKey() + first)
	fetches(b, content)

	for _, query := range []string{"?key=", "?key=relative", "?keyfile=/k"} {
		_, err := Open(t.Context(), "file://"+dir+query)
		require.Equal(t, fleet.Invalid, fleet.ReasonOf(err), query)
	}
}

func TestEveryMomentOfTheRetentionStaysRestorable(t *testing.T) {
	s, c, ctx := open(t, t.TempDir()), Cluster{"shop", "u"}, t.Context()
	hour := func(n fleet.Index) time.Time { return time.Unix(1e9, 0).UTC().Add(time.Duration(n) * time.Hour) }
	for i := range fleet.Index(6) {
		require.NoError(t, s.PutSegment(ctx, c, &Segment{After: at(min(fleet.Term(i), 1), 10*i), Last: at(1, 10*i+10), At: hour(i + 1)}, Contents{}))
		_, err := s.put(ctx, c, record{Backup: fleet.Backup{Applied: at(1, 10*i+10), Bytes: 1, At: hour(i + 1)}}, bytes.NewReader([]byte{0}))
		require.NoError(t, err)
	}
	for _, step := range []struct {
		keep            int
		since           time.Time
		snapshots, logs int
	}{{1, hour(0), 6, 6}, {5, hour(6), 5, 4}, {1, hour(3).Add(time.Minute), 4, 3}, {1, hour(6), 1, 0}} {
		require.NoError(t, s.Retain(ctx, c, step.keep, step.since))
		segments, err := s.Segments(ctx, c)
		require.NoError(t, err)
		require.Equal(t, []int{step.snapshots, step.logs}, []int{len(listed(t, s, c)), len(segments)})
		history, err := s.History(ctx, c, nil)
		require.NoError(t, err)
		_, err = history.To(fleet.Moment{Time: step.since})
		require.NoError(t, err)
	}
}

func TestTheNewestRevisionTakesEverySegment(t *testing.T) {
	segments := []Segment{{Last: at(2, 10), Revision: 5}, {After: at(2, 10), Last: at(2, 20), Revision: 5}}
	for revision, want := range map[fleet.Revision]int{4: 1, 5: 2} {
		chain, err := chains(nil, segments).To(fleet.Moment{Revision: revision})
		require.NoError(t, err)
		require.Equal(t, []any{segments[:want], want == 2}, []any{chain.Segments, chain.Newest})
	}
}
