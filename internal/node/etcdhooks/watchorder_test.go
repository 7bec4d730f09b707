package etcdhooks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

func watchStream(t *testing.T) (mvcc.WatchableKV, mvcc.WatchStream) {
	kv := serve(t, func(s *etcdserver.EtcdServer) { UseBackend(s, s.Backend(), nil) }).Watchable()
	stream := kv.NewWatchStream()
	t.Cleanup(func() {
		stream.Close()
		for range stream.Chan() { //nolint:revive // as etcd does
		}
	})
	return kv, stream
}

func TestQueuedProgressPassesNoHistoryOfALaterWatch(t *testing.T) {
	kv, stream := watchStream(t)
	old := kv.Put([]byte("b"), nil, 0)
	must[mvcc.WatchID](t)(stream.Watch(t.Context(), 1, []byte("a"), nil, 0))
	stream.Rev()
	for range 100 {
		kv.Put([]byte("a"), nil, 0)
	}
	stream.RequestProgressAll()
	begun := make(chan struct{})
	go func() {
		defer close(begun)
		_, _ = stream.Watch(t.Context(), 2, []byte("b"), nil, old) // its event shows that it began
		stream.Rev()
	}()
	// The client is slow: it takes one response at a time, until the watch has begun.
	for waiting := true; waiting; {
		select {
		case <-begun:
			waiting = false
		case <-time.After(100 * time.Millisecond):
			require.Len(t, (<-stream.Chan()).Events, 1)
		}
	}
	for r := <-stream.Chan(); r.WatchID != 2; r = <-stream.Chan() {
		require.NotEqualValues(t, clientv3.InvalidWatchID, r.WatchID, "it says that the event of revision %d has been sent", old)
	}
	require.Eventually(t, stream.RequestProgressAll, time.Minute, 10*time.Millisecond)
	require.EqualValues(t, clientv3.InvalidWatchID, (<-stream.Chan()).WatchID, "later progress is told")
}

func TestNoEventLeavesBeforeItsWatchsOptionsAreNoted(t *testing.T) {
	kv, stream := watchStream(t)
	must[mvcc.WatchID](t)(stream.Watch(t.Context(), 1, []byte("a"), nil, 0))
	kv.Put([]byte("a"), nil, 0)
	select {
	case <-stream.Chan():
		t.Error("etcd would send it with no previous value")
		stream.Rev()
	case <-time.After(100 * time.Millisecond):
		stream.Rev()
		require.Len(t, (<-stream.Chan()).Events, 1)
	}
}
