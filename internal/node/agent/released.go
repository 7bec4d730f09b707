package agent

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
)

// archiveSearch bounds the search of the archive for what became of leases, since the cluster is down meanwhile.
const archiveSearch = 10 * time.Second

// findLostLeases returns what the archive, the source's own log and others show of leases in the entries that an override gives up, or nil.
func (a *agent) findLostLeases(req message.RewriteRequest, dataDir, snapshot string) *etcddir.LostLeases {
	o, cluster := req.Origin, backup.Cluster{Name: req.To.Volume.Cluster(), UID: req.To.UID}
	if req.Kind != fleet.AsSource || o.Revoke == (fleet.Revocation{}) {
		return nil
	}
	path, list := dataDir, etcddir.Leases
	if o.Backup != nil {
		path, list = snapshot, etcddir.SnapshotLeases
	}
	leases, unlisted := list(path, etcddir.LeaseQuery{UpTo: o.Revoke.UpTo})
	remnants, unread := etcddir.RemnantLeaseLogs(dataDir, o.End())
	if err := errors.Join(unlisted, unread); err != nil {
		slog.Warn("not all of the tenant's leases could be read", "volume", req.To.Volume, "err", err)
	}
	found, _ := a.followLeases(a.life, cluster, o.End(), leases.Kept, append(remnants, req.Lost...))
	if req.Restores {
		found.ForgetReleases()
	}
	return found
}

// followLeases reads the archive after the last entry that is kept, and then some logs. It goes on with what
// it could read: an override must work with no store.
func (a *agent) followLeases(ctx context.Context, c backup.Cluster, after fleet.Position, kept []fleet.TenantLease, logs []fleet.LeaseLog) (found *etcddir.LostLeases, unread bool) {
	found = etcddir.NewLostLeases(after, kept...)
	err := a.addArchived(ctx, c, found)
	if err != nil {
		slog.Warn("a lease that was released or granted in lost writes may be missed", "cluster", c.Name, "read through", found.After(), "err", err)
	}
	found.Add(logs...)
	return found, err != nil
}

func (a *agent) addArchived(ctx context.Context, c backup.Cluster, found *etcddir.LostLeases) error {
	if a.ArchiveEvery == 0 || a.BackupURL == "" {
		return nil
	}
	store, err := a.archiveStore()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, archiveSearch)
	defer cancel()
	segments, whole, err := store.SegmentsAfter(ctx, c, found.After())
	if err != nil {
		return err
	}
	err = eachSegment(ctx, store, c, segments, func(_ backup.Segment, contents backup.Contents) error { return found.AddEntries(contents.Entries) })
	if err == nil && !whole {
		return errors.New("a part of the archive is damaged or missing")
	}
	return err
}
