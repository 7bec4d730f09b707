package member

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/pace"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
)

// etcd deletes the log before a mark but for a few files, which a bulk load fills between two rounds of the
// archive. So every member, as any may come to lead, holds back what the archive lacks, while its volume has room.
const (
	// holdFor is how long the log is held by a member that has had no word of an archive. There may be none.
	holdFor = 2 * time.Minute
	// purgeEvery is etcd's own period. It is too long for a volume that has less than amplyFree to spare.
	purgeEvery = 30 * time.Second
	amplyFree  = 2 << 30
)

// logMoment is a time, and how much log the process had written by then.
type logMoment struct {
	at      time.Time
	written int64
}

func logNow() logMoment { return logMoment{time.Now(), int64(logBytes().GetGauge().GetValue())} }

type heldMark struct {
	release func() error
	// through is an entry after which nothing goes with it.
	through fleet.Index
	logMoment
}

// heldMarks are the places before which etcd has done with the log, oldest first.
type heldMarks struct {
	mu    sync.Mutex
	marks []heldMark
	// archived is the last entry that the archive is known to have, once it is known that there is one.
	archived *fleet.Index
}

func (h *heldMarks) add(mark heldMark) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.marks = append(h.marks, mark)
}

// hear takes word of the archive, from the member's agent or its leader. With nil there is none.
func (h *heldMarks) hear(archived *fleet.Index) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if archived != nil && (h.archived == nil || *archived > *h.archived) {
		h.archived = archived
	}
}

// word returns what it knows of the archive, and whether any log is held.
func (h *heldMarks) word() (archived *fleet.Index, holds bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.archived, len(h.marks) > 0
}

func (m *member) noteArchived(_ context.Context, req api.ArchivedRequest) (none api.ArchivedReply, _ error) {
	if err := m.expectBooted(req.Identity); err != nil {
		return none, err
	}
	m.log.Load().held.hear(&req.Through)
	m.node.port.laps.hearArchived(req.Identity.Generation(), req.Through)
	heard, _ := m.log.Load().held.word()
	return api.ArchivedReply{Through: *heard}, nil
}

// holdEarlier locks the files that an earlier process may have been holding back. It must be called before
// the first purge. Their time begins afresh: a member that is down archives nothing.
func (h *heldMarks) holdEarlier(dataDir string, now logMoment) error {
	files, err := walfile.LogFiles(dataDir)
	if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	var after int64 // the bytes held after this file
	for _, file := range slices.Backward(files) {
		f, err := fileutil.TryLockFile(file.Path, os.O_WRONLY, fileutil.PrivateFileMode)
		if errors.Is(err, fileutil.ErrLocked) { // etcd needs it, and will Release it
			continue
		} else if err != nil {
			return err
		}
		h.marks = slices.Insert(h.marks, 0, heldMark{f.Close, file.Next, logMoment{now.at, now.written - after}})
		info, err := f.Stat()
		if err != nil {
			return err
		}
		after += info.Size()
	}
	return nil
}

// releaseDue lets go of the marks that are held no longer.
func (h *heldMarks) releaseDue(now logMoment, spare int64) (err error) {
	for _, mark := range h.takeDue(now, spare) {
		err = errors.Join(err, mark.release())
	}
	return err
}

// takeDue gives the log at most half of the spare bytes.
func (h *heldMarks) takeDue(now logMoment, spare int64) (due []heldMark) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for ; len(h.marks) > 0; h.marks = h.marks[1:] {
		oldest := h.marks[0]
		needed := now.at.Sub(oldest.at) < holdFor
		if h.archived != nil {
			needed = oldest.through > *h.archived
		}
		if needed && now.written-oldest.written < spare/2 {
			break
		}
		due = append(due, oldest)
	}
	return due
}

// Release is left to releaseLog. Until then the files stay locked, and a purge stops at them.
func (l *mirroredLog) Release(snapshot *raftpb.Snapshot) error {
	mark := &raftpb.Snapshot{Metadata: snapshot.GetMetadata()}
	l.held.add(heldMark{func() error { return l.Storage.Release(mark) }, fleet.Index(mark.GetMetadata().GetIndex()), logNow()})
	return nil
}

// releaseLog deletes the log that is held no longer. It takes the place of etcd's purge,
// which can't be hurried, and which ends the process if another has removed a file first.
func (m *member) releaseLog(ctx context.Context) {
	log := m.log.Load()
	var purged logMoment
	for ok := true; ok; ok = pace.NextChore(ctx) {
		now, spare := logNow(), m.spareBytes()
		err := log.held.releaseDue(now, spare)
		if spare < amplyFree || now.at.Sub(purged.at) >= purgeEvery || now.written-purged.written > maxReplayBytes {
			purged, err = now, errors.Join(err, m.purgeLog())
		}
		if err != nil {
			slog.Warn("the old log could not be released", "err", err)
		}
	}
}

// purgeLog runs etcd's purge once. That leaves the newest files, and stops at the first that is locked.
func (m *member) purgeLog() error {
	m.disk.purging.Lock()
	defer m.disk.purging.Unlock()
	if err := m.expectLog(); err != nil { // its locks protect no other log
		return err
	}
	kept, err := m.limitKeptLog()
	if err != nil {
		return err
	}
	once := make(chan struct{})
	close(once)
	done, failed := fileutil.PurgeFileWithDoneNotify(nil, datadir.ToWALDir(m.dataDir()), "wal", kept, purgeEvery, once)
	<-done
	select {
	case err := <-failed:
		return err
	default:
		return nil
	}
}

// spareBytes is what the volume has free, less the copy of the database that a defragmentation makes.
func (m *member) spareBytes() int64 { return freeBytes(m.dataDir()) - m.node.Backend().Size() }

// freeBytes is replaced by tests.
var freeBytes = etcddir.FreeBytes
