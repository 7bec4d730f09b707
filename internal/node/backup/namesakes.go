package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// Imported stands in the store for the UID of a cluster that does not exist yet.
const Imported fleet.ClusterUID = "imported"

// Holds reports whether a backup is the cluster's.
func (c Cluster) Holds(b fleet.Backup) bool { return strings.HasPrefix(b.Key, c.prefix()) }

// HighestRevision returns the highest that the store shows of any cluster that has had the name. One that had no backup
// has left its record. If a deleted one's backup can't be read, each of its entries is taken to have made a revision.
func (s *Store) HighestRevision(ctx context.Context, name fleet.ClusterName) (highest fleet.Revision, _ error) {
	holdings, err := s.Holdings(ctx, name)
	for _, h := range holdings {
		if h.Newest != nil {
			highest = max(highest, h.Newest.Revision)
		}
		if h.Copy != nil {
			highest = max(highest, h.Copy.Record.LeastReached()+fleet.Revision(h.unread))
		}
	}
	return highest, err
}

// highestIndex reads the keys of a cluster's snapshots.
func (l listing) highestIndex(c Cluster) (highest fleet.Index) {
	for _, key := range l.snapshots() {
		highest = max(highest, c.appliedIn(key).Index)
	}
	return highest
}

// Erase removes all of a cluster's objects, and counts them. It refuses with NotFound if it has none.
func (s *Store) Erase(ctx context.Context, c Cluster) (int, error) {
	keys, err := s.allKeys(ctx, c)
	if err != nil {
		return 0, err
	} else if len(keys) == 0 {
		return 0, fleet.Refuse(fleet.NotFound, "the backup store has nothing under %s", c.prefix())
	}
	slices.Reverse(keys) // each record before its snapshot, so that half a backup is never offered
	if err := s.remove(ctx, keys...); err != nil {
		return 0, err
	}
	// A deletion takes any 404 for gone, and something in front of the store can give one.
	left, err := s.allKeys(ctx, c)
	if err == nil && len(left) > 0 {
		err = fmt.Errorf("the backup store still lists %d of the objects, such as %s: erase them again", len(left), left[0])
	}
	return len(keys), err
}

// allKeys lists a cluster's backups and its archive, in order.
func (s *Store) allKeys(ctx context.Context, c Cluster) ([]string, error) {
	objects, err := s.list(ctx, c)
	if err != nil {
		return nil, err
	}
	archived, err := s.objects(ctx, c.archivePrefix())
	maps.Copy(objects, archived)
	return slices.Sorted(maps.Keys(objects)), err
}
