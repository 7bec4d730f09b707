package member

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/node/sums"
	"requorum/internal/wire/api"
)

const (
	// A reading of the disk that takes longer than reportWait is left to the next report.
	reportWait     = 30 * time.Millisecond
	maxReplayBytes = 32 << 20
	// By the choresOfABoot-th chore, the entries that a boot has read have left its memory.
	choresOfABoot = 3
	// The database is committed whenever one quotaPart of its quota has been written.
	quotaPart = 32
)

// disk is what the member last learned of its volume.
type disk struct {
	// log is set before the member has booted.
	log *mirroredLog
	// receiving counts the bytes of a snapshot that has not yet become the database.
	receiving atomic.Int64
	transfer  transfer
	// purging is held while old files of the log are deleted, and moving to compare or exchange its directory.
	purging, moving sync.Mutex

	mu sync.Mutex
	// reading is of the log, and measuring of the database.
	reading, measuring *attempt
	// waiting is when the reading began to wait for a sync, if it does.
	waiting   api.Uptime
	backend   backend.Backend
	bytes     int64
	revision  fleet.Revision
	floor     fleet.Floor
	syncs     syncTimes
	followers followers
}

// describe fills in what the disk says. It waits only a moment, since the disk may hang, and the
// database is locked for as long as a snapshot takes to apply.
func (d *disk) describe(n *node, s *message.MemberState) {
	d.await(&d.measuring, func() { d.measure(n) })
	d.await(&d.reading, d.read)
	d.mu.Lock()
	defer d.mu.Unlock()
	s.Floor, s.Revision, s.Bytes, s.Latency = d.floor, d.revision, d.bytes+d.receiving.Load(), d.syncs.mean
	s.Laggards = d.followers.laggards()
	if d.waiting != 0 {
		s.Latency = max(s.Latency, api.Now().Sub(d.waiting))
	}
}

// attempt is a look at the disk that is in progress. done is closed when it ends.
type attempt struct {
	done  chan struct{}
	began time.Time
}

// await begins the work unless it is in progress, and waits until it has ended or lasted reportWait.
func (d *disk) await(slot **attempt, work func()) {
	a := d.begin(slot, work)
	select {
	case <-a.done:
	case <-time.After(reportWait - time.Since(a.began)):
	}
}

// readAfresh returns once a reading that began after the call has ended.
func (d *disk) readAfresh() {
	called := time.Now()
	for {
		a := d.begin(&d.reading, d.read)
		if <-a.done; !a.began.Before(called) {
			return
		}
	}
}

// begin returns the attempt that is in progress, or else a new one.
func (d *disk) begin(slot **attempt, work func()) *attempt {
	d.mu.Lock()
	defer d.mu.Unlock()
	a := *slot
	if a == nil {
		a = &attempt{make(chan struct{}), time.Now()}
		*slot = a
		go func() {
			work()
			d.mu.Lock()
			defer d.mu.Unlock()
			*slot = nil
			close(a.done)
		}()
	}
	return a
}

func (d *disk) measure(n *node) {
	db, revision := n.Backend(), fleet.Revision(n.KV().Rev())
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.backend != nil && d.backend != db {
		d.receiving.Store(0)
	}
	d.backend, d.bytes, d.revision = db, db.Size(), revision
}

// read raises the floor (rule 7) to what is committed now, as soon as that is in the synced log and its mirrors.
// It asks the database nothing, since Raft goes on acknowledging while that is locked.
func (d *disk) read() {
	// In this order: the revision comes from entries up to the commit index.
	d.mu.Lock()
	revision := d.revision
	d.waiting = api.Now()
	d.mu.Unlock()

	status, _ := d.log.awaitMirrored(context.Background(), raftStatus().GetCommit()) // the context never ends
	term, err := d.log.memory.Term(status.Applied)

	d.mu.Lock()
	defer d.mu.Unlock()
	d.syncs.update()
	d.followers = d.followers.after(status)
	// A freeze steps Raft's term past every entry's. Until etcd's first sync, the log may end in what a
	// killed process wrote and never synced.
	if err == nil && status.GetTerm() == term && d.syncs.count > 0 {
		d.floor = d.floor.Merge(fleet.Floor{Commit: position(term, status.Applied), Revision: revision})
	}
	d.waiting = 0
}

// followDisk returns when the volume or its log is gone.
func (m *member) followDisk(ctx context.Context) error {
	for pace.NextChore(ctx) {
		if err := m.expectLog(); err != nil {
			return err
		}
	}
	return nil
}

// expectLog fails if the log is no longer on the volume. etcd would go on acknowledging writes to
// deleted files, and pass for a copy.
func (m *member) expectLog() error {
	m.disk.moving.Lock()
	defer m.disk.moving.Unlock()
	now, err := os.Stat(datadir.ToWALDir(m.dataDir()))
	if err != nil {
		return fmt.Errorf("lost the volume: %w", err)
	}
	if !os.SameFile(now, m.logDir) {
		return fmt.Errorf("the data in %s was replaced while it was in use", m.Volume)
	}
	return nil
}

// boundReplay has etcd mark a snapshot in its log after every maxReplayBytes. A boot reads all that
// follows the last mark, and etcd counts only entries: 10,000 large ones are gigabytes.
func (m *member) boundReplay(ctx context.Context) {
	var marked float64
	var applied fleet.Index
	for chores := 1; pace.NextChore(ctx); chores++ {
		applied = m.shedEntries(applied)
		if chores == choresOfABoot && m.node.sums.Backend().Size() >= sums.QuickStartAbove {
			debug.FreeOSMemory() // the log that it replayed, which a quiet member would otherwise keep for minutes
		}
		if written := logBytes().GetGauge().GetValue(); written-marked > maxReplayBytes {
			m.node.markDue.Store(true)
			marked = written
		} else if m.node.markDue.Load() && m.node.HasLeader() { // the writes have ended, and a mark needs an entry
			call, cancel := context.WithTimeout(ctx, peering.TellWait)
			_ = m.node.CommitNothing(call) // or at the next chore
			cancel()
		}
	}
}

// commitOften keeps the quota, and the disk's reserve. etcd learns its database's size only at a commit, and commits are far apart.
// It must not use the store's own Commit, whose lock deadlocks a write and a watch's progress unless the applier takes it.
func (m *member) commitOften(ctx context.Context) {
	for log := m.log.Load(); ; {
		select {
		case <-log.bulky:
		case <-ctx.Done():
			return
		}
		if _, last, _ := log.progress(); m.node.awaitApplied(ctx, last.Index) != nil { // they are only in the log so far
			return
		}
		m.node.sums.Backend().ForceCommit()
		m.checkGrowth(ctx)
	}
}
