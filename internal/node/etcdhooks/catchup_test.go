package etcdhooks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

func TestAWatchThatIsBehindWaitsToBeCaughtUp(t *testing.T) {
	was := StopWatchPoll()
	t.Cleanup(func() { watchResyncPeriod = was })
	require.Equal(t, 100*time.Millisecond, was)
	s := serve(t, func(s *etcdserver.EtcdServer) { UseBackend(s, s.Backend(), nil) })
	key, catchUp, stream := []byte("k"), CatchUpWatches(s), OwnWatches(s)
	defer stream.Close()
	first := s.KV().Put(key, nil, 0)
	must[mvcc.WatchID](t)(stream.Watch(t.Context(), 0, key, nil, first))
	require.Len(t, WatchesBehind(s), 1)
	time.Sleep(3 * was)
	require.Empty(t, stream.Chan())

	left, slow := catchUp()
	require.Zero(t, left)
	require.False(t, slow)
	require.Len(t, stream.Chan(), 1)
	for range cap(stream.Chan()) {
		s.KV().Put(key, nil, 0)
	}
	require.Eventually(t, func() bool { _, slow := catchUp(); return slow }, time.Minute, time.Millisecond)
}
