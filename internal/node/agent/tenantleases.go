package agent

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

// keySearch bounds the search for leases' keys, since a person waits for it.
const keySearch = 10 * time.Second

// readLeases does not take the volume's turn: a seal must never wait for a person's question.
func (a *agent) readLeases(ctx context.Context, req api.ReadLeasesRequest) (fleet.TenantLeases, error) {
	found, err := a.readSourceLeases(ctx, req)
	if err == nil && req.After != (fleet.Position{}) {
		cluster := backup.Cluster{Name: req.Volume.Cluster(), UID: req.UID}
		lost, unread := a.followLeases(ctx, cluster, req.After, found.Kept, req.Lost)
		lost.Describe(&found, req.UpTo)
		found.Unread = unread
	}
	return found, err
}

func (a *agent) readSourceLeases(ctx context.Context, req api.ReadLeasesRequest) (none fleet.TenantLeases, _ error) {
	if req.Backup != nil {
		return a.readBackupLeases(ctx, *req.Backup, req.UpTo)
	}
	s, release, err := a.use(req.Volume)
	if err != nil {
		return none, err
	}
	defer release()
	if !Owns(a.glance(s).manifest, req.VolumeRef) {
		return none, fleet.Refuse(fleet.Mismatch, "%s does not have the data of %s", a.machine, req.Volume)
	}
	return etcddir.Leases(volume.DataDir(s.dir), etcddir.LeaseQuery{UpTo: req.UpTo, Until: time.Now().Add(keySearch), Tail: req.Tail})
}

func (a *agent) readBackupLeases(ctx context.Context, b fleet.Backup, upTo time.Duration) (none fleet.TenantLeases, _ error) {
	spool, release, err := a.takeSpool()
	if err != nil {
		return none, err
	}
	defer release()
	if err := a.fetchBackup(ctx, b, spool); err != nil {
		return none, err
	}
	return etcddir.SnapshotLeases(spool, etcddir.LeaseQuery{UpTo: upTo, Until: time.Now().Add(keySearch)})
}
