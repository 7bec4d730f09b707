package member

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

const (
	// A reading of the disk that takes longer than reportWait is left to the next report.
	reportWait     = 30 * time.Millisecond
	maxReplayBytes = 32 << 20
)

// disk is what the member last learned of its volume.
type disk struct {
	// receiving counts the bytes of a snapshot that has not yet become the database.
	receiving atomic.Int64

	mu sync.Mutex
	// reading is closed when the reading in progress ends.
	reading chan struct{}
	// waiting is when that reading began to wait for a sync, if it does.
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
func (d *disk) describe(n *node, s *api.MemberState) {
	d.mu.Lock()
	if d.reading == nil {
		d.reading = make(chan struct{})
		go d.read(n)
	}
	reading := d.reading
	d.mu.Unlock()
	select {
	case <-reading:
	case <-time.After(reportWait):
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	s.Floor, s.Revision, s.Bytes, s.Latency = d.floor, d.revision, d.bytes+d.receiving.Load(), d.syncs.mean
	s.Laggards = d.followers.laggards()
	if d.waiting != 0 {
		s.Latency = max(s.Latency, api.Now().Sub(d.waiting))
	}
}

// read raises the floor (rule 7) to what is committed now, as soon as that is in the synced log.
func (d *disk) read(n *node) {
	// In this order: the revision and the term come from entries up to the commit index.
	db, revision, term := n.Backend(), fleet.Revision(n.KV().Rev()), n.Term()
	d.mu.Lock()
	if d.backend != nil && d.backend != db {
		d.receiving.Store(0)
	}
	d.backend, d.bytes, d.revision, d.waiting = db, db.Size(), revision, api.Now()
	d.mu.Unlock()

	status, _ := awaitSaved(context.Background(), raftStatus().GetCommit()) // the context never ends

	d.mu.Lock()
	defer d.mu.Unlock()
	d.syncs.update()
	d.followers = d.followers.after(status)
	// An earlier entry has Raft's current term, so this one has too. Until etcd's first sync, the
	// log may end in what a killed process wrote and never synced.
	if status.GetTerm() == term && d.syncs.count > 0 {
		saved := fleet.Position{Term: fleet.Term(term), Index: fleet.Index(status.Applied)}
		d.floor = d.floor.Merge(fleet.Floor{Commit: saved, Revision: revision})
	}
	close(d.reading)
	d.reading, d.waiting = nil, 0
}

// followDisk returns when the volume or its log is gone.
func (m *member) followDisk(ctx context.Context) error {
	for nextChore(ctx) {
		if err := m.expectLog(); err != nil {
			return err
		}
	}
	return nil
}

// expectLog fails if the log is no longer on the volume. etcd would go on acknowledging writes to
// deleted files, and pass for a copy.
func (m *member) expectLog() error {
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
	for nextChore(ctx) {
		if written := logBytes().GetGauge().GetValue(); written-marked > maxReplayBytes {
			m.node.ForceSnapshot()
			marked = written
		}
	}
}
