package watch

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/core/fleet"
)

// The store's tests compare what watches are told with etcd's. These are of how much work that takes.

// store has one change for each revision.
type store struct {
	*Hub
	t *testing.T
	// during, if set, is called in each read of the history.
	during func()

	mu      sync.Mutex
	changes []Change
	// read counts the revisions that have been read.
	read int
}

func newStore(t *testing.T, revisions int, during func(*store)) *store {
	s := &store{t: t}
	if during != nil {
		s.during = func() { during(s) }
	}
	s.Hub = NewHub(s.history)
	t.Cleanup(s.Close)
	for range revisions {
		s.put("k", nil)
	}
	return s
}

func (s *store) put(key string, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &mvccpb.KeyValue{Key: []byte(key), Value: value, CreateRevision: 1, ModRevision: int64(len(s.changes) + 1)}
	s.changes = append(s.changes, c)
	s.Publish([]Change{c}, func() {})
}

func (s *store) history(from, through fleet.Revision, wanted Wanted) Window {
	if s.during != nil {
		s.during()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w, bytes := Window{Through: from - 1}, 0
	for ; w.Through < through && bytes < 1<<20; w.Through++ {
		if c := s.changes[w.Through]; wanted.Has(c.Key) {
			w.Changes, bytes = append(w.Changes, c), bytes+len(c.Value)
		}
		s.read++
	}
	return w
}

func (s *store) watch(key string, start int64) mvcc.WatchStream {
	stream := s.NewStream()
	_, err := stream.Watch(s.t.Context(), 0, []byte(key), nil, start)
	require.NoError(s.t, err)
	s.t.Cleanup(stream.Close)
	return stream
}

// expect reads each revision from one through another.
func expect(t *testing.T, stream mvcc.WatchStream, next, through int64) {
	for next <= through {
		select {
		case r := <-stream.Chan():
			for _, e := range r.Events {
				if e.Kv.ModRevision != next {
					t.Fatalf("got revision %d for %d", e.Kv.ModRevision, next)
				}
				next++
			}
		case <-time.After(time.Minute):
			t.Fatalf("revision %d never came", next)
		}
	}
}

func TestACrowdOfWatchesSharesItsReads(t *testing.T) {
	t.Parallel()
	const revisions, crowd = 3000, 200
	gathered := make(chan struct{})
	s := newStore(t, revisions, func(*store) { <-gathered })
	var streams []mvcc.WatchStream
	for n := range crowd {
		streams = append(streams, s.watch("k", int64(1+n*10)))
	}
	close(gathered)
	for n, stream := range streams {
		expect(t, stream, int64(1+n*10), revisions)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	require.Less(t, s.read, 4*revisions)
}

func TestAWatchOvertakesAWriterThatNeverRests(t *testing.T) {
	t.Parallel()
	s := newStore(t, 10, func(s *store) { s.put("k", nil) }) // which also shows that no read holds up a write
	stream := s.watch("k", 1)
	expect(t, stream, 1, 11)
	require.True(t, stream.RequestProgressAll())
}

func TestAWatchFromFarBackDoesNotHoldUpOneThatIsClose(t *testing.T) {
	t.Parallel()
	const revisions = 50 * windowRevisions
	allowed := make(chan struct{})
	s := newStore(t, revisions, func(*store) { <-allowed })
	defer close(allowed)
	s.watch("other", 1)
	near := s.watch("k", revisions)
	for range 3 {
		allowed <- struct{}{}
	}
	expect(t, near, revisions, revisions)
}

func TestAReaderThatStopsIsKeptFewBytes(t *testing.T) {
	t.Parallel()
	const revisions, valueBytes = 100, 1 << 20
	s, value := newStore(t, 0, nil), make([]byte, valueBytes)
	stream := s.watch("k", 0)
	for range revisions {
		s.put("k", value)
	}
	require.LessOrEqual(t, len(stream.Chan()), queuedBytes/valueBytes)
	require.False(t, stream.RequestProgressAll())
	expect(t, stream, 1, revisions)
}

func TestAStreamWithMoreWatchesThanRoomGetsEveryEvent(t *testing.T) {
	t.Parallel()
	const watches, revisions = 5 * queuedResponses, 20
	s := newStore(t, 0, nil)
	stream := s.NewStream()
	defer stream.Close()
	for n := range watches {
		_, err := stream.Watch(t.Context(), 0, []byte("a"), fmt.Append(nil, "z", n%7), 0)
		require.NoError(t, err)
	}
	go func() {
		for range revisions {
			s.put("k", nil)
		}
	}()
	had := map[mvcc.WatchID]int64{}
	for left := watches * revisions; left > 0; {
		r := <-stream.Chan()
		for _, e := range r.Events {
			had[r.WatchID], left = had[r.WatchID]+1, left-1
			require.Equal(t, had[r.WatchID], e.Kv.ModRevision)
		}
	}
}
