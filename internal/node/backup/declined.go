package backup

import (
	"context"

	"requorum/internal/core/fleet"
)

// A fleet declines a lost fleet's cluster by deleting the record that stands for it. The note lies among the
// fleet's own objects, since that cluster's are left alone.
func declinedKey(by fleet.ID, c Cluster) string {
	return operatorsPrefix(by) + "declined/" + string(c.Name) + "." + string(c.UID)
}

func (s *Store) noteDeclined(ctx context.Context, by fleet.ID, c Cluster) error {
	return s.writeIfMarked(ctx, declinedKey(by, c), []byte("This fleet has declined that cluster.\n"))
}

// HasDeclined reports whether the store has that note, which outlives the ledger.
func (s *Store) HasDeclined(ctx context.Context, by fleet.ID, c Cluster) (bool, error) {
	objects, err := s.objects(ctx, declinedKey(by, c))
	return objects[declinedKey(by, c)] != nil, err
}
