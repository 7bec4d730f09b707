package watch

import (
	"bytes"
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
)

// A stream is full when queuedResponses wait for its reader, as in etcd, or when those that wait hold queuedBytes.
const queuedResponses, queuedBytes = 128, 8 << 20

// eventBytes is about what an event takes up besides its key and value.
const eventBytes = 200

func sizeOf(c Change) int { return len(c.Key) + len(c.Value) + eventBytes }

// stream has the watches of one client's call. The hub's lock guards it.
type stream struct {
	hub *Hub
	out chan mvcc.WatchResponse
	// watches is nil once it has been closed. No ID before unused is given out again.
	watches map[mvcc.WatchID]*watch
	unused  mvcc.WatchID
	// sent counts the responses so far, and bytes sums them. bytesBefore has what bytes was before each of the last ones.
	sent        int
	bytes       int64
	bytesBefore [queuedResponses]int64
}

// NewStream returns a stream with no watches.
func (h *Hub) NewStream() mvcc.WatchStream {
	etcdhooks.WatchStreams.Inc()
	return &stream{hub: h, out: make(chan mvcc.WatchResponse, queuedResponses), watches: map[mvcc.WatchID]*watch{}}
}

// filled reports whether the responses that wait take up a part of the stream, such as a half.
func (s *stream) filled(part int) bool {
	waiting := len(s.out)
	return waiting >= queuedResponses/part || waiting > 0 && s.bytes-s.bytesBefore[(s.sent-waiting)%queuedResponses] >= int64(queuedBytes/part)
}

// offer sends a response unless the stream is full.
func (s *stream) offer(r mvcc.WatchResponse) bool {
	if s.filled(1) {
		return false
	}
	s.bytesBefore[s.sent%queuedResponses] = s.bytes
	s.sent++
	for _, e := range r.Events {
		s.bytes += int64(sizeOf(e.Kv))
	}
	etcdhooks.PendingEvents.Add(float64(len(r.Events))) // etcd's service counts them down
	s.out <- r
	return true
}

func (s *stream) Chan() <-chan mvcc.WatchResponse { return s.out }

func (s *stream) Watch(_ context.Context, id mvcc.WatchID, key, end []byte, start int64, filters ...mvcc.FilterFunc) (mvcc.WatchID, error) {
	h := s.hub
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case s.watches == nil, len(end) > 0 && bytes.Compare(key, end) >= 0:
		return clientv3.InvalidWatchID, mvcc.ErrEmptyWatcherRange
	case id == clientv3.AutoWatchID:
		for id = s.unused; s.watches[id] != nil; {
			id++
		}
		s.unused = id + 1
	case s.watches[id] != nil:
		return clientv3.InvalidWatchID, mvcc.ErrWatcherDuplicateID
	}
	w := &watch{stream: s, id: id, key: key, end: end, filters: filters, start: fleet.Revision(start), next: fleet.Revision(start)}
	if start == 0 {
		w.next = h.revision + 1
	}
	if w.next > h.revision {
		h.move(w, current)
	} else {
		h.move(w, behind)
	}
	s.watches[id] = w
	etcdhooks.Watches.Inc()
	return id, nil
}

func (s *stream) Rev() int64 {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	return int64(s.hub.revision)
}

// hasAll reports whether a watch has begun, and has been sent all its events so far.
func (w *watch) hasAll() bool { return w.standing == current && w.start <= w.stream.hub.revision }

func (s *stream) RequestProgress(id mvcc.WatchID) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	if w := s.watches[id]; w != nil && w.hasAll() {
		s.offer(mvcc.WatchResponse{WatchID: id, Revision: int64(s.hub.revision)})
	}
}

// RequestProgressAll also returns false if the stream is full, where etcd would drop the response and return true.
func (s *stream) RequestProgressAll() bool {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	for _, w := range s.watches {
		if !w.hasAll() {
			return false
		}
	}
	return len(s.watches) == 0 || s.offer(mvcc.WatchResponse{WatchID: clientv3.InvalidWatchID, Revision: int64(s.hub.revision)})
}

func (s *stream) Cancel(id mvcc.WatchID) error {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	if s.watches[id] == nil {
		return mvcc.ErrWatcherNotExist
	}
	s.cancel(s.watches[id])
	return nil
}

func (s *stream) cancel(w *watch) {
	s.hub.move(w, ended)
	delete(s.watches, w.id)
	etcdhooks.Watches.Dec()
}

func (s *stream) Close() {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	if s.watches == nil {
		return
	}
	for _, w := range s.watches {
		s.cancel(w)
	}
	s.watches = nil
	close(s.out)
	etcdhooks.WatchStreams.Dec()
}
