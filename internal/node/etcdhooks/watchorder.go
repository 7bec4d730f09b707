package etcdhooks

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/node/pace"
)

// orderedWatches keeps a stream's responses in order with the creation of its watches. etcd queues the
// progress of all watches, which is false for one that is created before it leaves. And it may send a new
// watch's event before it has noted that the watch wants previous values, or fragments.
type orderedWatches struct {
	mvcc.WatchStream
	out chan mvcc.WatchResponse
	// creating holds the relay up until what it sends is closed. ended is closed when the relay has returned.
	creating chan chan struct{}
	ended    chan struct{}
	// created lets the relay go on. etcd reads a revision for its reply, on the goroutine that called Watch, once it has noted all.
	created func()
	// owed counts the requests for progress that repeat has yet to make.
	owed atomic.Int64

	// mu keeps a request for progress from between the relay's count and the creation of a watch. It guards ids.
	mu  sync.Mutex
	ids map[mvcc.WatchID]bool
}

// Progress asks for the progress of one client stream's watches, from outside that stream.
type Progress struct {
	stream atomic.Pointer[orderedWatches]
}

type progressKey struct{}

// For returns the context that the stream must be served with.
func (p *Progress) For(ctx context.Context) context.Context {
	return context.WithValue(ctx, progressKey{}, p)
}

// Request has the progress of all sent. etcd sends none while a watch is behind, or starts in the future, so each is then asked by itself.
func (p *Progress) Request() {
	s := p.stream.Load()
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.RequestProgressAll() {
		for id := range s.ids {
			s.RequestProgress(id)
		}
	}
}

// RepeatProgress asks again for the progress of all, whose answer had to be left out so many times. The context is the stream's.
func RepeatProgress(ctx context.Context, times int) {
	if p, found := ctx.Value(progressKey{}).(*Progress); found {
		if s := p.stream.Load(); s != nil {
			s.repeat(times)
		}
	}
}

// repeat does not wait, since a creation that holds the lock may be waiting for the caller. A new watch
// may begin behind, and etcd ignores the request until it has caught up.
func (s *orderedWatches) repeat(times int) {
	if s.owed.Add(int64(times)) > int64(times) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), catchUpWait)
		defer cancel()
		for more := true; more; more = s.owed.Add(-1) > 0 {
			_ = pace.Poll(ctx, func() (bool, error) { // one that starts in the future may never catch up
				s.mu.Lock()
				defer s.mu.Unlock()
				return len(s.ids) == 0 || s.RequestProgressAll(), nil
			})
		}
	}()
}

const catchUpWait = time.Minute

func inOrder(inner mvcc.WatchStream) *orderedWatches {
	s := &orderedWatches{
		WatchStream: inner, out: make(chan mvcc.WatchResponse),
		creating: make(chan chan struct{}), ended: make(chan struct{}), created: func() {}, ids: map[mvcc.WatchID]bool{},
	}
	go s.relay()
	return s
}

func (s *orderedWatches) Chan() <-chan mvcc.WatchResponse { return s.out }

func (s *orderedWatches) Watch(ctx context.Context, id mvcc.WatchID, key, end []byte, start int64, filters ...mvcc.FilterFunc) (mvcc.WatchID, error) {
	if p, found := ctx.Value(progressKey{}).(*Progress); found {
		p.stream.Store(s)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.created()
	done := make(chan struct{})
	s.created = sync.OnceFunc(func() { close(done) })
	select {
	case s.creating <- done:
	case <-s.ended:
	}
	id, err := s.WatchStream.Watch(ctx, id, key, end, start, filters...)
	if err == nil {
		s.ids[id] = true
	}
	return id, err
}

func (s *orderedWatches) Cancel(id mvcc.WatchID) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.ids, id)
	return s.WatchStream.Cancel(id)
}

// Close holds the lock, since etcd would send a watch's progress to the channel that it closes.
func (s *orderedWatches) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.ids)
	s.WatchStream.Close()
}

func (s *orderedWatches) Rev() int64 {
	defer s.created()
	return s.WatchStream.Rev()
}

func (s *orderedWatches) relay() {
	defer close(s.ended)
	defer close(s.out)
	in, older := s.WatchStream.Chan(), 0 // older counts those that were queued before the newest watch
	for {
		select {
		case done := <-s.creating:
			older = len(in)
			<-done
		case r, open := <-in:
			if !open {
				return
			}
			stale := older > 0 && r.WatchID == clientv3.InvalidWatchID
			older = max(0, older-1)
			if stale {
				s.repeat(1)
			} else {
				s.out <- r
			}
		}
	}
}
