package member

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/node/etcddir"
)

// etcd deletes the log before a mark but for a few files, which a bulk load fills between two rounds of the
// archive. So every member, as any may come to lead, holds its log back: for holdFor, and up to maxHeldBytes.
const (
	holdFor      = 2 * time.Minute
	maxHeldBytes = 1 << 30
	// purgeEvery is etcd's own period. It is too long for a volume that is short of room.
	purgeEvery = 30 * time.Second
)

// logMoment is a time, and how much log the process had written by then.
type logMoment struct {
	at      time.Time
	written int64
}

func logNow() logMoment { return logMoment{time.Now(), int64(logBytes().GetGauge().GetValue())} }

type heldMark struct {
	release func() error
	logMoment
}

// heldMarks are the places before which etcd has done with the log, oldest first.
type heldMarks struct {
	mu    sync.Mutex
	marks []heldMark
}

func (h *heldMarks) add(release func() error, now logMoment) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.marks = append(h.marks, heldMark{release, now})
}

// holdEarlier locks the files that an earlier process may have been holding back. It must be called before
// the first purge. Their time begins afresh: a member that is down archives nothing.
func (h *heldMarks) holdEarlier(logDir string, now logMoment) error {
	names, err := fileutil.ReadDir(logDir, fileutil.WithExt(".wal"))
	if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	var after int64 // the bytes held after this file
	for _, name := range slices.Backward(names) {
		if after >= maxHeldBytes {
			break
		}
		f, err := fileutil.TryLockFile(filepath.Join(logDir, name), os.O_WRONLY, fileutil.PrivateFileMode)
		if errors.Is(err, fileutil.ErrLocked) { // etcd needs it, and will Release it
			continue
		} else if err != nil {
			return err
		}
		h.marks = slices.Insert(h.marks, 0, heldMark{f.Close, logMoment{now.at, now.written - after}})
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
		if now.at.Sub(oldest.at) < holdFor && now.written-oldest.written < min(maxHeldBytes, spare/2) {
			break
		}
		due = append(due, oldest)
	}
	return due
}

// Release is left to releaseLog. Until then the files stay locked, and a purge stops at them.
func (l *mirroredLog) Release(snapshot *raftpb.Snapshot) error {
	mark := &raftpb.Snapshot{Metadata: snapshot.GetMetadata()}
	l.held.add(func() error { return l.Storage.Release(mark) }, logNow())
	return nil
}

// releaseLog deletes the log that has been held for long enough. It takes the place of etcd's purge,
// which can't be hurried, and which ends the process if another has removed a file first.
func (m *member) releaseLog(ctx context.Context) {
	log, kept := m.log.Load(), KeptLogFiles(m.node.Backend().Size())
	var purged time.Time
	for ok := true; ok; ok = nextChore(ctx) {
		now, spare := logNow(), m.spareBytes()
		err := log.held.releaseDue(now, spare)
		if spare/2 < maxHeldBytes || now.at.Sub(purged) >= purgeEvery {
			purged, err = now.at, errors.Join(err, m.purgeLog(kept))
		}
		if err != nil {
			slog.Warn("the old log could not be released", "err", err)
		}
	}
}

// purgeLog runs etcd's purge once. That leaves the newest files, and stops at the first that is locked.
func (m *member) purgeLog(kept uint) error {
	if err := m.expectLog(); err != nil { // its locks protect no other log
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
