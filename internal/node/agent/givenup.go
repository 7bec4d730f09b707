package agent

import (
	"cmp"
	"context"
	"log/slog"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func (a *agent) storeSealed(ctx context.Context, req api.StoreSealedRequest) (none rpc.None, _ error) {
	s, release, err := a.use(req.Identity.Volume)
	if err != nil {
		return none, err
	}
	defer release()
	// The spool is held within the turn, which goes on if its caller gives up.
	return inTurn(ctx, a, s, false, func() (rpc.None, error) {
		if err := a.archiveUpToSnapshot(ctx, req.Identity); err != nil {
			slog.Warn("the revisions before the last backup may not be restorable", "volume", s.id, "err", err)
		}
		if a.storeHasAll(ctx, s, req.Identity) {
			return none, nil
		}
		spool, release, err := a.takeSpool()
		if err != nil {
			return none, err
		}
		defer release()
		if err := a.snapshotSealed(s, req.Identity, spool); err != nil {
			return none, err
		}
		if _, revision, err := etcddir.ReadSnapshot(spool); err != nil || revision <= req.Stored {
			return none, err
		}
		store, err := a.archiveStore()
		if err == nil {
			_, err = store.PutAsOf(ctx, backup.Cluster{Name: s.id.Cluster(), UID: req.Identity.UID}, spool, req.At, fleet.Vouchers{Volumes: []fleet.VolumeID{s.id}}, 0)
		}
		return none, err
	})
}

// archiveUpToSnapshot takes the archive on to the newest snapshot, from a sealed volume that may be about to be destroyed.
// A leader is asked to do that after a deletion's last backup, but the deletion goes on if none does.
func (a *agent) archiveUpToSnapshot(ctx context.Context, id fleet.Identity) error {
	store, err := a.archiveStore()
	if err != nil || a.ArchiveEvery <= 0 {
		return err
	}
	c := backup.Cluster{Name: id.Volume.Cluster(), UID: id.UID}
	var end storeEnd
	if end.base, end.segments, err = store.Latest(ctx, c); err != nil {
		return err
	}
	start, newest := end.lastSegment(), end.base
	if start.Last.Compare(newest.Applied) >= 0 || !store.NeverDoubted(ctx, c) {
		return nil
	}
	req := api.FillArchiveRequest{UID: id.UID, Volume: id.Volume}
	if len(end.segments) == 0 {
		if start, err = a.startOfEmptyArchive(ctx, store, c, req); err != nil {
			return err
		}
	}
	req.Gap = fleet.ArchiveGap{After: start.Last, Last: newest.Applied, Reached: fleet.Moment{Revision: start.Revision, Time: start.At}, By: newest.At, Reaches: newest.Revision}
	_, err = a.fillArchive(ctx, req)
	return err
}

// startOfEmptyArchive is the oldest snapshot if there are several, since retention may have removed what came before that.
func (a *agent) startOfEmptyArchive(ctx context.Context, store *backup.Store, c backup.Cluster, req api.FillArchiveRequest) (none backup.Segment, _ error) {
	snapshots, err := store.List(ctx, c)
	if err != nil || len(snapshots) == 0 {
		return none, err
	}
	oldest := snapshots[len(snapshots)-1]
	if len(snapshots) > 1 {
		return backup.Segment{Last: oldest.Applied, Revision: oldest.Revision, At: oldest.At}, nil
	}
	log, err := a.openVolumeLog(req)
	return startBeside(oldest, log.Log, fleet.Position{}), err
}

// storeHasAll reports whether a sealed log changes nothing past what the store can restore. That saves a copy of the
// database, for which a cluster that is deleted to free a disk may have no room.
func (a *agent) storeHasAll(ctx context.Context, s *slot, id fleet.Identity) bool {
	store, err := a.archiveStore()
	if err != nil {
		return false
	}
	stored, err := store.Furthest(ctx, backup.Cluster{Name: s.id.Cluster(), UID: id.UID}, nil)
	if err != nil || stored == nil {
		return false
	}
	lock, _, err := a.lockSealed(s, id)
	if err != nil {
		return false
	}
	defer lock.Release()
	log, err := volumeLog(volume.DataDir(s.dir), stored.Last.Index)
	idle := err == nil
	err = log.each(stored.Last, log.Last, func(x etcddir.Excerpt) error {
		idle = idle && x.Idle
		return nil
	})
	return err == nil && idle
}

func (a *agent) snapshotSealed(s *slot, id fleet.Identity, path string) error {
	lock, _, err := a.lockSealed(s, id)
	if err != nil {
		return err
	}
	defer lock.Release()
	data, err := etcddir.Place{Dir: volume.DataDir(s.dir)}.Open(false)
	defer data.Close() //nolint:staticcheck // It is never nil.
	if err != nil {
		return err
	}
	data.UID = id.UID
	return cmp.Or(data.WriteSnapshot(path), lock.Attached())
}
