package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func in(g fleet.Generation, index fleet.Index) fleet.Position { return at(g.FirstTerm(), index) }

func endingOf(t *testing.T, s *Store) Ending {
	a, err := s.Account(t.Context(), Cluster{"shop", "u"})
	require.NoError(t, err)
	e, err := s.Ending(t.Context(), a)
	require.NoError(t, err)
	return e
}

func TestAnEndingShowsWhatLiesPastAGap(t *testing.T) {
	s := open(t, t.TempDir())
	archive(t, s, "u", at(0, 0), at(1, 10), 5)
	archive(t, s, "u", at(1, 10), at(1, 15), 5)
	require.False(t, endingOf(t, s).FallsShort())

	rotten := putAt(t, s, Cluster{"shop", "u"}, 1, 18, nil)
	require.Error(t, s.condemn(t.Context(), rotten))
	require.True(t, endingOf(t, s).FallsShort())

	archive(t, s, "u", at(1, 20), at(1, 30), 25)
	require.EqualValues(t, 20, endingOf(t, s).RevisionsAfter(5))
}

func TestTheStoreAloneNamesTheBaseOfARestoredHistory(t *testing.T) {
	s, ctx := open(t, t.TempDir()), t.Context()
	archive(t, s, "u", at(0, 0), in(1, 30), 25)
	seed := putAt(t, s, Cluster{"shop", Imported}, in(1, 10).Term, 10, nil)
	require.NoError(t, s.PutBeginning(ctx, openedOn("u", 2, &seed)))
	archive(t, s, "u", in(2, 11), in(2, 20), 1e9+4)
	e := endingOf(t, s)
	require.Equal(t, []any{seed.Key, in(2, 20), false}, []any{e.Chain.Base.Key, e.Chain.End(), e.FallsShort()})

	require.NoError(t, s.Delete(ctx, seed))
	e = endingOf(t, s)
	require.True(t, e.FallsShort())
	require.Contains(t, e.Missing(), "lacks the base")
	require.EqualValues(t, 4, e.RevisionsAfter(25))
}

func TestARestoreThatLapsedBeginsNoHistory(t *testing.T) {
	for name, closedAt := range map[string]fleet.Index{"a segment spans its first entry": 10, "none does": 30} {
		s := open(t, t.TempDir())
		archive(t, s, "u", at(0, 0), in(1, closedAt), 8)
		seed := putAt(t, s, Cluster{"shop", Imported}, in(1, 10).Term, 10, nil)
		require.NoError(t, s.PutBeginning(t.Context(), openedOn("u", 2, &seed)))
		archive(t, s, "u", in(1, closedAt), in(3, 40), 12)
		e := endingOf(t, s)
		require.Equal(t, []any{"", false}, []any{e.Chain.Base.Key, e.FallsShort()}, name)
	}
}
