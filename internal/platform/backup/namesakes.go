package backup

import (
	"context"
	"maps"
	"net/url"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// Imported stands in the store for the UID of a cluster that does not exist yet.
const Imported fleet.ClusterUID = "imported"

// Holds reports whether a backup is the cluster's.
func (c Cluster) Holds(b fleet.Backup) bool { return strings.HasPrefix(b.Key, c.prefix()) }

// HighestRevision returns the highest that a backup shows of any cluster that has had the name.
func (s *Store) HighestRevision(ctx context.Context, name fleet.ClusterName) (highest fleet.Revision, _ error) {
	objects, err := s.objects(ctx, url.PathEscape(string(name))+"/")
	if err != nil {
		return 0, err
	}
	uids := map[fleet.ClusterUID]bool{}
	for _, key := range objects.snapshots() {
		uids[fleet.ClusterUID(strings.Split(key, "/")[1])] = true
	}
	delete(uids, Imported)
	for uid := range uids {
		newest, err := s.Newest(ctx, Cluster{name, uid})
		if err != nil {
			return 0, err
		} else if newest != nil {
			highest = max(highest, newest.Revision)
		}
	}
	return highest, nil
}

// Erase removes all of a cluster's objects, and counts them. It refuses with NotFound if it has none.
func (s *Store) Erase(ctx context.Context, c Cluster) (int, error) {
	objects, err := s.list(ctx, c)
	if err != nil {
		return 0, err
	}
	archived, err := s.objects(ctx, c.archivePrefix())
	if err != nil {
		return 0, err
	}
	if maps.Copy(objects, archived); len(objects) == 0 {
		return 0, fleet.Refuse(fleet.NotFound, "the backup store has nothing under %s", c.prefix())
	}
	keys := slices.Sorted(maps.Keys(objects))
	slices.Reverse(keys) // each record before its snapshot, so that half a backup is never offered
	return len(keys), s.remove(ctx, keys...)
}
