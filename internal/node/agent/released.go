package agent

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/platform/backup"
)

// releaseSearch bounds the search of the archive for released leases, since the cluster is down meanwhile.
const releaseSearch = 10 * time.Second

// findReleases returns what the archive and the source's own log show of the leases that an override would
// revive, or nil. It goes on with what it could read: an override must work with no store.
func (a *agent) findReleases(id fleet.Identity, dataDir string, t etcddir.Target) *etcddir.Releases {
	o, cluster := t.Origin, backup.Cluster{Name: id.Volume.Cluster(), UID: id.UID}
	// A restore asks for the leases of its moment, and an imported snapshot is of another history.
	if t.Kind != fleet.AsSource || o.Revoke == (fleet.Revocation{}) || o.FromArchive() || o.Backup != nil && !cluster.Holds(*o.Backup) {
		return nil
	}
	kept, path, list := o.Log.Last, dataDir, etcddir.Leases
	if o.Backup != nil {
		kept, path, list = o.Backup.Applied, t.Snapshot, etcddir.SnapshotLeases
	}
	leases, err := list(path, etcddir.LeaseQuery{UpTo: o.Revoke.UpTo})
	if err == nil && leases.KeptCount == 0 && len(o.Tail) == 0 {
		return nil
	}
	found := etcddir.NewReleases(kept, leases.Kept...)
	if err := errors.Join(a.addArchived(cluster, found), found.AddRemnants(dataDir)); err != nil {
		slog.Warn("a long lease that was released may come back", "cluster", cluster.Name, "read through", found.After(), "err", err)
	}
	return found
}

func (a *agent) addArchived(c backup.Cluster, found *etcddir.Releases) error {
	if a.ArchiveEvery == 0 {
		return nil
	}
	store, err := a.archiveStore()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(a.life, releaseSearch)
	defer cancel()
	segments, err := store.Segments(ctx, c)
	if err != nil {
		return err
	}
	segments = slices.DeleteFunc(segments, func(g backup.Segment) bool { return g.Last.Compare(found.After()) <= 0 })
	return eachSegment(ctx, store, c, segments, func(_ backup.Segment, contents backup.Contents) error { return found.Add(contents.Entries) })
}
