package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"requorum/internal/core/fleet"
)

// Breach is a kind of broken promise.
type Breach string

// The breaches that a history can show.
const (
	LostWrite       Breach = "lost-write"
	NotLinearizable Breach = "not-linearizable"
	StaleRead       Breach = "stale-serializable-read"
	RevisionBack    Breach = "revision-went-back"
	TwoGenerations  Breach = "two-generations"
	WatchGap        Breach = "watch-gap"
	DamagedData     Breach = "damaged-data"
	AnsweredBlocked Breach = "answered-while-blocked"
	CheckerTimeout  Breach = "checker-time-out"
)

// Finding is a breach, how often it happened, and the first case.
type Finding struct {
	Breach  Breach `json:"breach"`
	Count   int    `json:"count"`
	Example string `json:"example"`
}

// Verdict is the judgement of a history.
type Verdict struct {
	Findings []Finding `json:"findings,omitempty"`
	// Acknowledged counts the writes that clients were told had happened. Lost counts those of them
	// that are gone without leave, and Discarded those that an override gave up.
	Acknowledged int `json:"acknowledged"`
	Lost         int `json:"lost"`
	Discarded    int `json:"discarded"`
}

// Add records one case of a breach.
func (v *Verdict) Add(b Breach, format string, args ...any) {
	if i := slices.IndexFunc(v.Findings, func(f Finding) bool { return f.Breach == b }); i >= 0 {
		v.Findings[i].Count++
		return
	}
	v.Findings = append(v.Findings, Finding{b, 1, fmt.Sprintf(format, args...)})
}

// Check judges a history. The search for a linearization may take as long as patience.
func Check(h *History, patience time.Duration) Verdict {
	var v Verdict
	answered := slices.DeleteFunc(slices.Clone(h.Ops), func(o Op) bool { return !o.Answered })
	slices.SortStableFunc(answered, func(a, b Op) int { return cmp.Compare(a.End, b.End) })
	checkKept(h, answered, &v)
	checkFinal(h, &v)
	checkReads(h, answered, &v)
	checkOrder(answered, &v)
	checkGenerations(h, answered, &v)
	checkWatches(h, answered, &v)
	checkLinearizable(h, patience, &v)
	for _, o := range answered {
		if slices.ContainsFunc(h.Silent, func(w Window) bool { return o.Start >= w.From && o.End <= w.To }) {
			v.Add(AnsweredBlocked, "%s", o)
		}
	}
	return v
}

// precedents returns, for any request, the greatest by rank of the replies that had arrived before
// it was sent. The replies are in order of arrival.
func precedents[R cmp.Ordered](answered []Op, rank func(Op) R) func(Op) (Op, bool) {
	best := make([]int, len(answered))
	for i := 1; i < len(answered); i++ {
		best[i] = best[i-1]
		if rank(answered[i]) > rank(answered[best[i]]) {
			best[i] = i
		}
	}
	return func(o Op) (Op, bool) {
		n := sort.Search(len(answered), func(i int) bool { return answered[i].End >= o.Start })
		if n == 0 {
			return Op{}, false
		}
		return answered[best[n-1]], true
	}
}

// checkOrder holds revisions to real time, across keys and across overrides.
func checkOrder(answered []Op, v *Verdict) {
	before := precedents(answered, func(o Op) fleet.Revision { return o.Revision })
	taken := map[fleet.Revision]Op{}
	for _, o := range answered {
		if other, used := taken[o.Revision]; o.Wrote && used {
			v.Add(RevisionBack, "%s and %s share a revision", other, o)
			continue
		}
		if o.Wrote {
			taken[o.Revision] = o
		}
		p, ok := before(o)
		if !ok || o.Revision > p.Revision || o.Revision == p.Revision && !o.Wrote {
			continue
		}
		if o.Kind == SerialRead {
			v.Add(StaleRead, "%s came after %s", o, p)
		} else {
			v.Add(RevisionBack, "%s came after %s", o, p)
		}
	}
}

// checkGenerations finds a generation that answered after its successor had. A generation has one
// cluster ID. A source that kept running carries its ID into the next, but never past an override.
func checkGenerations(h *History, answered []Op, v *Verdict) {
	// Stock etcd's terms are all of generation 0, so its cluster IDs rank by first appearance.
	order, first := map[fleet.EtcdClusterID]uint64{}, map[fleet.EtcdClusterID]Era{}
	owner := map[fleet.Generation]fleet.EtcdClusterID{}
	for _, o := range answered {
		id, g := o.Era.Cluster, o.Era.Term.Generation()
		if _, ok := order[id]; !ok {
			order[id], first[id] = uint64(len(order)), o.Era
		}
		owner[g] = cmp.Or(owner[g], id)
		if g > 0 && owner[g] != id {
			v.Add(TwoGenerations, "%s: that generation also has cluster ID %x", o, owner[g])
		} else if h.timeline(o.Era) != h.timeline(first[id]) {
			v.Add(TwoGenerations, "%s: cluster ID %x has outlived an override", o, id)
		}
	}
	for _, rank := range []func(Op) uint64{
		func(o Op) uint64 { return uint64(o.Era.Term.Generation()) },
		func(o Op) uint64 {
			return uint64(first[o.Era.Cluster].Term.Generation().FirstTerm()) + order[o.Era.Cluster]
		},
	} {
		before := precedents(answered, rank)
		for _, o := range answered {
			if p, ok := before(o); ok && rank(p) > rank(o) {
				v.Add(TwoGenerations, "%s came after %s", o, p)
			}
		}
	}
}
