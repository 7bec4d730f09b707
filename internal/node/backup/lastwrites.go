package backup

import (
	"context"
	"fmt"

	"requorum/internal/core/fleet"
)

func (c Cluster) givenUpKey(g fleet.Generation) string {
	return c.keyWith(fmt.Sprint(".given-up-", uint64(g)))
}

// NoteGivenUp says that the store has the last writes of a generation that a restore ended.
func (s *Store) NoteGivenUp(ctx context.Context, c Cluster, g fleet.Generation) error {
	return s.writeIfMarked(ctx, c.givenUpKey(g), []byte("That generation's last writes were stored.\n"))
}

// HasGivenUp reports whether that was noted.
func (s *Store) HasGivenUp(ctx context.Context, c Cluster, g fleet.Generation) (bool, error) {
	objects, err := s.objects(ctx, c.givenUpKey(g))
	return objects[c.givenUpKey(g)] != nil, err
}
