package backup

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/journal"
)

var journalled = Cluster{"till", "u"}

func told(v fleet.Version, version int64, deleting bool) fleet.RecordCopy {
	c := fleet.NewCluster(journalled.UID, fleet.Spec{Name: journalled.Name})
	c.Generation, c.Opened, c.Deleting = 1, 1, deleting
	return fleet.RecordCopy{Fleet: "fleet", Version: version, Record: c, FleetVersion: v}
}

// readBoth returns what a rebuild and a lost site's restore each find.
func readBoth(t *testing.T, s *Store) (Holding, Remains) {
	held, err := s.Holdings(t.Context(), journalled.Name)
	require.NoError(t, err)
	require.Len(t, held, 1)
	left, err := s.Remains(t.Context(), journalled.Name)
	require.NoError(t, err)
	require.Len(t, left, 1)
	return held[0], left[0]
}

func journalKeys(t *testing.T, s *Store) []string {
	objects, err := s.objects(t.Context(), journalled.keyWith("."))
	require.NoError(t, err)
	return slices.Sorted(maps.Keys(objects))
}

// liveOneLife raises the fleet's version before one of the steps, and checks what each step leaves.
func liveOneLife(t *testing.T, s *Store, raisedAt int) {
	ctx := t.Context()
	withdraw := func(c fleet.RecordCopy) error {
		notes, err := s.DeletionNotes(ctx, journalled)
		require.NoError(t, err)
		require.NoError(t, s.PutSpec(ctx, c))
		return s.WithdrawDeletion(ctx, c, notes)
	}
	record := func(c fleet.RecordCopy) error { return s.PutRecordCopy(ctx, c) }
	spec := func(c fleet.RecordCopy) error { return s.PutSpec(ctx, c) }
	gone := func(c fleet.RecordCopy) error { return s.PutDeletion(ctx, c) }
	for i, step := range []struct {
		tell    func(fleet.RecordCopy) error
		deleted bool
		decided int64
	}{
		{record, false, 0}, {spec, false, 0}, {record, false, 2}, {spec, true, 2}, {withdraw, false, 2},
		{spec, true, 2}, {record, true, 6}, {gone, true, 7}, {withdraw, false, 8}, {gone, true, 9},
	} {
		v := fleet.Version01
		if i >= raisedAt {
			v = fleet.Version02
		}
		require.NoError(t, step.tell(told(v, int64(i), step.deleted)))
		held, left := readBoth(t, s)
		require.Equal(t, step.decided, held.Copy.Version, "raised at %d, step %d", raisedAt, i)
		require.EqualValues(t, i, left.Account.Last().Version, "raised at %d, step %d", raisedAt, i)
		require.Equal(t, step.deleted, held.Deleting || held.Copy.Record.Deleting, "raised at %d, step %d", raisedAt, i)
		require.Equal(t, step.deleted, !left.Survives(), "raised at %d, step %d", raisedAt, i)
	}
}

func TestTheFleetsVersionCanBeRaisedAtAnyStepOfAClustersLife(t *testing.T) {
	for raisedAt := range 11 {
		liveOneLife(t, open(t, t.TempDir()), raisedAt)
	}
}

func TestNoJournalBeginsWhileRelease01MayReadTheStore(t *testing.T) {
	s := open(t, t.TempDir())
	require.NoError(t, s.PutRecordCopy(t.Context(), told(fleet.Version01, 1, false)))
	require.NoError(t, s.PutBeginning(t.Context(), told(fleet.Version01, 1, false)))
	require.NoError(t, s.PutSpec(t.Context(), told(fleet.Version01, 2, true)))
	require.NoError(t, s.PutDeletion(t.Context(), told(fleet.Version01, 3, true)))
	require.Equal(t, []string{"till/u.began-1", "till/u.deleted", "till/u.deleting", "till/u.record", "till/u.spec"}, journalKeys(t, s))
}

func TestAnOperatorThatMissedTheRaiseAddsToTheJournal(t *testing.T) {
	s := open(t, t.TempDir())
	require.NoError(t, s.PutRecordCopy(t.Context(), told(fleet.Version02, 1, false)))
	require.NoError(t, s.PutRecordCopy(t.Context(), told(fleet.Version01, 2, false)))
	held, _ := readBoth(t, s)
	require.EqualValues(t, 2, held.Copy.Version)
}

func TestAnUploadThatArrivesLateReplacesNoLaterRecord(t *testing.T) {
	s := open(t, t.TempDir())
	require.NoError(t, s.PutRecordCopy(t.Context(), told(fleet.Version02, 1, false)))
	key := journalKeys(t, s)[0]
	text, err := s.readAll(t.Context(), key)
	require.NoError(t, err)
	require.NoError(t, s.PutRecordCopy(t.Context(), told(fleet.Version02, 2, false)))
	require.NoError(t, s.write(t.Context(), key, text)) // as when the SDK repeats a request
	held, _ := readBoth(t, s)
	require.EqualValues(t, 2, held.Copy.Version)
}

func TestAWithdrawalLeavesADeletionThatWasOrderedMeanwhile(t *testing.T) {
	s, ctx := open(t, t.TempDir()), t.Context()
	require.NoError(t, s.PutRecordCopy(ctx, told(fleet.Version02, 1, false)))
	require.NoError(t, s.PutSpec(ctx, told(fleet.Version02, 9, true))) // a former site's
	notes, err := s.DeletionNotes(ctx, journalled)
	require.NoError(t, err)
	require.NoError(t, s.PutSpec(ctx, told(fleet.Version02, 3, true)))
	require.NoError(t, s.WithdrawDeletion(ctx, told(fleet.Version02, 2, false), notes))
	held, left := readBoth(t, s)
	require.True(t, held.Deleting)
	require.False(t, left.Survives())
}

func TestARepeatedRecordMendsItsEntryAndAddsNone(t *testing.T) {
	s := open(t, t.TempDir())
	require.NoError(t, s.PutRecordCopy(t.Context(), told(fleet.Version02, 1, false)))
	require.NoError(t, s.write(t.Context(), journalKeys(t, s)[0], []byte("rot")))
	require.NoError(t, s.PutRecordCopy(t.Context(), told(fleet.Version02, 1, false)))
	require.Len(t, journalKeys(t, s), 1)
	held, _ := readBoth(t, s)
	require.NotNil(t, held.Copy)
}

func TestAJournalStaysShortAndKeepsWhatStands(t *testing.T) {
	s := open(t, t.TempDir())
	require.NoError(t, s.PutSpec(t.Context(), told(fleet.Version02, 1, false)))
	for version := range int64(40) {
		require.NoError(t, s.PutRecordCopy(t.Context(), told(fleet.Version02, version, false)))
	}
	entries, err := s.listJournal(t.Context(), journalled)
	require.NoError(t, err)
	require.Less(t, len(entries), 36)
	require.EqualValues(t, 42, journal.Next(entries))
	_, left := readBoth(t, s)
	require.True(t, left.KnowsSpec)
}

func TestAFormerOwnerDoesNotHaveTheLastWordInAJournal(t *testing.T) {
	dir := t.TempDir()
	original, claimer := openAs(t, dir, "fleet", "original"), openAs(t, dir, "fleet", "copy")
	require.NoError(t, original.Claim(t.Context(), "it is new", fleet.Version02))
	require.NoError(t, original.PutRecordCopy(t.Context(), told(fleet.Version02, 1, false)))
	require.NoError(t, claimer.Claim(t.Context(), "the original still runs", fleet.Version02))
	require.ErrorIs(t, original.PutDeletion(t.Context(), told(fleet.Version02, 2, true)), ErrNotOwner)
	_, left := readBoth(t, claimer)
	require.True(t, left.Survives())
}
