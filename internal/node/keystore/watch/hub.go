// Package watch sends a store's changes to its watches.
//
// A watch is either current or behind. The writer gives each new revision to the current watches, and never waits for one: a
// watch whose stream is full falls behind, and holds no events meanwhile. One goroutine brings the watches that are behind up
// to date. It reads the history a short window at a time, with no lock held, and each window serves every watch that
// has reached it. So a watch from far back delays no write, and a crowd of watches shares one read.
package watch

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
)

// Change is a key as a write left it. That of a deletion has only the key and ModRevision. Watches share it, so nobody may alter it.
type Change = *mvccpb.KeyValue

// Hub has all the watches of a store.
type Hub struct {
	history History
	// wake is signalled when a watch falls behind.
	wake chan struct{}
	stop func()

	// mu guards the fields below, and those of every stream and watch. Nothing waits while it is held.
	mu sync.Mutex
	// revision is the last that the current watches have been given.
	revision fleet.Revision
	current  *set
	behind   map[*watch]struct{}
	// missed is set while a window is being read.
	missed *missed
}

// watch is on the keys from key up to end, or on the one key if end is nil. An empty end is no bound.
type watch struct {
	stream   *stream
	id       mvcc.WatchID
	key, end []byte
	filters  []mvcc.FilterFunc
	// start is the revision that was asked for. It has had every event before next, and while it is current every event up to the hub's revision.
	start, next fleet.Revision
	standing    standing
}

type standing int

const (
	// A watch has ended once it has been cancelled, or told that its history has been compacted.
	ended standing = iota
	current
	behind
)

// NewHub returns a hub at revision 0. Call Jump before anything else.
func NewHub(history History) *Hub {
	h := &Hub{history: history, wake: make(chan struct{}, 1), current: newSet(), behind: map[*watch]struct{}{}}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { h.catchUp(ctx) })
	h.stop = func() {
		cancel()
		running.Wait()
	}
	return h
}

// Close returns once the history is no longer being read. It leaves the streams open.
func (h *Hub) Close() { h.stop() }

// Publish gives the changes of the next revision to the current watches. It first calls show, which lets readers see
// that revision. So whoever has an event can read its revision, and whoever has read it is told of no earlier progress.
func (h *Hub) Publish(changes []Change, show func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	show()
	h.revision++
	h.missed.add(changes)
	h.deliver(changes)
}

// Jump is Publish for a revision that a snapshot has brought. The watches get its changes from the history.
func (h *Hub) Jump(revision fleet.Revision, show func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	show()
	for _, w := range h.current.all() {
		w.next = max(w.next, h.revision+1)
		h.move(w, behind)
	}
	h.revision, h.missed = revision, nil
}

// deliver gives one revision to the current watches that have not had it.
func (h *Hub) deliver(changes []Change) {
	revision := fleet.Revision(changes[0].ModRevision)
	for w, events := range h.current.events(changes) {
		if w.stream.offer(mvcc.WatchResponse{WatchID: w.id, Events: events, Revision: int64(revision)}) {
			w.next = revision + 1
		} else {
			w.next = revision
			h.move(w, behind)
		}
	}
}

// move is the only way that a watch's standing changes.
func (h *Hub) move(w *watch, to standing) {
	switch w.standing {
	case current:
		h.current.remove(w)
	case behind:
		delete(h.behind, w)
		etcdhooks.SlowWatches.Dec()
	}
	switch w.standing = to; to {
	case current:
		h.current.add(w)
	case behind:
		h.behind[w] = struct{}{}
		etcdhooks.SlowWatches.Inc()
		select {
		case h.wake <- struct{}{}:
		default:
		}
	}
}
