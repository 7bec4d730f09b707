package livegate

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"requorum/internal/core/gate"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/pace"
)

const (
	// A silent stream ends when its gate has been shut for longer than a recovery should take, or when no round
	// has succeeded since two checks ago, so that its client goes elsewhere.
	StreamCheckEvery, StreamPatience = 2 * time.Second, 10 * time.Second
	// streamRoundWait is for a gate that stays open, and yet can commit nothing.
	streamRoundWait = 3500 * time.Millisecond
	// SlowRound is how long a round may take before something is done about it.
	SlowRound = 500 * time.Millisecond
	// A stream reads up to aheadBytes of requests ahead of etcd, and each counts as requestBytes more than its size.
	AheadBytes, RequestBytes = 1 << 20, 256
)

// Stream is the gate for streams: it checks every message, in both directions.
func (g *Gate) Stream(srv any, inner grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if err := g.hold(inner.Context(), Patience); err != nil {
		return Refuse(inner.Context(), err)
	}
	s := &gatedStream{ServerStream: inner, gate: g, room: semaphore.NewWeighted(AheadBytes)}
	s.ctx, s.cancel = g.whileOpen(withoutLeader(inner.Context()))
	defer s.cancel(nil)
	err := handler(srv, s)
	if shut, ok := errors.AsType[shutError](context.Cause(s.ctx)); ok {
		return Refuse(inner.Context(), shut.error)
	}
	return err
}

// shutError marks a stream that the gate ended.
type shutError struct{ error }

type gatedStream struct {
	grpc.ServerStream
	gate   *Gate
	ctx    context.Context
	cancel context.CancelCauseFunc
	// next delivers the request that etcd has yet to ask for.
	next    chan arrival
	room    *semaphore.Weighted
	watches WatchIDs
	matched atomic.Bool
}

// arrival is a link in a stream's queue of requests. An idle stream so holds no buffer.
type arrival struct {
	request proto.Message
	err     error
	need    gate.Round
	bytes   int64
	next    chan arrival
}

func (s *gatedStream) Context() context.Context { return s.ctx }

func (s *gatedStream) RecvMsg(m any) error {
	into := m.(proto.Message)
	if s.next == nil {
		s.next = make(chan arrival, 1)
		go s.readAhead(into.ProtoReflect().Type(), s.next)
	}
	var a arrival
	select {
	case a = <-s.next:
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
	if a.err != nil {
		s.next <- a // for whoever asks again
		return a.err
	}
	s.next = a.next
	s.room.Release(a.bytes)
	if err := s.check(s.gate.enter(s.ctx, a.need)); err != nil {
		return err
	}
	proto.Merge(into, a.request)
	spellOutReads(m)
	readLocally(m)
	if r, ok := m.(*pb.WatchRequest); ok {
		s.watches.Request(r)
	}
	return nil
}

// readAhead notes when each request arrives, so that one round answers all that wait. A stream's
// requests are taken one at a time, and each would otherwise need a round of its own.
func (s *gatedStream) readAhead(kind protoreflect.MessageType, to chan<- arrival) {
	for {
		a := arrival{request: kind.New().Interface(), next: make(chan arrival, 1)}
		a.err = s.ServerStream.RecvMsg(a.request)
		if a.err == nil {
			a.need, a.bytes = s.gate.arrive(), min(int64(proto.Size(a.request))+RequestBytes, AheadBytes)
			a.err = s.room.Acquire(s.ctx, a.bytes)
		}
		to <- a
		if a.err != nil {
			return
		}
		to = a.next
	}
}

// showsMore reports whether a message may show data that no earlier one's match covered.
func (s *gatedStream) showsMore(m any) bool {
	switch m.(type) {
	case *pb.LeaseKeepAliveResponse: // it comes from the leader's memory, and a client that waited for it would give up its lease
		return false
	case *pb.SnapshotResponse, *pb.RangeStreamResponse: // all parts are of one revision
		return !s.matched.Swap(true)
	}
	return true
}

func (s *gatedStream) SendMsg(m any) error {
	if s.showsMore(m) {
		if err := s.check(s.gate.match(s.ctx, m, StreamPatience)); err != nil {
			return err
		}
	}
	if err := s.check(s.gate.Leave(s.ctx)); err != nil {
		return err
	}
	if r, ok := m.(*pb.WatchResponse); ok {
		if s.watches.Misleads(r) {
			return nil
		}
		m = s.watches.Response(r)
		if owed := s.watches.takeOwed(); owed > 0 {
			etcdhooks.RepeatProgress(s.ctx, owed)
		}
	}
	return s.ServerStream.SendMsg(m)
}

// check ends the stream at its first refusal. A watch that went on would have a gap.
func (s *gatedStream) check(shut error) error {
	if shut != nil {
		s.cancel(shutError{shut})
	}
	return s.ctx.Err()
}

// whileOpen returns a context that ends, with a shutError, when a silent stream must.
func (g *Gate) whileOpen(parent context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		older := g.arrive()
		for old := older; pace.Sleep(ctx, StreamCheckEvery); {
			now := g.arrive()
			if shut := g.awaitSince(ctx, older); shut != nil {
				cancel(shutError{shut})
			}
			older, old = old, now
		}
	}()
	return ctx, cancel
}

// awaitSince waits for an open gate and that round. An idle cluster has no rounds but these, so one may
// begin just as the quorum is lost. The gate then shuts, and the stream has the rest of its patience.
func (g *Gate) awaitSince(stream context.Context, round gate.Round) error {
	for end := time.Now().Add(StreamPatience); ; {
		if err := g.hold(stream, time.Until(end)); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(stream, streamRoundWait)
		err := g.awaitRound(ctx, round)
		cancel()
		if err == nil || g.Shut() == nil {
			return err
		}
	}
}
