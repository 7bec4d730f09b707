package backup

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// putSegments archives the entries after one index up to another, one in each segment. Each makes a revision.
func putSegments(t testing.TB, s *Store, c Cluster, after, last fleet.Index) {
	for i := after; i < last; i++ {
		require.NoError(t, s.PutSegmentOn(t.Context(), c, 0, &Segment{After: at(1, i), Last: at(1, i+1), Revision: fleet.Revision(i + 1), At: time.Now()}, Contents{}))
	}
}

// spanContract is what every kind of store must do with a part of a long archive.
func spanContract(t *testing.T, s *Store) {
	c, ctx := Cluster{"long", "u"}, t.Context()
	putSegments(t, s, c, 0, 40)
	for in, want := range map[span]int{
		{after: c.archiveKeyAt(at(1, 31))}: 10, {before: c.archiveKeyAt(at(1, 21))}: 20,
		{after: c.archiveKeyAt(at(1, 11)), before: c.archiveKeyAt(at(1, 21)), limit: 4}: 4, {after: c.archiveKeyAt(at(2, 1))}: 0,
	} {
		in.prefix = c.archivePrefix()
		found, err := s.objectsIn(ctx, in)
		require.NoError(t, err)
		require.Len(t, found, want, in)
	}
	putAt(t, s, c, 1, 20, []byte("a snapshot"))
	require.NoError(t, s.Retain(ctx, c, 1, time.Now()))
	newest := putAt(t, s, c, 1, 50, []byte("a snapshot"))
	base, left, err := s.Latest(ctx, c)
	require.NoError(t, err)
	require.Equal(t, newest, base)
	require.Len(t, left, 20, "the archive ends before the snapshot")
	require.Equal(t, at(1, 20), left[0].After)
	erased, err := s.Erase(ctx, c)
	require.NoError(t, err)
	require.Equal(t, 24, erased)
}

func TestALongArchiveTakesNoMoreListingsThanAShortOne(t *testing.T) {
	pages := func(between fleet.Index) map[string]int {
		f, c, ctx := newFaultyS3(t), Cluster{"shop", "u"}, t.Context()
		s := open(t, "s3://bucket/prod"+f.query)
		putSegments(t, s, c, 0, between+10)
		putAt(t, s, c, 1, 5, nil)
		since := time.Now()
		newest, err := s.put(ctx, c, record{Backup: fleet.Backup{Applied: at(1, between+5), Revision: fleet.Revision(between + 5), At: since.Add(time.Second).UTC()}}, bytes.NewReader(nil))
		require.NoError(t, err)
		counts, second := map[string]int{}, func(_ any, err error) error { return err }
		count := func(name string, call func() error) {
			f.set(func(_ http.ResponseWriter, r *http.Request) bool {
				if r.URL.Query().Has("list-type") {
					counts[name]++
				}
				return false
			})
			require.NoError(t, call(), name)
		}
		count("a check", func() error { return second(s.ChainFrom(ctx, c, newest)) })
		count("a rebuild", func() error { return second(s.Furthest(ctx, c, nil)) })
		count("a restore", func() error { return second(s.ChainTo(ctx, c, nil, fleet.Moment{Revision: newest.Revision + 1})) })
		count("an election", func() error { _, _, err := s.Latest(ctx, c); return err })
		count("pruning", func() error { return s.Retain(ctx, c, 1, since) })
		f.set(nil)
		return counts
	}
	require.Equal(t, pages(10), pages(100))
}

func TestAnOwnerUploadsWithNoListing(t *testing.T) {
	f := newFaultyS3(t)
	s := openAs(t, "s3://bucket"+f.query, "fleet", "here")
	require.NoError(t, s.Claim(t.Context(), "", fleet.Version02))
	s.writer.ownedAt = time.Now().Add(-2 * ownerTrusted)
	f.set(answer(always, "", "list-type"))
	require.NoError(t, s.PutSegmentOn(t.Context(), Cluster{"shop", "u"}, 0, &Segment{Last: at(1, 1), At: time.Now()}, Contents{}))
}
