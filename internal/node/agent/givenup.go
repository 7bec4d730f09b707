package agent

import (
	"cmp"
	"context"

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
