package backup

import (
	"context"

	"requorum/internal/core/fleet"
)

// orderedDeleted reports whether a cluster's stored spec is that of a deletion.
func (s *Store) orderedDeleted(ctx context.Context, c Cluster, objects listing) (bool, error) {
	if objects[c.keyWith(specSuffix)] == nil {
		return false, nil
	}
	told, err := readChecked(ctx, s, c.keyWith(specSuffix), fleet.ParseRecordCopy)
	return told != nil && told.Record.Deleting, err
}

// HasDeletion reports whether the store has a note that a cluster is gone.
func (s *Store) HasDeletion(ctx context.Context, c Cluster) (bool, error) {
	objects, err := s.objects(ctx, c.keyWith(deletionSuffix))
	return objects[c.keyWith(deletionSuffix)] != nil, err
}

// WithdrawDeletion replaces that note with the record of a cluster that lives on.
func (s *Store) WithdrawDeletion(ctx context.Context, living fleet.RecordCopy) error {
	if err := s.PutRecordCopy(ctx, living); err != nil {
		return err
	}
	return s.remove(ctx, Cluster{living.Record.Spec.Name, living.Record.UID}.keyWith(deletionSuffix))
}
