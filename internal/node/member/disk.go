package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/wire/api"
)

const (
	// A reading of the disk that takes longer than reportWait is left to the next report.
	reportWait     = 30 * time.Millisecond
	maxReplayBytes = 32 << 20
	// The entries in memory may take minKeptBytes, or one keptPart of the database's size.
	minKeptBytes, keptPart = 64 << 20, 8
	// The database is committed whenever one quotaPart of its quota has been written.
	quotaPart = 32
)

// disk is what the member last learned of its volume.
type disk struct {
	// log is set before the member has booted.
	log *mirroredLog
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
func (d *disk) describe(n *node, s *message.MemberState) {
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

// read raises the floor (rule 7) to what is committed now, as soon as that is in the synced log and its mirrors.
func (d *disk) read(n *node) {
	// In this order: the revision and the term come from entries up to the commit index.
	db, revision, term := n.Backend(), fleet.Revision(n.KV().Rev()), n.Term()
	d.mu.Lock()
	if d.backend != nil && d.backend != db {
		d.receiving.Store(0)
	}
	d.backend, d.bytes, d.revision, d.waiting = db, db.Size(), revision, api.Now()
	d.mu.Unlock()

	status, _ := d.log.awaitMirrored(context.Background(), raftStatus().GetCommit()) // the context never ends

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
			m.boundKeptEntries()
			marked = written
		}
	}
}

// boundKeptEntries drops the oldest entries from memory. etcd counts them, whatever their size.
func (m *member) boundKeptEntries() {
	// A carried source never boots again, so its count must follow the database as it grows. Otherwise
	// the log moves past an old volume while that boots. etcd reads this one word afresh at each compaction.
	if count, kept := &m.node.Cfg.SnapshotCatchUpEntries, uint64(keptEntries(m.node.Backend().Size())); kept > *count {
		atomic.StoreUint64(count, kept)
	}
	if etcdhooks.SendsSnapshot(m.node.EtcdServer) {
		return // its receiver needs all that follow it
	}
	log := m.log.Load().memory
	mark, _ := log.Snapshot() // never fails
	entries, _ := log.between(uint64(log.Base()), max(mark.GetMetadata().GetIndex(), uint64(log.Base())))
	room := max(minKeptBytes, m.node.Backend().Size()/keptPart)
	for _, e := range slices.Backward(entries) {
		if room -= int64(len(e.GetData())); room < 0 {
			_ = log.Compact(e.GetIndex()) // fails only if etcd has just gone further
			return
		}
	}
}

// commitOften keeps the quota. etcd learns its database's size only at a commit, and commits are far apart.
func (m *member) commitOften(ctx context.Context) {
	for log := m.log.Load(); ; m.node.KV().Commit() {
		select {
		case <-log.bulky:
		case <-ctx.Done():
			return
		}
		if _, last, _ := log.progress(); m.node.awaitApplied(ctx, last.Index) != nil { // they are only in the log so far
			return
		}
	}
}

// dropLeftovers deletes the copies of the database that a crash in a defragmentation leaves.
func (m *member) dropLeftovers() error {
	dir := datadir.ToSnapDir(m.dataDir())
	files, err := os.ReadDir(dir)
	for _, f := range files {
		if err == nil && strings.HasPrefix(f.Name(), "db.tmp.") {
			err = os.Remove(filepath.Join(dir, f.Name()))
		}
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
