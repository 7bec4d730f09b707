package operator

import (
	"context"
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/backup"
)

// fallback returns the snapshot that an override could restore, or nil. That is the cluster's newest backup.
// Until it has one, it is the snapshot that the cluster was imported or restored from.
func fallback(ctx context.Context, store *backup.Store, c fleet.Cluster) (*fleet.Backup, error) {
	own, err := store.Newest(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
	if err != nil || c.Opened == 0 || own != nil && !evidence.Superseded(*own, c.Opened, c.MinRevision) {
		return own, err
	}
	imports := backup.Cluster{Name: c.Spec.Name, UID: backup.Imported}
	var began *fleet.Backup
	if from := c.Origin.Backup; from != nil && c.Generation == c.Opened && imports.Holds(*from) {
		began = from
	} else if own == nil {
		began = c.Spec.Seed
	}
	if began == nil {
		return own, nil
	}
	stored, err := store.List(ctx, imports)
	if err != nil || !slices.ContainsFunc(stored, func(b fleet.Backup) bool { return b.Key == began.Key }) {
		return own, err
	}
	// Its term is another cluster's, or a history's that was given up, and must not outrank a volume.
	offered := *began
	offered.Applied.Term = 0
	return &offered, nil
}
