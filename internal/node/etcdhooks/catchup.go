package etcdhooks

import (
	"context"
	"reflect"
	"sync"
	"time"
	"unsafe"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

//go:linkname watchResyncPeriod go.etcd.io/etcd/server/v3/storage/mvcc.watchResyncPeriod
var watchResyncPeriod time.Duration

//go:linkname syncWatchers go.etcd.io/etcd/server/v3/storage/mvcc.(*watchableStore).syncWatchers
func syncWatchers(store unsafe.Pointer) (left int)

// StopWatchPoll keeps etcd from waking to look for watches that are behind, and returns how often it would have.
// Call it before the process makes its one server, and then leave those watches to CatchUpWatches.
func StopWatchPoll() (was time.Duration) {
	was, watchResyncPeriod = watchResyncPeriod, time.Minute
	return was
}

// WatchesBehind is signalled when a watch begins in the past, or a snapshot has put them all behind.
// Nothing says that one has fallen behind by being slow. Call it after UseBackend.
func WatchesBehind(s *etcdserver.EtcdServer) <-chan struct{} { return s.KV().(installKV).i.behind }

// CatchUpWatches returns what sends the watches that are behind some of their events. That gives how many are left,
// and whether any others wait for their clients. Call it after UseBackend.
func CatchUpWatches(s *etcdserver.EtcdServer) func() (left int, slow bool) {
	store := s.KV().(installKV).WatchableKV
	mu, victims := field[sync.RWMutex](store, "mu"), find(store, "victims")
	return func() (int, bool) {
		left := syncWatchers(reflect.ValueOf(store).UnsafePointer())
		mu.RLock()
		defer mu.RUnlock()
		return left, victims.Len() > 0
	}
}

func (i *install) noteBehind() {
	select {
	case i.behind <- struct{}{}:
	default:
	}
}

// notedWatches signals WatchesBehind.
type notedWatches struct {
	mvcc.WatchStream
	i *install
}

func (s notedWatches) Watch(ctx context.Context, id mvcc.WatchID, key, end []byte, start int64, filters ...mvcc.FilterFunc) (mvcc.WatchID, error) {
	if start != 0 {
		defer s.i.noteBehind()
	}
	return s.WatchStream.Watch(ctx, id, key, end, start, filters...)
}
