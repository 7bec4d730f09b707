package keystore

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// watchers checks a pair's watches in two ways. Twin streams, one on each store, are read at once and have no watch in the past, so
// their responses must be equal. Slow streams are only on ours, and what they are told must be true of the events that etcd's gave.
type watchers struct {
	*pair
	twins map[*side]mvcc.WatchStream
	// every is on all of etcd's keys, and log has its events since the revision.
	every mvcc.WatchStream
	log   []*mvccpb.Event
	since int64
	slow  []*slowStream
}

func newWatchers(p *pair) *watchers {
	w := &watchers{pair: p, every: p.etcds.NewWatchStream(), since: p.etcds.Rev() + 1}
	_, err := w.every.Watch(p.t.Context(), 0, []byte{0}, []byte{}, 0)
	require.NoError(p.t, err)
	w.newTwins()
	for range 2 {
		w.slow = append(w.slow, &slowStream{WatchStream: p.ours.NewWatchStream(), of: w, watches: map[mvcc.WatchID]*slowWatch{}})
	}
	return w
}

func (w *watchers) newTwins() {
	for _, old := range w.twins {
		old.Close()
	}
	w.twins = map[*side]mvcc.WatchStream{w.ours: w.ours.NewWatchStream(), w.etcds: w.etcds.NewWatchStream()}
}

// afterInstall replaces the twins, since ours gets the snapshot's events later and in fewer responses.
func (w *watchers) afterInstall() { w.newTwins() }

func queued(s mvcc.WatchStream) (all []mvcc.WatchResponse) {
	for range len(s.Chan()) {
		all = append(all, <-s.Chan())
	}
	return all
}

func describeEvents(events []*mvccpb.Event) (all []string) {
	for _, e := range events {
		all = append(all, fmt.Sprint(e.Type, " ", describe(e.Kv)))
	}
	return all
}

// record follows each change of etcd's store, and drops what its twin has been sent.
func (w *watchers) record() {
	queued(w.twins[w.etcds])
	for _, r := range queued(w.every) {
		w.log = append(w.log, r.Events...)
	}
}

// follow follows each call that both stores were given.
func (w *watchers) follow() {
	w.agree(func(s *side) (all []string) {
		for _, r := range queued(w.twins[s]) {
			all = append(all, fmt.Sprint(r.WatchID, r.Revision, r.CompactRevision, describeEvents(r.Events)))
		}
		slices.Sort(all)
		return all
	})
	w.record()
}

var filters = [][]mvcc.FilterFunc{
	nil, nil,
	{func(e *mvccpb.Event) bool { return e.Type == mvccpb.Event_PUT }},
	{func(e *mvccpb.Event) bool { return e.Type == mvccpb.Event_DELETE }},
}

func (w *watchers) step() {
	if w.IntN(3) > 0 {
		w.slow[w.IntN(len(w.slow))].step()
		return
	}
	key, end := w.keyRange()
	kind, id, filter := w.IntN(6), mvcc.WatchID(w.IntN(8)), filters[w.IntN(len(filters))]
	start := []int64{0, w.etcds.Rev() + 1 + w.Int64N(5)}[w.IntN(2)]
	w.agree(func(s *side) []string {
		switch stream := w.twins[s]; kind {
		case 0, 1:
			return []string{fmt.Sprint(stream.Watch(w.t.Context(), id, key, end, start, filter...))}
		case 2, 3:
			return []string{fmt.Sprint(stream.Cancel(id))}
		case 4:
			stream.RequestProgress(id)
			return nil
		default:
			return []string{fmt.Sprint(stream.RequestProgressAll(), stream.Rev())}
		}
	})
	w.follow()
}

// end waits until each slow watch has had all of its events.
func (w *watchers) end() {
	for _, s := range w.slow {
		for id, x := range s.watches {
			if x.next > w.ours.Rev() { // etcd tells of no progress while a watch has yet to begin
				s.cancel(id)
			}
		}
		for deadline := time.Now().Add(patience); !s.RequestProgressAll(); time.Sleep(100 * time.Microsecond) {
			require.True(w.t, time.Now().Before(deadline), "a watch never caught up")
			s.readSome(mvcc.ChanBufLen())
		}
		s.readSome(mvcc.ChanBufLen())
		s.Close()
	}
	w.every.Close()
	for _, twin := range w.twins {
		twin.Close()
	}
}

type slowStream struct {
	mvcc.WatchStream
	of      *watchers
	watches map[mvcc.WatchID]*slowWatch
	// read counts the responses that have been read.
	read int
}

type slowWatch struct {
	key, end []byte
	filters  []mvcc.FilterFunc
	// next is the first revision that it has not had, and made is how many responses its stream had been sent before it.
	next int64
	made int
}

func (s *slowStream) step() {
	w := s.of
	ids := slices.Sorted(maps.Keys(s.watches))
	switch kind := w.IntN(12); {
	case kind < 5 && len(ids) < 30:
		key, end := w.keyRange()
		start := max(w.revision(w.ours), w.since)
		x := &slowWatch{key, end, filters[w.IntN(len(filters))], start, 0}
		if start == w.ours.Rev()+1 && w.IntN(2) == 0 {
			start = 0
		}
		if id, err := s.Watch(w.t.Context(), clientv3.AutoWatchID, key, end, start, x.filters...); err == nil {
			x.made, s.watches[id] = s.read+len(s.Chan()), x
		}
	case kind < 7 && len(ids) > 0:
		s.RequestProgress(ids[w.IntN(len(ids))])
	case kind < 8 && len(ids) > 0:
		s.cancel(ids[w.IntN(len(ids))])
	case kind < 10:
		s.RequestProgressAll()
	default:
		s.readSome(w.IntN(2 * mvcc.ChanBufLen()))
	}
}

func (s *slowStream) cancel(id mvcc.WatchID) {
	require.NoError(s.of.t, s.Cancel(id))
	delete(s.watches, id)
}

func (s *slowStream) readSome(most int) {
	t := s.of.t
	for range min(most, len(s.Chan())) {
		r := <-s.Chan()
		s.read++
		switch x := s.watches[r.WatchID]; {
		case r.WatchID == clientv3.InvalidWatchID:
			for _, x := range s.watches {
				if x.made < s.read {
					s.expect(x, r.Revision, nil)
				}
			}
		case x == nil: // it has been cancelled since
		case r.CompactRevision != 0:
			require.Less(t, x.next, r.CompactRevision, "the watch needed nothing that was compacted")
			require.LessOrEqual(t, r.CompactRevision, s.of.ours.FirstRev())
			s.cancel(r.WatchID)
		case len(r.Events) == 0:
			s.expect(x, r.Revision, nil)
		default:
			last := r.Events[len(r.Events)-1].Kv.ModRevision
			require.LessOrEqual(t, last, r.Revision)
			s.expect(x, last, r.Events)
		}
	}
}

// expect checks that the events are all that the watch is due, up to the end of a revision.
func (s *slowStream) expect(x *slowWatch, through int64, got []*mvccpb.Event) {
	var want []*mvccpb.Event
	for _, e := range s.of.log {
		key := e.Kv.Key
		covered := bytes.Equal(key, x.key) || x.end != nil && bytes.Compare(key, x.key) > 0 && (len(x.end) == 0 || bytes.Compare(key, x.end) < 0)
		if covered && e.Kv.ModRevision >= x.next && e.Kv.ModRevision <= through && (x.filters == nil || !x.filters[0](e)) {
			want = append(want, e)
		}
	}
	require.Equal(s.of.t, describeEvents(want), describeEvents(got))
	x.next = max(x.next, through+1)
}
