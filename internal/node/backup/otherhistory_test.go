package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func doubts(t *testing.T, s *Store, end fleet.Position) bool {
	doubted, err := s.MayEndOtherHistory(t.Context(), Cluster{"shop", "u"}, end)
	require.NoError(t, err)
	return doubted
}

func TestAFindingOfAnotherHistoryStandsUntilARestore(t *testing.T) {
	s, end := open(t, t.TempDir()), fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 9}
	require.False(t, doubts(t, s, end))
	require.NoError(t, s.NoteOtherHistory(t.Context(), Cluster{"shop", "u"}, end))
	require.NoError(t, s.PutRecordCopy(t.Context(), openedOn("u", 2, nil)))
	require.True(t, doubts(t, s, end), "a recovery is nobody's choice")
	require.NoError(t, s.PutBeginning(t.Context(), openedOn("u", 3, &fleet.Backup{Key: "shop/imported/seed"})))
	require.False(t, doubts(t, s, end))
}

func TestWhatAFormerOwnerStoredIsInDoubt(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	original, copied := open(t, dir), open(t, dir)
	original.WriteAs("fleet", "original")
	copied.WriteAs("fleet", "copy")
	require.NoError(t, original.Own(ctx))
	theirs, earlier := archive(t, original, "u", at(0, 0), at(1, 9), 5), time.Now().Add(-time.Minute)
	require.NoError(t, os.Chtimes(filepath.Join(dir, theirs.key(Cluster{"shop", "u"})), earlier, earlier))
	require.NoError(t, original.Claim(ctx, "again"))
	require.False(t, doubts(t, original, theirs.Last), "it has had one owner")

	_, err := copied.MayEndOtherHistory(ctx, Cluster{"shop", "u"}, theirs.Last)
	require.ErrorIs(t, err, ErrNotOwner)
	require.NoError(t, copied.Claim(ctx, "the original is gone"))
	require.True(t, doubts(t, copied, theirs.Last))
	require.False(t, doubts(t, copied, archive(t, copied, "u", at(1, 9), at(1, 12), 6).Last))
	require.False(t, doubts(t, copied, putAt(t, copied, Cluster{"shop", "u"}, 1, 15, nil).Applied))
}
