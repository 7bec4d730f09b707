package backup

import (
	"context"
	"fmt"
	"time"

	"requorum/internal/core/fleet"
)

// lastBackupSuffix follows CLUSTER/UID, and has the time at which a backup for its deletion ended.
const lastBackupSuffix = ".last-backup"

// NoteLastBackup says that one just has.
func (s *Store) NoteLastBackup(ctx context.Context, c Cluster) error {
	return s.writeIfMarked(ctx, c.keyWith(lastBackupSuffix), []byte(time.Now().UTC().Format(time.RFC3339)))
}

// LastBackupAt is zero unless the store shows one.
func (s *Store) LastBackupAt(ctx context.Context, c Cluster) time.Time {
	text, _ := s.readAll(ctx, c.keyWith(lastBackupSuffix))
	at, _ := time.Parse(time.RFC3339, string(text))
	return at
}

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
