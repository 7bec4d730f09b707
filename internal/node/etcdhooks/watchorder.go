package etcdhooks

import (
	"context"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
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
}

func inOrder(inner mvcc.WatchStream) *orderedWatches {
	s := &orderedWatches{
		WatchStream: inner, out: make(chan mvcc.WatchResponse),
		creating: make(chan chan struct{}), ended: make(chan struct{}), created: func() {},
	}
	go s.relay()
	return s
}

func (s *orderedWatches) Chan() <-chan mvcc.WatchResponse { return s.out }

func (s *orderedWatches) Watch(ctx context.Context, id mvcc.WatchID, key, end []byte, start int64, filters ...mvcc.FilterFunc) (mvcc.WatchID, error) {
	s.created()
	done := make(chan struct{})
	s.created = sync.OnceFunc(func() { close(done) })
	select {
	case s.creating <- done:
	case <-s.ended:
	}
	return s.WatchStream.Watch(ctx, id, key, end, start, filters...)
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
			if older = max(0, older-1); stale {
				s.RequestProgressAll()
			} else {
				s.out <- r
			}
		}
	}
}
