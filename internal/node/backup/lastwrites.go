package backup

import (
	"context"
	"time"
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
