package history

import (
	"maps"
	"sort"

	"requorum/internal/core/fleet"
)

// checkKept looks for every acknowledged write in the final state. An override may discard only
// writes past its guarantee, and only from the end of the timeline that it closed.
func checkKept(h *History, answered []Op, v *Verdict) {
	var log map[fleet.Revision]Event
	if h.Final != nil {
		log = byRevision(h.Final.Log)
	}
	var gone []Op
	// An override may give the writes past its guarantee new revisions. They are judged by those that they had.
	movable := map[Token]fleet.Revision{}
	for _, o := range answered {
		if t := h.timeline(o.Era); o.Wrote && t < len(h.Overrides) && o.Revision > h.guaranteed(t) {
			movable[o.Token] = o.Revision
		}
	}
	lastKept := map[int]fleet.Revision{}
	for _, o := range answered {
		if !o.Wrote {
			continue
		}
		v.Acknowledged++
		if h.Final == nil {
			continue
		}
		found := h.Final.Base[o.Key]
		if o.Revision > h.Final.BaseRevision {
			found = log[o.Revision].Cell
		} else if had, moved := movable[found.Token]; moved {
			found.Revision = had
		}
		// A later revision in the base means that the key was overwritten, which proves nothing.
		if t := h.timeline(o.Era); found == (Cell{o.Token, o.Revision}) {
			lastKept[t] = max(lastKept[t], o.Revision)
		} else if found.Revision <= o.Revision || found.Token == o.Token {
			gone = append(gone, o)
		}
	}
	for _, o := range gone {
		t := h.timeline(o.Era)
		switch {
		case t == len(h.Overrides):
			v.Add(LostWrite, "%s is gone", o)
		case o.Revision <= h.guaranteed(t):
			v.Add(LostWrite, "%s is gone, though revision %d was guaranteed", o, h.guaranteed(t))
		case o.Revision < lastKept[t]:
			v.Add(LostWrite, "%s is gone, though the later revision %d was kept", o, lastKept[t])
		default:
			v.Discarded++
			continue
		}
		v.Lost++
	}
}

// guaranteed is how much of a timeline every override since has promised to keep. A later override
// can go back further than an earlier one, to an old backup.
func (h *History) guaranteed(timeline int) fleet.Revision {
	least := h.Overrides[timeline].Guaranteed
	for _, o := range h.Overrides[timeline:] {
		least = min(least, o.Guaranteed)
	}
	return least
}

func byRevision(events []Event) map[fleet.Revision]Event {
	index := make(map[fleet.Revision]Event, len(events))
	for _, e := range events {
		index[e.Revision] = e
	}
	return index
}

// checkFinal requires that the final state is made of writes that were sent, each applied once,
// and that the keys agree with the log.
func checkFinal(h *History, v *Verdict) {
	if h.Final == nil {
		return
	}
	if n := h.Final.BadPreload; n > 0 {
		v.Add(DamagedData, "%d preloaded keys are missing or changed", n)
	}
	possible := map[Token]string{}
	for _, o := range h.Ops {
		if o.Wrote || o.Kind.Writes() && !o.Answered {
			possible[o.Token] = o.Key
		}
	}
	state := map[string]Cell{}
	apply := func(key string, c Cell) {
		if possible[c.Token] != key {
			v.Add(DamagedData, "%s at revision %d holds a value that was not written there, or not then", key, c.Revision)
		}
		delete(possible, c.Token)
		state[key] = c
	}
	for key, c := range h.Final.Base {
		apply(key, c)
	}
	for _, e := range h.Final.Log {
		apply(e.Key, e.Cell)
	}
	if !maps.Equal(state, h.Final.Keys) {
		v.Add(DamagedData, "the final keys (%d) are not what the cluster's own log adds up to (%d)", len(h.Final.Keys), len(state))
	}
}

// checkReads requires that each read saw what the final log says the key held at the revision of
// the reply. This catches a value that was visible once, never acknowledged, and then lost.
func checkReads(h *History, answered []Op, v *Verdict) {
	if h.Final == nil {
		return
	}
	versions := map[string][]Cell{}
	for _, e := range h.Final.Log {
		versions[e.Key] = append(versions[e.Key], e.Cell)
	}
	for _, o := range answered {
		if o.Wrote || o.Revision < h.Final.BaseRevision || h.timeline(o.Era) < len(h.Overrides) {
			continue
		}
		want, cells := h.Final.Base[o.Key], versions[o.Key]
		if n := sort.Search(len(cells), func(i int) bool { return cells[i].Revision > o.Revision }); n > 0 {
			want = cells[n-1]
		}
		if o.Saw != want {
			v.Add(NotLinearizable, "%s saw the write of revision %d, where the final log has that of %d", o, o.Saw.Revision, want.Revision)
		}
	}
}
