package operator

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

// strayAfter is far longer than a restore takes from storing its snapshot to being on record.
const strayAfter = 6 * time.Hour

// dropStraySeeds deletes the snapshots of restores that were interrupted, repeated or refused, or that
// lapsed. No certificate names those. The cluster must have a backup of its own.
func (o *Operator) dropStraySeeds(ctx context.Context, c fleet.Cluster) {
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	seeds, err := o.backups.List(ctx, backup.Cluster{Name: c.Spec.Name, UID: backup.Imported})
	for _, seed := range strayAmong(seeds, c, time.Now()) {
		_, unused, unread := o.backups.Seeds(ctx, c.Spec.Name)
		if err = errors.Join(err, unread); slices.Contains(unused, seed.Key) {
			err = errors.Join(err, o.backups.Delete(ctx, seed))
		}
	}
	if err != nil {
		slog.Warn("the snapshot of an unfinished restore could not be deleted", "cluster", c.Spec.Name, "error", err)
	}
}

// strayAmong leaves out those from before the cluster is known to have served, which may be all that is left of an earlier one of its name.
func strayAmong(seeds []fleet.Backup, c fleet.Cluster, now time.Time) []fleet.Backup {
	if len(c.Openings) == 0 || c.Override != nil || c.Generation != c.Opened {
		return nil
	}
	return slices.DeleteFunc(seeds, func(b fleet.Backup) bool {
		return !b.At.After(c.Openings[0].At) || now.Sub(b.At) < strayAfter
	})
}
