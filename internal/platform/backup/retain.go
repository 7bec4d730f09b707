package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// Retain deletes what is needed neither for the keep freshest snapshots, nor to restore any moment since a time.
// Call it after a Put, as Prune.
func (s *Store) Retain(ctx context.Context, c Cluster, keep int, since time.Time) error {
	snapshots, err := s.List(ctx, c)
	if err != nil {
		return err
	}
	// The moments just after that time are replayed from the last snapshot before it, or from nothing.
	needed := len(snapshots) + 1
	if base := slices.IndexFunc(snapshots, func(b fleet.Backup) bool { return !b.At.After(since) }); base >= 0 {
		needed = base + 1
	}
	keep = max(keep, needed)
	return errors.Join(s.Prune(ctx, c, keep), s.PruneArchive(ctx, c, keep))
}

const (
	// cheapBytes is a database so small that its snapshot is never worth saving.
	cheapBytes = 64 << 20
	// segmentCost is what one more object costs a restore, as bytes: a round trip of 20 ms, 16 at once, at 85 MB/s.
	segmentCost = 100 << 10
)

// Outweighs reports whether a new snapshot of so many bytes would restore sooner than the chain's segments replay.
func (c Chain) Outweighs(databaseBytes int64) bool {
	var cost int64
	for _, g := range c.Segments {
		cost += g.Bytes + segmentCost
	}
	return databaseBytes < cheapBytes || cost >= databaseBytes
}
