package agent

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/member"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
)

const (
	// roomToStart is enough for the manifest, the next segments of the log and the database's first commits.
	roomToStart = 4 * walfile.SegmentBytes
	// archivedPatience bounds the wait for the store, which holds the volume's turn.
	archivedPatience = 3 * time.Second
)

// freeBytes is replaced by tests.
var freeBytes = etcddir.FreeBytes

// makeRoom deletes old log from a volume that is too full to start on, since only a member that runs purges its own.
// What the archive lacks goes last: a member that ran with so little room would not hold it either.
// The volume must be locked, and have passed its checks: the log of one that has not may be all that is left of it.
func (a *agent) makeRoom(s *slot, id fleet.Identity, disk fleet.Disk) {
	dir, kept := volume.DataDir(s.dir), member.KeptLogFiles(disk.Bytes)
	if freeBytes(dir) >= roomToStart {
		return
	}
	var archived, unarchived int
	needed, err := a.archiveGoesOnFrom(id, dir, disk)
	if err == nil {
		archived, err = etcddir.DropOldLog(dir, kept, needed)
	}
	if freeBytes(dir) < roomToStart {
		var failed error
		unarchived, failed = etcddir.DropOldLog(dir, kept, math.MaxUint64)
		err = errors.Join(err, failed)
	}
	slog.Warn("the volume is full", "volume", s.id, "log_files_deleted", archived+unarchived, "unarchived", unarchived, "err", err)
}

// archiveGoesOnFrom returns the entry from which the archive may still need a volume's log.
func (a *agent) archiveGoesOnFrom(id fleet.Identity, dataDir string, disk fleet.Disk) (fleet.Index, error) {
	if a.ArchiveEvery <= 0 || a.BackupURL == "" {
		return math.MaxUint64, nil
	}
	store, err := a.archiveStore()
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(a.life, archivedPatience)
	defer cancel()
	cluster := backup.Cluster{Name: id.Volume.Cluster(), UID: id.UID}
	log, err := etcddir.LogFrom(dataDir, 0) // a start has read only its recent part
	if err != nil {
		return 0, err
	}
	joins := func(end fleet.Position) bool {
		return log.Has(end) || end.Index > disk.Commit.Index && end.Compare(disk.Commit) > 0
	}
	newest, segments, err := store.Latest(ctx, cluster)
	if n := len(segments); err != nil {
		return 0, err
	} else if n > 0 && joins(segments[n-1].Last) {
		return segments[n-1].Last.Index, nil
	}
	if newest.Key == "" || !joins(newest.Applied) {
		return 0, nil
	}
	return newest.Applied.Index, nil
}
