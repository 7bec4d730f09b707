package backup

import (
	"context"

	"requorum/internal/core/fleet"
)

// orderSuffix names the note that a deletion was ordered, which no late upload of an earlier spec can replace.
const orderSuffix = ".deleting"

// orderedDeleted reports whether a cluster has that note, or its stored spec is that of a deletion, which is all that an earlier release leaves.
func (s *Store) orderedDeleted(ctx context.Context, c Cluster, objects listing) (bool, error) {
	if objects[c.keyWith(orderSuffix)] != nil {
		return true, nil
	} else if objects[c.keyWith(specSuffix)] == nil {
		return false, nil
	}
	told, err := readChecked(ctx, s, c.keyWith(specSuffix), fleet.ParseRecordCopy)
	return told != nil && told.Record.Deleting, err
}

// DeletionNotes says whether the store has a note that a cluster's deletion was ordered, and one that it is gone.
type DeletionNotes struct{ Ordered, Gone bool }

// DeletionNotes looks for both in one listing.
func (s *Store) DeletionNotes(ctx context.Context, c Cluster) (DeletionNotes, error) {
	objects, err := s.objects(ctx, c.keyWith(".delet"))
	return DeletionNotes{Ordered: objects[c.keyWith(orderSuffix)] != nil, Gone: objects[c.keyWith(deletionSuffix)] != nil}, err
}

// WithdrawDeletion removes those notes of a cluster that lives on. Its record replaces the one that it is gone.
func (s *Store) WithdrawDeletion(ctx context.Context, living fleet.RecordCopy, notes DeletionNotes) error {
	c := Cluster{living.Record.Spec.Name, living.Record.UID}
	var keys []string
	if notes.Gone {
		if err := s.PutRecordCopy(ctx, living); err != nil {
			return err
		}
		keys = append(keys, c.keyWith(deletionSuffix))
	}
	if notes.Ordered {
		keys = append(keys, c.keyWith(orderSuffix))
	}
	return s.remove(ctx, keys...)
}
