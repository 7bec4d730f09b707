package etcdhooks

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// overtaken has a write come just before each watch begins, and two just after.
type overtaken struct {
	mvcc.WatchStream
	write func()
}

func (s overtaken) Watch(ctx context.Context, id mvcc.WatchID, key, end []byte, start int64, filters ...mvcc.FilterFunc) (mvcc.WatchID, error) {
	s.write()
	defer s.write()
	defer s.write()
	return s.WatchStream.Watch(ctx, id, key, end, start, filters...)
}

func TestAWatchFromNowGetsAllThatFollowsItsRevisionAndNothingElse(t *testing.T) {
	s := serve(t, func(s *etcdserver.EtcdServer) { UseBackend(s, s.Backend(), nil) })
	key := []byte("k")
	write := func() { s.KV().Put(key, nil, 0) }
	for _, racing := range []func(){func() {}, write} {
		stream := &datedWatches{WatchStream: OwnWatches(s), restoring: new(sync.RWMutex)}
		stream.WatchStream = overtaken{stream.WatchStream, racing}
		must[mvcc.WatchID](t)(stream.Watch(t.Context(), 0, key, nil, 0))
		write()
		for next := stream.Rev() + 1; next <= s.KV().Rev(); next++ {
			require.Equal(t, next, (<-stream.Chan()).Events[0].Kv.ModRevision)
		}
		require.Empty(t, stream.Chan())
		require.Equal(t, s.KV().Rev(), stream.Rev(), "a later reply has the newest")
		stream.Close()
	}
}
