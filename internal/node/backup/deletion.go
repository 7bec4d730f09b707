package backup

import (
	"context"

	"requorum/internal/core/fleet"
	"requorum/internal/core/journal"
)

// DeletionNotes says whether the store has been told that a cluster's deletion was ordered, and that it is gone.
type DeletionNotes struct {
	Ordered, Gone bool
	// LastWritesOf is the generation that NoteLastWrites was given, or zero.
	LastWritesOf fleet.Generation
	// entries are those that showed it.
	entries []journal.Entry
}

// DeletionNotes looks for both in one listing, and reads no entry.
func (s *Store) DeletionNotes(ctx context.Context, c Cluster) (DeletionNotes, error) {
	entries, err := s.listJournal(ctx, c)
	told := journal.Replay(entries)
	return DeletionNotes{told.Ordered, told.Gone, told.LastWritesOf, entries}, err
}

// WithdrawDeletion takes those notes back, for a cluster that lives on. In a journal, it leaves any deletion that the
// store has been told of since.
func (s *Store) WithdrawDeletion(ctx context.Context, living fleet.RecordCopy, notes DeletionNotes) error {
	c := clusterIn(living)
	if notes.Gone {
		if err := s.PutRecordCopy(ctx, living); err != nil {
			return err
		}
	}
	if !isJournalled(living, notes.entries) {
		return s.withdrawAsRelease01(ctx, notes)
	}
	text, err := living.Encode()
	if err != nil {
		return err
	}
	return s.addEntry(ctx, c.entryKey(journal.Heading{Number: journal.Next(notes.entries), Version: living.Version, Kind: journal.Kept}, text), text)
}

func (s *Store) withdrawAsRelease01(ctx context.Context, notes DeletionNotes) error {
	var keys []string
	for _, e := range journal.Standing(notes.entries) {
		if e.IsOfDeletion() {
			keys = append(keys, e.Key)
		}
	}
	return s.remove(ctx, keys...)
}
