package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestASeedStaysForTheWholeRetention(t *testing.T) {
	s, c, seeds := open(t, t.TempDir()), Cluster{"shop", "u"}, Cluster{"shop", Imported}
	seed := putAt(t, s, seeds, 1, 10, nil)
	givenUp := putAt(t, s, c, in(1, 0).Term, 30, nil)
	require.NoError(t, s.PutBeginning(t.Context(), openedOn("u", 2, &seed)))
	first := putAt(t, s, c, in(2, 0).Term, 20, nil)
	after := func(since time.Time, spared ...fleet.Gap) []fleet.Backup {
		require.NoError(t, s.RetainSeeds(t.Context(), c, nil, since, spared...))
		return listed(t, s, seeds)
	}
	require.NotEmpty(t, after(givenUp.At))
	require.NotEmpty(t, after(first.At, fleet.Gap{After: 1, Before: 3}))
	require.Empty(t, after(first.At))
}

func TestEraseTakesAClustersSeedsAndNoNamesakes(t *testing.T) {
	s, ctx, seeds := open(t, t.TempDir()), t.Context(), Cluster{"shop", Imported}
	own, others, pending := putAt(t, s, seeds, 1, 1, nil), putAt(t, s, seeds, 1, 2, nil), putAt(t, s, seeds, 1, 3, nil)
	require.NoError(t, s.PutBeginning(ctx, openedOn("u", 2, &own)))
	require.NoError(t, s.PutRecordCopy(ctx, openedOn("other", 2, &others)))
	putDeleted(t, s, openedOn("u", 3, nil))
	require.NoError(t, os.Remove(filepath.Join(s.dir, own.Key+recordSuffix))) // a deletion that failed halfway

	require.ErrorContains(t, s.CheckNoDeletedBase(ctx, "shop"), "--uid u ")
	_, err := s.Erase(ctx, Cluster{"shop", "u"})
	require.NoError(t, err)
	require.NoFileExists(t, filepath.Join(s.dir, own.Key))
	require.NoError(t, s.CheckNoDeletedBase(ctx, "shop"))
	inUse, unused, err := s.Seeds(ctx, "shop")
	require.NoError(t, err)
	require.Equal(t, [][]string{{others.Key}, {pending.Key}}, [][]string{inUse, unused})
}
