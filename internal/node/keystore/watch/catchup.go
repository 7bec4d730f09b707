package watch

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
)

const (
	// windowRevisions is the most that one response covers, as in etcd.
	windowRevisions = 1000
	// Nothing says when a stream's reader has made room. While all that are behind wait for that, they are looked at ever less often.
	firstLook, lastLook = time.Millisecond, 100 * time.Millisecond
	// missedBytes bounds the changes that are kept while a window is read.
	missedBytes = 16 << 20
)

// History reads the changes of the wanted keys, from one revision through another that has been published. It may stop
// after any whole revision, and should do so once it has read about a megabyte.
type History func(from, through fleet.Revision, wanted Wanted) Window

// Wanted are the keys that some watches are on.
type Wanted interface {
	Has(key []byte) bool
	// Ranges yields each key or range once, as a watch names it. Ranges may overlap.
	Ranges() iter.Seq2[[]byte, []byte]
}

// Window is a part of the history.
type Window struct {
	Changes []Change
	// Through is the last revision that was read.
	Through fleet.Revision
	// Compacted is the store's first revision. If that is after the first one asked for, then nothing was read.
	Compacted fleet.Revision
}

// missed has the revisions that were published while a window was read. Without them, a watch might never overtake a busy writer.
type missed struct {
	revisions [][]Change
	bytes     int
}

func (m *missed) add(changes []Change) {
	if m == nil || !m.whole() {
		return
	}
	m.revisions = append(m.revisions, changes)
	for _, c := range changes {
		m.bytes += sizeOf(c)
	}
}

func (m *missed) whole() bool { return m != nil && m.bytes <= missedBytes }

// catchUp sleeps while no watch is behind. It rests for as long as each round took, and so uses half of a core at most.
func (h *Hub) catchUp(ctx context.Context) {
	for look := firstLook; ctx.Err() == nil; {
		began := time.Now()
		ready, waiting := h.ready()
		if len(ready) > 0 {
			h.round(ctx, ready)
			pace.Sleep(ctx, min(time.Since(began), lastLook))
			look = firstLook
			continue
		}
		var again <-chan time.Time
		if waiting {
			again = time.After(look)
		}
		select {
		case <-again:
			look = min(2*look, lastLook)
		case <-h.wake:
			look = firstLook
		case <-ctx.Done():
		}
	}
}

// ready returns the watches that are behind and whose streams are half empty, and whether there are others.
func (h *Hub) ready() (ready []*watch, waiting bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for w := range h.behind {
		if !w.stream.filled(2) {
			ready = append(ready, w)
		}
	}
	return ready, len(ready) < len(h.behind)
}

// round gives each watch one window, so one that is far behind holds no other up. Only this goroutine changes the next revision
// of a watch that is behind, so it may read that without the lock.
func (h *Hub) round(ctx context.Context, left []*watch) {
	slices.SortFunc(left, func(a, b *watch) int { return cmp.Compare(a.next, b.next) })
	unserved := newSet()
	for _, w := range left {
		unserved.add(w)
	}
	for len(left) > 0 && ctx.Err() == nil {
		served := h.serve(left, unserved)
		for _, w := range left[:served] {
			unserved.remove(w)
		}
		left = left[served:]
	}
}

// serve reads the window that the first of the watches needs, and returns how many of them it was for.
func (h *Hub) serve(watches []*watch, unserved *set) (served int) {
	h.mu.Lock()
	from, head := watches[0].next, h.revision
	h.missed = new(missed)
	h.mu.Unlock()

	window := Window{Through: head, Compacted: from}
	if from <= head {
		window = h.history(from, min(head, max(from, 1)+windowRevisions-1), unserved)
	}
	due := unserved.events(window.Changes)

	h.mu.Lock()
	defer h.mu.Unlock()
	missed := h.missed
	h.missed = nil
	if window.Compacted > from {
		return h.endCompacted(watches, window.Compacted)
	}
	var joined bool
	for ; served < len(watches) && (watches[served].next <= window.Through || window.Through == head); served++ {
		w := watches[served]
		if w.standing != behind || len(due[w]) > 0 && !w.stream.offer(mvcc.WatchResponse{WatchID: w.id, Events: due[w], Revision: int64(head)}) {
			continue
		}
		if w.next = max(w.next, window.Through+1); window.Through == head && missed.whole() {
			h.move(w, current)
			joined = true
		}
	}
	if joined {
		for _, changes := range missed.revisions {
			h.deliver(changes)
		}
	}
	return served
}

// endCompacted tells the watches that need an earlier revision that it has gone, and returns how many those are.
func (h *Hub) endCompacted(watches []*watch, compacted fleet.Revision) (served int) {
	for ; served < len(watches) && watches[served].next < compacted; served++ {
		if w := watches[served]; w.standing == behind && w.stream.offer(mvcc.WatchResponse{WatchID: w.id, CompactRevision: int64(compacted)}) {
			h.move(w, ended)
		}
	}
	return served
}
