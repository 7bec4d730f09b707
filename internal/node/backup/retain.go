package backup

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// Retain deletes what is needed neither for the keep freshest snapshots, nor to restore any moment since a time. It always
// keeps one, and all of the spared generations. It reads no snapshot, so the freshest must be from after that time, or be known to be sound.
func (s *Store) Retain(ctx context.Context, c Cluster, keep int, since time.Time, spared ...fleet.Gap) error {
	snapshots, err := s.List(ctx, c)
	oldest := oldestNeeded(snapshots, keep, since)
	if oldest < 0 { // otherwise no older record matters, read or not
		return err
	}
	// It is named, and not counted, since another snapshot may come at any moment.
	return s.pruneBefore(ctx, c, snapshots[oldest], spared)
}

// RetainSound is Retain for when no new snapshot could be stored. It reads those that it keeps until one proves sound.
func (s *Store) RetainSound(ctx context.Context, c Cluster, keep int, since time.Time, spared ...fleet.Gap) error {
	snapshots, err := s.List(ctx, c)
	oldest := oldestNeeded(snapshots, keep, since)
	if oldest < 0 {
		return err
	}
	stale, err := s.objectsIn(ctx, span{prefix: c.archivePrefix(), before: c.archiveKeyAt(snapshots[oldest].Applied), limit: 1})
	if oldest == len(snapshots)-1 && len(stale) == 0 {
		return err
	}
	for i, b := range snapshots {
		err = s.check(ctx, b, func(ctx context.Context) (download, error) { return s.download(ctx, b, io.Discard) })
		if err == nil {
			return s.pruneBefore(ctx, c, snapshots[max(i, oldest)], spared)
		} else if fleet.ReasonOf(err) != fleet.Damaged && !errors.Is(err, ErrUnreadable) {
			break
		}
	}
	return err
}

// oldestNeeded is negative if all is needed. The moments just after a time are replayed from the last snapshot before it, or from nothing.
func oldestNeeded(snapshots []fleet.Backup, keep int, since time.Time) int {
	base := slices.IndexFunc(snapshots, func(b fleet.Backup) bool { return !b.At.After(since) })
	if base < 0 || len(snapshots) < keep {
		return -1
	}
	return max(base, keep-1)
}

func (s *Store) pruneBefore(ctx context.Context, c Cluster, oldest fleet.Backup, spared []fleet.Gap) error {
	spare := func(at fleet.Position) bool {
		return slices.ContainsFunc(spared, func(gap fleet.Gap) bool { return gap.Has(at.Term.Generation()) })
	}
	return errors.Join(s.pruneSnapshots(ctx, c, oldest, spare), s.pruneArchive(ctx, c, oldest, spare))
}

const (
	// cheapBytes is a database so small that its snapshot is never worth saving.
	cheapBytes = 64 << 20
	// segmentCost is what one more object costs a restore, as bytes: a round trip of 20 ms, 16 at once, at 85 MB/s.
	segmentCost = 100 << 10
)

// IsLarge reports whether the archive of a database of so many bytes may stand in for its snapshots.
func IsLarge(databaseBytes int64) bool { return databaseBytes >= cheapBytes }

// Outweighs reports whether a new snapshot of so many bytes would restore sooner than the chain's segments replay.
func (c Chain) Outweighs(databaseBytes int64) bool {
	var cost int64
	for _, g := range c.Segments {
		cost += g.Bytes + segmentCost
	}
	return !IsLarge(databaseBytes) || cost >= databaseBytes
}
