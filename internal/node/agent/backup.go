package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/room"
	"requorum/internal/durable"
	"requorum/internal/node/backup"
	"requorum/internal/node/restoring"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	defaultBackupRate  = 40e6
	defaultBackupsKept = 3
	// vouchTimeout leaves a member the time to raise the alarm, too.
	vouchTimeout = 10 * time.Second
)

func (a *agent) takeBackup(ctx context.Context, req api.BackupRequest) (none fleet.Backup, _ error) {
	p, state, err := a.servingProcess(req.Identity)
	if err != nil {
		return none, err
	}
	_, release, err := a.takeSpool()
	if err != nil {
		return none, err
	}
	defer release()
	a.grant.expire() // a snapshot lasts long, so it gets the newest key
	store, err := a.openStore(ctx)
	if err != nil {
		return none, err
	}
	defer store.Close()
	cluster := backup.Cluster{Name: req.Identity.Volume.Cluster(), UID: req.Identity.UID}
	// A store that can't be listed is tried all the same, unless it may have another history.
	if _, err := readStoreEnd(ctx, store, cluster, volume.DataDir(p.Volume)); isOtherHistory(err) || err != nil && !store.NeverDoubted(ctx, cluster) {
		if errors.Is(err, errUnnoted) && ctx.Err() == nil { // the store may be full
			a.prune(ctx, store.RetainSound, req, time.Now())
		}
		return none, err
	}
	if req.Routine && a.ArchiveEvery > 0 && backup.IsLarge(state.Bytes) {
		// It has no snapshot for most periods, so a count of snapshots would reach back many times too far.
		req.Keep = 1
		now := time.Now()
		if newest, err := standsIn(ctx, store, cluster, state, req.Retain); err != nil {
			return none, err
		} else if newest != nil {
			a.prune(ctx, store.Retain, req, now)
			return *newest, nil
		}
	}
	store.TimeEntriesBy(func(last fleet.Position) backup.TimedEntry { return lastTimed(volume.DataDir(p.Volume), last) })
	taken, err := a.storeSnapshot(ctx, p, state.Bytes, store, cluster, cmp.Or(req.BytesPerSecond, defaultBackupRate))
	if err != nil {
		if fleet.ReasonOf(err) == "" && ctx.Err() == nil { // the store may be full
			a.prune(ctx, store.RetainSound, req, time.Now())
		}
		return none, err
	}
	a.reached("backup: stored")
	a.prune(ctx, store.Retain, req, taken.At)
	return taken, nil
}

// storeSnapshot copies a database to the machine's disk first only if that is cheap, or the only way.
func (a *agent) storeSnapshot(ctx context.Context, p *process, bytes int64, store *backup.Store, to backup.Cluster, bytesPerSecond int64) (none fleet.Backup, _ error) {
	if backup.IsLarge(bytes) || !durable.DiskOf(a.Machine.State()).Takes(bytes, room.Choice) {
		taken, err := a.streamBackup(ctx, p, store, to, bytesPerSecond)
		if !errors.Is(err, errNoStream) || ctx.Err() != nil {
			return taken, err
		}
		slog.Info("a backup is copied to the machine's disk first", "cluster", to.Name, "why", err)
	}
	// Only the upload is throttled. While etcd is being read, it can't reuse the pages that it frees.
	at, err := a.snapshot(ctx, api.SnapshotMember, p, a.spoolPath())
	if err != nil {
		return none, err
	}
	a.reached("backup: copied")
	vouchers, err := a.vouchers(ctx, p)
	if err != nil {
		return none, err
	}
	return store.PutAsOf(ctx, to, a.spoolPath(), at, vouchers, bytesPerSecond)
}

// prune deletes what the request's retention no longer needed at a time.
func (a *agent) prune(ctx context.Context, retain func(context.Context, backup.Cluster, int, time.Time, ...fleet.Gap) error, req api.BackupRequest, at time.Time) {
	cluster := backup.Cluster{Name: req.Identity.Volume.Cluster(), UID: req.Identity.UID}
	// If the cluster went down meanwhile, a plan or a recovery may have named an older backup.
	if _, _, down := a.servingProcess(req.Identity); down != nil {
		slog.Info("old backups are kept until the next one", "cluster", cluster.Name, "why", down)
	} else if err := retain(ctx, cluster, cmp.Or(req.Keep, defaultBackupsKept), at.Add(-req.Retain), req.Spare...); err != nil {
		slog.Warn("can't delete old backups", "cluster", cluster.Name, "err", err)
	}
}

// vouchers refuses if a member's copy differs from another. One that can't say vouches alone.
func (a *agent) vouchers(ctx context.Context, p *process) (fleet.Vouchers, error) {
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	found, err := api.Vouch.Call(ctx, a.members, p.Address.Control, p.Identity())
	if err != nil && fleet.ReasonOf(err) != fleet.Diverged {
		return fleet.Vouchers{Volumes: []fleet.VolumeID{p.Identity().Volume}}, nil
	}
	return found, err
}

// servingProcess refuses a member whose generation may never open, or may have been given up.
func (a *agent) servingProcess(id fleet.Identity) (p *process, state message.MemberState, err error) {
	if p, err = a.processOf(id); err != nil {
		return nil, state, err
	}
	if a.locked(func() { state = p.state }); !state.Serving(p.Identity().Member) {
		return nil, state, fleet.Refuse(fleet.Behind, "member %s is not serving, so it is not backed up", id.Volume)
	}
	return p, state, nil
}

func (a *agent) spoolPath() string { return filepath.Join(a.Machine.State(), "spool") }

// takeSpool returns the path of the agent's one scratch file, so that it holds one copy of a
// database at most.
func (a *agent) takeSpool() (path string, release func(), _ error) {
	if !a.spooling.TryLock() {
		return "", nil, fleet.Refuse(fleet.Busy, "%s is copying another database", a.machine)
	}
	return a.spoolPath(), func() {
		_ = os.RemoveAll(a.spoolPath()) // it may not have been made
		a.spooling.Unlock()
	}, nil
}

// snapshot copies a member's database, and returns the time that the copy shows.
func (a *agent) snapshot(ctx context.Context, call rpc.Method[fleet.Identity, rpc.None], p *process, path string) (at time.Time, _ error) {
	// A connection of its own keeps a large copy from delaying the member's lease and state.
	stream, err := call.Open(ctx, a.snapshots, p.Address.Control, p.Identity())
	if err != nil {
		return at, err
	}
	defer stream.Close()
	at = time.Now() // the reply begins as soon as the member has fixed what it will send
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return at, err
	}
	_, err = io.Copy(durable.NewTrickle(f, diskshare.Awaited), stream)
	return at, errors.Join(err, f.Close())
}

// fetchBackup has no time limit, since the store itself ends a call that makes no progress.
func (a *agent) fetchBackup(ctx context.Context, b fleet.Backup, path string) error {
	store, err := a.openStore(ctx)
	if err != nil {
		return err
	}
	defer store.Close()
	return restoring.FetchBase(ctx, store, b, path)
}
