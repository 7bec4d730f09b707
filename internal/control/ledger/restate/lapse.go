package restate

import (
	"slices"

	"requorum/internal/core/fleet"
)

// The override of an unproved record lapses when a missing volume returns (rule 10). Its own generations are void, and
// say nothing of the lost ledger's, which lie below them. So the record is restated as if the override had never
// been decided, and the lapse is then put back on top.

// setLapseAside makes the reading begin from before a lapsed override. left is the running ledger's record. A volume
// that has returned may have replaced it with a later one of the lost ledger's, which knows nothing of the lapse.
func (r *reading) setLapseAside(left fleet.Cluster, all *Findings) {
	// Another override may have been decided since, and held when its source contradicted it.
	forgotten := slices.ContainsFunc(left.Lapsed, func(gap fleet.Gap) bool { return gap.Doubted != 0 && gap.Doubted >= r.old.Generation })
	if left.UID != r.old.UID || !left.LapsedInDoubt() && !forgotten {
		return
	}
	r.lapsed = &left
	if r.old.Generation == left.Generation {
		r.old.Generation = left.Seated()
	}
	for _, gap := range left.Lapsed {
		if !slices.Contains(r.old.Lapsed, gap) {
			r.old.Lapsed = append(slices.Clip(r.old.Lapsed), gap)
		}
	}
	r.old.Lapsed = slices.SortedStableFunc(slices.Values(r.old.Lapsed), byEnd)
	for _, retired := range left.Retired {
		if left.Lapsed.Has(retired.Member.Generation()) && !r.old.HasRetired(retired.Volume) {
			r.old.Retired = append(r.old.Retired, retired)
		}
	}
	for _, f := range all.Volumes {
		if m := r.old.Member(f.Where.ID); (m == nil || m.ID == 0) && f.Aside.Member == 0 && !r.old.HasRetired(f.Where.ID) &&
			all.holder(f) == r.old.UID && left.Lapsed.Has(f.Testimony.Identity.Generation()) {
			r.old.Retired = append(r.old.Retired, fleet.Retired{
				Volume: f.Where.ID, Member: f.Testimony.Identity.Member, Why: "it was made for an override that never opened", Keep: true,
			})
		}
	}
	// The source is unread until its agent has put it back.
	all.Volumes = slices.Clone(all.Volumes)
	for i, f := range all.Volumes {
		if f.Testimony != nil && left.Lapsed.Has(f.Testimony.Identity.Generation()) && !r.old.HasRetired(f.Where.ID) {
			all.Volumes[i] = Finding{Where: f.Where}
		}
	}
}

// withLapse puts back what setLapseAside took off.
func (r reading) withLapse(c fleet.Cluster) fleet.Cluster {
	if r.lapsed == nil {
		return c
	}
	if last := r.lapsed.Lapsed[len(r.lapsed.Lapsed)-1].Before - 1; c.Generation < last {
		c.RestateLapse(last)
	}
	return c
}
