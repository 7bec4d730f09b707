package ledger

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
)

// lastBackupPrefix and a name have the latest backup that was taken for a deletion. A caller of release ddde32ba does
// not say in its order that it has taken one.
const lastBackupPrefix = "last-backup/"

type lastBackup struct {
	UID fleet.ClusterUID `json:"uid"`
	At  time.Time        `json:"at"`
}

// NoteLastBackup says that one has just ended.
func (s *Store) NoteLastBackup(ctx context.Context, name fleet.ClusterName, uid fleet.ClusterUID) error {
	return update(ctx, s, lastBackupPrefix+string(name), func(last *lastBackup) { *last = lastBackup{uid, time.Now().UTC()} })
}

// LastBackupAt is zero if the cluster has had none.
func (s *Store) LastBackupAt(ctx context.Context, name fleet.ClusterName, uid fleet.ClusterUID) (time.Time, error) {
	last, _, err := get[lastBackup](ctx, s, lastBackupPrefix+string(name))
	if last.UID != uid {
		return time.Time{}, err
	}
	return last.At, err
}
