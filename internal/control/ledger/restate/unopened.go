package restate

import (
	"cmp"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// An override's generation begins without some writes, so it is the one kind that a rebuild must not take for opened
// on a guess. The store is told before any opens. One that the store has not heard of lapses (rules 10 and 16).

// unopened is the generation of an override that nothing shows to have opened.
type unopened struct {
	generation fleet.Generation
	// lapses is set if the store shows that it never did, and a copy from before it is in reach.
	lapses bool
}

// findUnopened returns the newest, or zero. It leaves out one that has nothing to give way to, now or later.
func (r reading) findUnopened(left fleet.RecordCopy, all Findings) unopened {
	if r.knownOpened == 0 {
		return unopened{}
	}
	g, history := r.opened, fleet.Revision(0)
	for _, t := range r.own {
		if t.Disk != nil && t.Identity.Generation() == g {
			history = max(history, t.Disk.History)
		}
	}
	if r.old.AwaitsOverride() && history < r.old.History {
		g, history = r.old.Seated(), r.old.History
	}
	if r.showsOpened(g, history, append(all.copies(), left)) {
		return unopened{}
	}
	earlier := slices.ContainsFunc(r.found, func(f Finding) bool {
		t, own := r.own[f.Where.ID]
		return own && (f.Aside.Member != 0 || t.Disk != nil && t.Disk.Applied.Index != 0 && t.Disk.Revision < history && t.Identity.Generation() >= r.knownOpened)
	})
	mayReturn := r.old.AwaitsOverride() && slices.ContainsFunc(r.found, func(f Finding) bool { return f.Testimony == nil && f.Where.Status != scheduling.Gone })
	if !earlier && !mayReturn {
		return unopened{}
	}
	return unopened{g, earlier && all.showsOverrides(r.old.UID)}
}

// showsOpened reports whether a record or the store shows that clients may have seen a generation, or another of its history.
func (r reading) showsOpened(g fleet.Generation, history fleet.Revision, records []fleet.RecordCopy) bool {
	stored := r.archived >= g || r.storedHistory >= history || r.backup != nil && r.backup.Applied.Term.Generation() >= g
	return stored || r.knownOpened >= g || slices.ContainsFunc(records, func(kept fleet.RecordCopy) bool {
		c := kept.Record
		return c.UID == r.old.UID && c.History >= history && !c.AwaitsOverride() && !c.Hold.Restated()
	})
}

// mayHaveLapsed reports whether only the store's word speaks for the override that began the generation, and it had
// something to give way to. It can't be let lapse either: a volume whose disk is full opens with no note of that.
func (r reading) mayHaveLapsed() bool {
	served := r.archived >= r.opened || r.backup != nil && r.backup.Applied.Term.Generation() >= r.opened
	if !r.announced || r.opened != r.old.Opened || served {
		return false
	}
	for _, t := range r.own {
		if t.Disk != nil && t.Identity.Generation() < r.opened {
			return true
		}
	}
	return slices.ContainsFunc(r.mirrors, func(m fleet.MirrorTestimony) bool { return m.Disk != nil && m.Of.Generation() < r.opened })
}

// withdraw makes the reading begin from before the overrides of some generations. It returns the running ledger's
// record with their lapse, for setLapseAside.
func (r *reading) withdraw(void []fleet.Generation, left fleet.Cluster, all *Findings) fleet.Cluster {
	if len(void) == 0 {
		return left
	}
	if was := r.old; was.Seated() >= slices.Min(void) {
		r.old.State = all.newestRecord(fleet.RecordCopy{}, was.UID).State
		r.old.Pause, r.old.Deletion, r.old.Namesakes, r.old.LeaseBound = was.Pause, was.Deletion, was.Namesakes, was.LeaseBound
		r.old.LeapPast = max(was.History, was.LeapPast)
	}
	r.old.Generation = r.old.Seated()
	if left.UID != r.old.UID {
		left = fleet.Cluster{UID: r.old.UID}
	}
	left.Lapsed = slices.Clone(left.Lapsed)
	for _, g := range void {
		left.Lapsed = append(left.Lapsed, fleet.Gap{After: r.old.Generation, Doubted: g - 1, Before: g + 1})
	}
	slices.SortStableFunc(left.Lapsed, byEnd)
	// A source speaks as the member that it has set aside, which was sealed. The planner has that put back.
	all.Volumes = slices.Clone(all.Volumes)
	for i, f := range all.Volumes {
		if all.holder(f) == r.old.UID && f.Aside.Member != 0 && slices.Contains(void, f.Testimony.Identity.Generation()) {
			all.Volumes[i].Mirrors, all.Volumes[i].Testimony = fleet.MirrorNotes{}, &fleet.Testimony{
				Volume: f.Where.ID, Identity: f.Aside, SealedThrough: f.Aside.Generation(), Fault: fleet.Refuse(fleet.Unchecked, "it is set aside"),
			}
		}
	}
	return left
}

func byEnd(a, b fleet.Gap) int { return cmp.Compare(a.Before, b.Before) }
