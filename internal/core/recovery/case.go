package recovery

import (
	"cmp"
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// Case assembles the input of a verdict.
func (f Facts) Case() fleet.Case {
	c := f.Cluster
	all := fleet.Case{UID: c.UID, Opened: c.Opened, Closing: c.Generation, History: soundFrom(&c), LeapPast: c.LeapPast, Disputed: c.Dispute != "", Base: f.Base, Floors: fleet.Floors{}}
	if c.Unopened() {
		all.Earlier = &c.Origin
	}
	if i := slices.IndexFunc(c.Lapsed, func(gap fleet.Gap) bool { return gap.After >= c.Opened }); i >= 0 {
		all.Lapsed = c.Lapsed[i:]
	}
	for id, floor := range f.Floors {
		if id.Generation() == c.Opened {
			all.Floors[id] = floor
		}
	}
	for _, m := range slices.SortedStableFunc(slices.Values(c.Members), f.betterSourceFirst) {
		if m.Fresh && m.Role == fleet.Joining {
			continue // it was never proposed as a member, so waiting for it could not help
		}
		v := f.Volumes[m.Volume]
		w := fleet.Witness{Volume: m.Volume, Member: m.Former, Unsound: m.Unsound(), Short: m.Short, Testimony: v.Testimony}
		w.Gone, w.StillShort = v.Gone, evidence.StillShort(all, w)
		w = f.withFailure(w, *cmp.Or(v.Failed, &m.Failed))
		if !c.Unopened() {
			w.Member, all.Floors[c.Identity(m).FloorKey()] = m.ID, FloorOf(&c, f.Floors, m)
		}
		all.Witnesses = append(all.Witnesses, w)
		rejoining := m.Role == fleet.Joining || c.Unopened()
		if t := w.Testimony; t != nil && (m.Short || t.Undone != "" || c.Lapsed.Has(t.Identity.Generation()) || rejoining && predates(t.Identity, c.Opened, w.Member)) {
			all.Older = append(all.Older, older(&c, w, m.Former))
		}
	}
	for _, r := range c.Retired {
		v := f.Volumes[r.Volume]
		w := fleet.Witness{Volume: r.Volume, Unsound: r.Unsound, Testimony: v.Testimony}
		switch {
		case w.Testimony == nil || !v.MayHaveData(&c, r):
		case r.Keep:
			w.Shares = Served(&c, *w.Testimony)
			all.Kept = append(all.Kept, w)
		default:
			all.Older = append(all.Older, older(&c, f.withFailure(w, r.Failed), 0))
		}
	}
	for _, mirror := range Donors(&c) {
		all.Mirrors = append(all.Mirrors, fleet.MirrorWitness{Mirror: mirror, Testimony: f.Mirrors[mirror.ID]})
	}
	return all
}

// betterSourceFirst orders the witnesses, since the first of several equally fresh logs wins. The volumes that could
// start soonest come first. Of those, the one that holds most calls does, since the others answer their clients later.
func (f Facts) betterSourceFirst(a, b fleet.Member) int {
	rank := func(m fleet.Member) int {
		switch {
		case m.Evict != nil:
			return 2
		case f.Volumes[m.Volume].Placed:
			return 0
		}
		return 1
	}
	first, second := f.Volumes[a.Volume], f.Volumes[b.Volume]
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(second.Calls, first.Calls), second.frozenAt().Compare(first.frozenAt()))
}

// frozenAt is where a frozen member's log ends, and zero for any other member.
func (v Volume) frozenAt() fleet.Position {
	if t := v.Testimony; t != nil && t.Running && t.Disk != nil {
		return t.Disk.Log.Last
	}
	return fleet.Position{}
}

// predates reports whether a volume is still what it was before it was given a member ID in a generation.
func predates(held fleet.Identity, g fleet.Generation, id fleet.MemberID) bool {
	return held.Generation() < g || held.Generation() == g && held.Member < id
}

// withFailure adds the last generation in which a volume failed as the source, if there is one.
func (f Facts) withFailure(w fleet.Witness, failed fleet.Generation) fleet.Witness {
	w.Failed = failed
	if f.Resting && failed != 0 {
		w.Crashing, w.Failure = true, f.Volumes[w.Volume].Failure
	}
	return w
}

// older adds what the record knows of an older volume's history. former is as in Shared.
func older(c *fleet.Cluster, w fleet.Witness, former fleet.MemberID) fleet.Witness {
	if t := w.Testimony; t.Disk != nil {
		// An override that guaranteed nothing may have chosen another history, which is not the cluster's until it opens.
		foreign := c.Unopened() && c.Origin.Kind() == fleet.NewHistory && c.Origin.Committed.Index == 0
		w.Shares = c.Dissenter(w.Volume) != nil || Served(c, *t) || !foreign && c.Origin.Log.Shows(t.Disk.Commit, Shared(c, t.Identity, former))
	}
	return w
}

// Shared is how far the commits of the member on a volume must be those of the origin on record. former is the
// volume's member in the generation that the origin came from.
func Shared(c *fleet.Cluster, held fleet.Identity, former fleet.MemberID) fleet.Index {
	after := cmp.Or(c.Origin.After, former.Generation())
	switch {
	case held.Member == former && held.Generation() == after:
		return c.Origin.Log.Last.Index
	case former != 0 && held.Generation() > after:
		return c.Origin.Committed.Index // it was abandoned since, and its source had to hold that too
	}
	return 0 // it may have been abandoned before, and its entries replaced by others that were committed
}

// Served reports whether a volume is of a generation that opened, with no override since. All that it committed is then
// the cluster's, however many recoveries it has missed.
func Served(c *fleet.Cluster, t fleet.Testimony) bool {
	g := t.Identity.Generation()
	opened := slices.ContainsFunc(c.Openings, func(o fleet.OpenedAt) bool { return o.Generation == g })
	return t.Disk != nil && (g == c.Opened || opened && t.Disk.Revision >= soundFrom(c))
}

// soundFrom is the first history that no override gave up. Until a rebuilt record is proved, any may have been.
func soundFrom(c *fleet.Cluster) fleet.Revision {
	if c.MayLackDecisions() {
		return max(c.History, c.LeapPast)
	}
	return c.History
}

// StandsWithout reports whether a case has a majority without some of its volumes.
func StandsWithout(c fleet.Case, leftOut func(fleet.Witness) bool) bool {
	c.Witnesses = slices.DeleteFunc(slices.Clone(c.Witnesses), leftOut)
	without := evidence.Judge(c)
	return without.Origin != nil || without.NoBase
}
