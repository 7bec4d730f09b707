package watch

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/adt"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/core/fleet"
)

// set finds the watches of a key, in a time that does not grow with the others.
type set struct {
	// groups has the watches of each key or range, and ranges has the same groups of the latter.
	groups map[keys]group
	ranges adt.IntervalTree
}

// keys are those that a watch is on.
type keys struct {
	first, end string
	isRange    bool
}

type group map[*watch]struct{}

func newSet() *set { return &set{map[keys]group{}, adt.NewIntervalTree()} }

// keys begins a range no earlier than the least key, since the tree takes an empty string for infinity. No key is empty.
func (w *watch) keys() keys {
	if w.end == nil {
		return keys{first: string(w.key)}
	}
	return keys{cmp.Or(string(w.key), "\x00"), string(w.end), true}
}

func (k keys) interval() adt.Interval { return adt.NewStringAffineInterval(k.first, k.end) }

func (s *set) add(w *watch) {
	k := w.keys()
	if s.groups[k] == nil {
		if s.groups[k] = (group{}); k.isRange {
			s.ranges.Insert(k.interval(), s.groups[k])
		}
	}
	s.groups[k][w] = struct{}{}
}

func (s *set) remove(w *watch) {
	k := w.keys()
	if delete(s.groups[k], w); len(s.groups[k]) == 0 {
		if delete(s.groups, k); k.isRange {
			s.ranges.Delete(k.interval())
		}
	}
}

func (s *set) all() (watches []*watch) {
	for _, g := range s.groups {
		watches = slices.AppendSeq(watches, maps.Keys(g))
	}
	return watches
}

func (s *set) Ranges() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, end []byte) bool) {
		for k := range s.groups {
			var end []byte
			if k.isRange {
				end = []byte(k.end)
			}
			if !yield([]byte(k.first), end) {
				return
			}
		}
	}
}

// Has reports whether any watch is on a key.
func (s *set) Has(key []byte) bool {
	return s.groups[keys{first: string(key)}] != nil || s.ranges.Len() > 0 && s.ranges.Intersects(adt.NewStringAffinePoint(string(key)))
}

// events returns what each watch is due of some changes. A watch that is due none is left out.
func (s *set) events(changes []Change) (due map[*watch][]*mvccpb.Event) {
	give := func(g group, c Change) {
		for w := range g {
			if e := w.event(c); e != nil {
				if due == nil {
					due = make(map[*watch][]*mvccpb.Event, len(g))
				}
				due[w] = append(due[w], e)
			}
		}
	}
	for _, c := range changes {
		give(s.groups[keys{first: string(c.Key)}], c)
		if s.ranges.Len() > 0 {
			s.ranges.Visit(adt.NewStringAffinePoint(string(c.Key)), func(found *adt.IntervalValue) bool {
				give(found.Val.(group), c)
				return true
			})
		}
	}
	return due
}

// event returns nil if the watch has had the change, or does not want it. Each watch gets an event of its own,
// since etcd's service adds the previous value to those of the watches that asked for it.
func (w *watch) event(c Change) *mvccpb.Event {
	if fleet.Revision(c.ModRevision) < w.next {
		return nil
	}
	e := &mvccpb.Event{Kv: c}
	if c.CreateRevision == 0 {
		e.Type = mvccpb.Event_DELETE
	}
	if slices.ContainsFunc(w.filters, func(drops mvcc.FilterFunc) bool { return drops(e) }) {
		return nil
	}
	return e
}
