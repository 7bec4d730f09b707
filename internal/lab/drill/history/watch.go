package history

import (
	"maps"
	"math"

	"requorum/internal/core/fleet"
)

// checkWatches requires that each watch delivered, in order and once, every write that is known to
// have happened in its span. Only a compaction may break a watch, and an override must.
func checkWatches(h *History, answered []Op, v *Verdict) {
	known := make([]map[fleet.Revision]Event, len(h.Overrides)+1)
	for t := range known {
		known[t] = map[fleet.Revision]Event{}
	}
	for _, o := range answered {
		if o.Wrote {
			known[h.timeline(o.Era)][o.Revision] = Event{Key: o.Key, Cell: Cell{o.Token, o.Revision}}
		}
	}
	present := len(h.Overrides)
	if h.Final != nil {
		maps.Copy(known[present], byRevision(h.Final.Log))
	}
	breaks := 0
	for i, w := range h.Watches {
		if w.Compacted {
			breaks++
		}
		t, last := present, w.From-1
		if len(w.Events) > 0 {
			t = h.timeline(w.Events[0].Era)
		}
		for _, e := range w.Events {
			want, ok := known[t][e.Revision]
			switch {
			case h.timeline(e.Era) != t:
				v.Add(WatchGap, "a watch went on to revision %d across an override, and was not told to list again", e.Revision)
			case e.Revision <= last:
				v.Add(WatchGap, "a watch got revision %d after %d", e.Revision, last)
			case ok && (want.Key != e.Key || want.Cell != e.Cell),
				!ok && t == present && h.Final != nil && e.Revision > h.Final.BaseRevision:
				v.Add(WatchGap, "a watch got a write of %s at revision %d that is not the cluster's", e.Key, e.Revision)
			}
			last = max(last, e.Revision)
		}
		if i == len(h.Watches)-1 && h.Final != nil {
			// The last watch was given time to catch up.
			t, last = present, math.MaxInt64
		}
		got := byRevision(w.Events)
		for revision := range known[t] {
			if _, ok := got[revision]; !ok && revision >= w.From && revision <= last {
				v.Add(WatchGap, "the watch from revision %d never got revision %d", w.From, revision)
			}
		}
	}
	if breaks > len(h.Overrides) && !h.Compacts {
		v.Add(WatchGap, "watches were told %d times to list again, after %d overrides", breaks, len(h.Overrides))
	}
}
