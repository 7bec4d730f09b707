package etcdhooks

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// OwnWatches returns a stream for use inside the process. The server's own is only for etcd's gRPC service, whose order of calls it relies on.
func OwnWatches(s *etcdserver.EtcdServer) mvcc.WatchStream {
	return s.KV().(installKV).WatchableKV.NewWatchStream()
}

func (kv installKV) NewWatchStream() mvcc.WatchStream {
	return inOrder(&datedWatches{WatchStream: kv.WatchableKV.NewWatchStream(), restoring: &kv.i.restoring})
}

// datedWatches gives a watch "from now" a revision that all its events follow. etcd begins the watch and
// then reads the revision for its reply, on one goroutine, and a write can come between the two.
type datedWatches struct {
	mvcc.WatchStream
	restoring *sync.RWMutex
	// began is the answer to the next call of Rev, or zero.
	began atomic.Int64
}

func (s *datedWatches) Watch(ctx context.Context, id mvcc.WatchID, key, end []byte, start int64, filters ...mvcc.FilterFunc) (mvcc.WatchID, error) {
	if start != 0 {
		return s.WatchStream.Watch(ctx, id, key, end, start, filters...)
	}
	// A filter sees each event before its revision can be read, unless a snapshot brings it.
	s.restoring.RLock()
	defer s.restoring.RUnlock()
	var first atomic.Int64
	id, err := s.WatchStream.Watch(ctx, id, key, end, 0, append(slices.Clip(filters), func(e *mvccpb.Event) bool {
		first.CompareAndSwap(0, e.Kv.ModRevision)
		return false
	})...)
	began := s.WatchStream.Rev()
	if seen := first.Load(); seen != 0 {
		began = min(began, seen-1)
	}
	s.began.Store(began)
	return id, err
}

func (s *datedWatches) Rev() int64 {
	if began := s.began.Swap(0); began != 0 {
		return began
	}
	return s.WatchStream.Rev()
}
