package livegate

import (
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// WatchIDs gives etcd an ID for each watch of a stream that it has not seen before. It keeps a cancelled
// watch's queued events, and would give them to the next watch with that ID.
type WatchIDs struct {
	mu sync.Mutex
	// last is the last ID that etcd was given, and free the next that a client who names none may get.
	last, free int64
	// inner has etcd's ID by the client's, from a watch's request until its cancellation's. outer has the reverse, between their replies.
	inner, outer map[int64]int64
	// creating await their replies, which come in order.
	creating []watchID
	// compacted have been told so, and are yet to be cancelled. They go by etcd's ID.
	compacted map[int64]bool
	// owed counts the answers to requests for progress that were left out.
	owed int
}

type watchID struct{ outer, inner int64 }

// Request changes the client's ID to etcd's.
func (w *WatchIDs) Request(r *pb.WatchRequest) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.inner == nil {
		w.inner, w.outer, w.compacted = map[int64]int64{}, map[int64]int64{}, map[int64]bool{}
	}
	if create := r.GetCreateRequest(); create != nil {
		id := create.WatchId
		if id == clientv3.AutoWatchID {
			for w.inner[w.free] != 0 {
				w.free++
			}
			id, w.free = w.free, w.free+1
		}
		if w.inner[id] == 0 { // else etcd refuses it as a duplicate
			w.last++
			w.inner[id] = w.last
		}
		create.WatchId, w.creating = w.inner[id], append(w.creating, watchID{id, w.inner[id]})
	} else if cancel := r.GetCancelRequest(); cancel != nil {
		id := cancel.WatchId
		cancel.WatchId = w.inner[id] // etcd has no watch 0
		delete(w.inner, id)
	}
}

// Misleads reports whether a response must be left out. While 512 or more watches are behind, etcd repeats the news of
// a compaction. And it lets the progress of all pass the events that it holds for a watch that is being created.
func (w *WatchIDs) Misleads(r *pb.WatchResponse) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.WatchId == clientv3.InvalidWatchID && !r.Created && len(w.creating) > 0 {
		w.owed++
		return true
	}
	return r.CompactRevision != 0 && w.compacted[r.WatchId]
}

// takeOwed returns, once no watch is being created, how often the progress of all must be asked for again.
func (w *WatchIDs) takeOwed() (owed int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.creating) == 0 {
		owed, w.owed = w.owed, 0
	}
	return owed
}

// Response returns one with the client's ID. etcd reads its own again after it is sent.
func (w *WatchIDs) Response(r *pb.WatchResponse) *pb.WatchResponse {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.Created {
		id := w.creating[0]
		w.creating = w.creating[1:]
		if _, live := w.outer[id.inner]; !r.Canceled {
			w.outer[id.inner] = id.outer
		} else if !live && w.inner[id.outer] == id.inner && !slices.Contains(w.creating, id) {
			delete(w.inner, id.outer)
		}
	}
	id, found := w.outer[r.WatchId]
	if !found { // it is of no watch, or of all
		return r
	}
	if r.Canceled && r.CompactRevision == 0 { // after a compaction the client has yet to cancel it
		delete(w.outer, r.WatchId)
		delete(w.compacted, r.WatchId)
	} else if r.Canceled {
		w.compacted[r.WatchId] = true
	}
	return &pb.WatchResponse{
		Header: r.Header, WatchId: id, Created: r.Created, Canceled: r.Canceled,
		CompactRevision: r.CompactRevision, CancelReason: r.CancelReason, Fragment: r.Fragment, Events: r.Events,
	}
}
