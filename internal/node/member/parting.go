package member

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/pace"
)

// partingWait is how long a stream that must end waits for its progress. etcd ignores the request for a watch that is behind, so it is repeated.
const partingWait, askProgressEvery = finishWait / 3, 50 * time.Millisecond

// partingWatches is a stream of watches that reports progress before it is sent away. A client resumes from the last
// revision that it was told, and a quiet watch's may be compacted. Only such a watch is told, since it
// would otherwise be cancelled: a caller that asked for no progress may take any response for a change.
type partingWatches struct {
	grpc.ServerStream
	progress etcdhooks.Progress
	// answered is closed once every watch could resume.
	answered chan struct{}
	answer   func()

	mu sync.Mutex
	// creating are the watches that await their replies, which come in order.
	creating []*pb.WatchCreateRequest
	unheard  map[int64]unheard
	// resume has the revision that each watch would resume from.
	resume map[int64]fleet.Revision
	// compacted is set when the stream is to end.
	compacted fleet.Revision
}

func newPartingWatches(inner grpc.ServerStream) *partingWatches {
	s := &partingWatches{ServerStream: inner, answered: make(chan struct{}), resume: map[int64]fleet.Revision{}, unheard: map[int64]unheard{}}
	s.answer = sync.OnceFunc(func() { close(s.answered) })
	return s
}

// part returns when the stream may end.
func (s *partingWatches) part(ctx context.Context, compacted func() fleet.Revision) {
	s.partBy(ctx, compacted, s.progress.Request)
}

// partBy is part for any way of asking for the progress.
func (s *partingWatches) partBy(ctx context.Context, compacted func() fleet.Revision, ask func()) {
	ctx, cancel := context.WithTimeout(ctx, partingWait)
	defer cancel()
	go func() { // the store is locked for as long as a snapshot takes to apply
		defer s.answer()
		for due := s.begin(compacted()); due; due = pace.Sleep(ctx, askProgressEvery) {
			ask()
		}
	}()
	select {
	case <-s.answered:
	case <-ctx.Done():
	}
}

// begin reports whether any watch needs the progress.
func (s *partingWatches) begin(compacted fleet.Revision) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.compacted = compacted
	return s.anyResumesBefore(compacted)
}

// anyResumesBefore needs mu.
func (s *partingWatches) anyResumesBefore(revision fleet.Revision) bool {
	for _, resume := range s.resume {
		if resume < revision {
			return true
		}
	}
	return false
}

// resumingBefore needs mu.
func (s *partingWatches) resumingBefore(revision fleet.Revision) []int64 {
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.resume)), func(id int64) bool { return s.resume[id] >= revision })
}

func (s *partingWatches) RecvMsg(m any) error {
	if err := s.ServerStream.RecvMsg(m); err != nil {
		return err
	}
	if create := m.(*pb.WatchRequest).GetCreateRequest(); create != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.creating = append(s.creating, proto.CloneOf(create))
	}
	return nil
}

func (s *partingWatches) SendMsg(m any) error {
	send, last := s.note(m.(*pb.WatchResponse))
	if last {
		defer s.answer()
	}
	for _, r := range send {
		if err := s.ServerStream.SendMsg(r); err != nil {
			return err
		}
	}
	return nil
}

// note returns what to send for a response, and whether the stream may end after that.
func (s *partingWatches) note(r *pb.WatchResponse) (send []*pb.WatchResponse, last bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	resume, live := s.resume[r.WatchId]
	switch partingProgress := s.compacted != 0 && !r.Created && !r.Canceled && len(r.Events) == 0; {
	case !partingProgress, live && resume < s.compacted:
		send = []*pb.WatchResponse{r}
	case !live && r.WatchId == clientv3.InvalidWatchID:
		for _, id := range s.resumingBefore(s.compacted) {
			send = append(send, &pb.WatchResponse{Header: r.Header, WatchId: id})
		}
	}
	for _, sent := range send {
		s.follow(sent)
	}
	return send, s.compacted != 0 && !s.anyResumesBefore(s.compacted)
}

// follow takes a response as a client does. It needs mu.
func (s *partingWatches) follow(r *pb.WatchResponse) {
	revision := fleet.Revision(r.Header.GetRevision())
	delete(s.unheard, r.WatchId)
	if r.Created && len(s.creating) > 0 {
		if start := s.creating[0].StartRevision; start != 0 {
			revision = fleet.Revision(start)
		} else if !r.Canceled {
			s.unheard[r.WatchId] = unheard{s.creating[0], r}
		}
		s.creating = s.creating[1:]
	}
	switch _, live := s.resume[r.WatchId]; {
	case r.Canceled:
		delete(s.resume, r.WatchId)
	case r.Created:
		s.resume[r.WatchId] = revision
	case live && len(r.Events) > 0:
		s.resume[r.WatchId] = fleet.Revision(r.Events[len(r.Events)-1].Kv.ModRevision) + 1
	case live:
		s.resume[r.WatchId] = revision + 1
	case r.WatchId == clientv3.InvalidWatchID: // it is of all, since no watch has that ID
		clear(s.unheard)
		for id := range s.resume {
			s.resume[id] = revision + 1
		}
	}
}

func (s *partingWatches) stillUnheard() []unheard {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.unheard))
}

// compactedTo is the oldest revision that a watch can start from.
func (m *member) compactedTo() fleet.Revision { return fleet.Revision(max(0, m.node.KV().FirstRev())) }
