package backup

import (
	"testing"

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
	require.NoError(t, original.Claim(ctx, "again", fleet.Version02))
	require.False(t, doubts(t, original, at(1, 9)), "it has had one owner")

	_, err := copied.MayEndOtherHistory(ctx, Cluster{"shop", "u"}, at(1, 9))
	require.ErrorIs(t, err, ErrNotOwner)
	theirs := archive(t, original, "u", at(0, 0), at(1, 9), 5)
	require.NoError(t, copied.Claim(ctx, "the original is gone", fleet.Version01))
	original.writer.ownedAt = original.writer.ownedAt.Add(60 * ownerTrusted) // it has yet to notice
	require.NoError(t, original.NoteSameHistory(ctx, Cluster{"shop", "u"}, fleet.Position{}))
	require.True(t, doubts(t, copied, theirs.Last))
	require.NoError(t, copied.NoteSameHistory(ctx, Cluster{"shop", "u"}, fleet.Position{}))
	require.False(t, doubts(t, copied, theirs.Last))
}

func TestWhatAnInstallationStoredItselfIsNotInDoubtAfterAClaimBack(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	original, copied := open(t, dir), open(t, dir)
	original.WriteAs("fleet", "")
	copied.WriteAs("fleet", "copy")
	require.NoError(t, original.Own(ctx))
	own := archive(t, original, "u", at(0, 0), at(1, 9), 5)
	require.NoError(t, copied.Claim(ctx, "a slip", fleet.Version02))
	require.NoError(t, original.Claim(ctx, "it is wanted back", fleet.Version02))
	require.False(t, doubts(t, original, own.Last))

	archive(t, open(t, dir), "u", at(1, 9), at(1, 10), 6)
	require.True(t, doubts(t, original, at(1, 10)), "an earlier release leaves no mark")
	archive(t, original, "u", at(1, 9), at(1, 12), 7)
	require.NoError(t, copied.Claim(ctx, "another slip", fleet.Version02))
	archive(t, copied, "u", at(1, 9), at(1, 12), 7)
	require.NoError(t, original.Claim(ctx, "it is wanted back", fleet.Version02))
	require.True(t, doubts(t, original, at(1, 12)), "the copy has stored that entry too")
}
