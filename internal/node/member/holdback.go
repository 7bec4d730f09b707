package member

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
)

// etcd deletes the log before a mark but for a few files, which a bulk load fills between two rounds of the
// archive. So every member, as any may come to lead, holds its log back: for holdFor, and up to maxHeldBytes.
const (
	holdFor      = 2 * time.Minute
	maxHeldBytes = 1 << 30
)

// logMoment is a time, and how much log the process had written by then.
type logMoment struct {
	at      time.Time
	written int64
}

func logNow() logMoment { return logMoment{time.Now(), int64(logBytes().GetGauge().GetValue())} }

type heldMark struct {
	snapshot *raftpb.Snapshot
	logMoment
}

// heldMarks are those before which etcd has done with the log, oldest first.
type heldMarks struct {
	mu    sync.Mutex
	marks []heldMark
}

func (h *heldMarks) add(snapshot *raftpb.Snapshot, now logMoment) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.marks = append(h.marks, heldMark{snapshot, now})
}

// takeDue forgets the marks that are held no longer, and returns the newest of them, or nil.
// The log gets at most half of the spare bytes.
func (h *heldMarks) takeDue(now logMoment, spare int64) (due *raftpb.Snapshot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for ; len(h.marks) > 0; h.marks = h.marks[1:] {
		oldest := h.marks[0]
		if now.at.Sub(oldest.at) < holdFor && now.written-oldest.written < min(maxHeldBytes, spare/2) {
			break
		}
		due = oldest.snapshot
	}
	return due
}

// Release is left to releaseLog. Until then the files stay locked, and etcd's purge stops at them.
func (l *mirroredLog) Release(snapshot *raftpb.Snapshot) error {
	l.held.add(&raftpb.Snapshot{Metadata: snapshot.GetMetadata()}, logNow())
	return nil
}

// releaseLog lets etcd delete the log that has been held for long enough.
func (m *member) releaseLog(ctx context.Context) {
	for log := m.log.Load(); nextChore(ctx); {
		if due := log.held.takeDue(logNow(), m.spareBytes()); due != nil {
			if err := log.Storage.Release(due); err != nil {
				slog.Warn("the old log could not be released", "err", err)
			}
		}
	}
}

// spareBytes is what the volume has free, less the copy of the database that a defragmentation makes.
func (m *member) spareBytes() int64 {
	var volume unix.Statfs_t
	if unix.Statfs(m.dataDir(), &volume) != nil {
		return 0
	}
	return int64(volume.Bavail)*volume.Bsize - m.node.Backend().Size()
}
