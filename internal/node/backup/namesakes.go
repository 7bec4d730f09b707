package backup

import (
	"context"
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
