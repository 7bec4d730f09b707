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
)

// partingWait is how long a stream that must end waits for its progress. etcd ignores the request while a watch is behind, so it is repeated.
const partingWait, askProgressEvery = finishWait / 3, 50 * time.Millisecond

// partingWatches is a stream of watches that reports progress before it is sent away. A client resumes from the last
// revision that it was told, and a quiet watch's may be compacted. Only such a watch is told, since it
// would otherwise be cancelled: a caller that asked for no progress may take any response for a change.
type partingWatches struct {
	grpc.ServerStream
	// ask has etcd asked for the progress of all, as if by the client. answered is closed once that has been passed on, or can't be.
	ask      chan struct{}
	answered chan struct{}
	answer   func()
	// reading delivers the client's next request.
	reading chan watchRequest

	mu sync.Mutex
	// starts are those of the watches that await their replies, which come in order.
	starts []fleet.Revision
	// resume has the revision that each watch would resume from.
	resume map[int64]fleet.Revision
	// compacted is set when the stream is to end.
	compacted fleet.Revision
}

type watchRequest struct {
	request *pb.WatchRequest
	err     error
}

func newPartingWatches(inner grpc.ServerStream) *partingWatches {
	s := &partingWatches{ServerStream: inner, ask: make(chan struct{}, 1), answered: make(chan struct{}), resume: map[int64]fleet.Revision{}}
	s.answer = sync.OnceFunc(func() { close(s.answered) })
	return s
}

// part returns when the stream may end.
func (s *partingWatches) part(ctx context.Context, compacted func() fleet.Revision) {
	ctx, cancel := context.WithTimeout(ctx, partingWait)
	defer cancel()
	go func() { // the store is locked for as long as a snapshot takes to apply
		defer s.answer()
		for due := s.begin(compacted()); due; due = sleep(ctx, askProgressEvery) {
			select {
			case s.ask <- struct{}{}:
			default:
			}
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
	return len(s.resumingBefore(compacted)) > 0
}

// resumingBefore needs mu.
func (s *partingWatches) resumingBefore(revision fleet.Revision) []int64 {
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.resume)), func(id int64) bool { return s.resume[id] >= revision })
}

func (s *partingWatches) RecvMsg(m any) error {
	into := m.(*pb.WatchRequest)
	if s.reading == nil {
		s.reading = make(chan watchRequest, 1)
		go func(to chan<- watchRequest) {
			request := new(pb.WatchRequest)
			to <- watchRequest{request, s.ServerStream.RecvMsg(request)}
		}(s.reading)
	}
	select {
	case <-s.ask:
		into.RequestUnion = &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}
		return nil
	case next := <-s.reading:
		if s.reading = nil; next.err != nil {
			s.answer() // etcd reads no more
			return next.err
		}
		proto.Merge(into, next.request)
	}
	if create := into.GetCreateRequest(); create != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.starts = append(s.starts, fleet.Revision(create.StartRevision))
	}
	return nil
}

func (s *partingWatches) SendMsg(m any) error {
	r := m.(*pb.WatchResponse)
	quiet, last := s.note(r)
	if !last {
		return s.ServerStream.SendMsg(m)
	}
	defer s.answer()
	for _, id := range quiet {
		if err := s.ServerStream.SendMsg(&pb.WatchResponse{Header: r.Header, WatchId: id}); err != nil {
			return err
		}
	}
	return nil
}

// note follows a response as a client does. If it is the progress that part waits for, it returns the watches to tell.
func (s *partingWatches) note(r *pb.WatchResponse) (quiet []int64, last bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	revision := fleet.Revision(r.Header.GetRevision())
	if r.Created && len(s.starts) > 0 {
		if s.starts[0] != 0 {
			revision = s.starts[0]
		}
		s.starts = s.starts[1:]
	}
	_, live := s.resume[r.WatchId]
	ofAll := r.WatchId == clientv3.InvalidWatchID && !live // a client may give a watch that ID
	switch {
	case r.Canceled:
		delete(s.resume, r.WatchId)
	case r.Created:
		s.resume[r.WatchId] = revision
	case ofAll && s.compacted != 0:
		return s.resumingBefore(s.compacted), true
	case ofAll:
		for id := range s.resume {
			s.resume[id] = revision + 1
		}
	case live && len(r.Events) > 0:
		s.resume[r.WatchId] = fleet.Revision(r.Events[len(r.Events)-1].Kv.ModRevision) + 1
	case live:
		s.resume[r.WatchId] = revision + 1
	}
	return nil, false
}

// compactedTo is the oldest revision that a watch can start from.
func (m *member) compactedTo() fleet.Revision { return fleet.Revision(max(0, m.node.KV().FirstRev())) }
