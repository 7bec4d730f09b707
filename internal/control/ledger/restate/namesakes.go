package restate

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// A name may have been several clusters', one after another, and a backup store may serve several fleets.

// dead returns the clusters that are another fleet's or were deleted, but for the one on record.
func (f Findings) dead(left fleet.RecordCopy) []fleet.ClusterUID {
	dead := slices.Concat(f.stillDeleted(left), f.outlived(left))
	for _, s := range f.Stored {
		if s.Copy != nil && (s.Copy.Fleet != f.Fleet || s.Copy.Record.Deleting) && !f.doubtsDeletion(left, s) {
			dead = append(dead, s.UID)
		}
	}
	return slices.DeleteFunc(dead, func(uid fleet.ClusterUID) bool { return uid == left.Record.UID })
}

// stillDeleted is Deleted, less those that have turned out to have served since their deletion was inferred.
func (f Findings) stillDeleted(left fleet.RecordCopy) []fleet.ClusterUID {
	return slices.DeleteFunc(slices.Clone(f.Deleted), func(uid fleet.ClusterUID) bool {
		seen, inferred := f.Inferred[uid]
		return inferred && RebuiltBetween(seen, f.Served(left, uid))
	})
}

// belongs reports whether a volume's name or its manifest shows it to be of one of the clusters.
func (f Findings) belongs(v fleet.VolumeID, to []fleet.ClusterUID) bool {
	return slices.ContainsFunc(to, v.MadeFor) || slices.ContainsFunc(f.Volumes, func(found Finding) bool {
		return found.Where.ID == v && slices.Contains(to, f.holder(found))
	})
}

// spent reports whether a record was made of nothing but what deleted clusters left.
func (f Findings) spent(left fleet.RecordCopy) bool {
	c, dead := left.Record, f.dead(left)
	if c.Deleting || c.KnowsUID() {
		return !c.Deleting && slices.Contains(f.outlived(left), c.UID)
	}
	return len(c.Members) > 0 && !slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return !f.belongs(m.Volume, dead) })
}

// Destroyed returns the deleted volumes, and those of deleted clusters, that are listed, though their machines have them no more.
func Destroyed(left fleet.RecordCopy, found Findings) (volumes []scheduling.Volume) {
	dead := slices.Concat(found.dead(left), Replaced(left, found))
	for _, f := range found.Volumes {
		if f.Absent && found.belongs(f.Where.ID, dead) || found.wasDeleted(f, left.Record) {
			volumes = append(volumes, f.Where)
		}
	}
	return volumes
}

// living leaves out all that belongs to a dead cluster.
func (f Findings) living(left fleet.RecordCopy) Findings {
	dead, recorded := f.dead(left), left.Record.UID
	f.Stored = slices.DeleteFunc(f.withDoubtedDeletions(left), func(s Stored) bool { return slices.Contains(dead, s.UID) })
	onlyDestroyed := recorded == "" && len(f.Stored) == 0 && !slices.ContainsFunc(f.Volumes, func(v Finding) bool { return v.Where.Status != scheduling.Gone })
	f.Volumes = slices.DeleteFunc(slices.Clone(f.Volumes), func(v Finding) bool {
		// A destroyed volume stays listed. If only such are left, they are those of a deleted cluster that
		// can't be matched: for want of a tag, or of its UID.
		unmatched := !v.Where.ID.Tagged() && len(dead) > 0 || slices.Contains(dead, fleet.UnknownUID(f.Name))
		return onlyDestroyed && unmatched || f.belongs(v.Where.ID, dead)
	})
	return f
}

// holder returns the cluster whose data a volume holds, if that is the volume's own and this fleet's.
func (f Findings) holder(v Finding) fleet.ClusterUID {
	t := v.Testimony
	if t == nil || t.Identity.Volume != v.Where.ID || v.Where.ID.Tagged() && !v.Where.ID.MadeFor(t.Identity.UID) {
		return ""
	}
	if v.Copy != nil && v.Copy.Record.UID == t.Identity.UID && v.Copy.Fleet != f.Fleet {
		return ""
	}
	return t.Identity.UID
}

// meant returns the cluster that has the name if no succession says: the one on record if a volume holds it, or else the
// one that most volumes hold, or else the newest that is known of. It is empty if nothing says.
func (f Findings) meant(left fleet.RecordCopy) fleet.ClusterUID {
	count, best := map[fleet.ClusterUID]int{}, fleet.ClusterUID("")
	for _, v := range f.Volumes {
		if uid := f.holder(v); uid != "" {
			count[uid]++
			if count[uid] > count[best] {
				best = uid
			}
		}
	}
	recorded := left.Record.UID
	switch {
	case count[recorded] > 0:
		return recorded
	case best != "":
		return best
	case len(f.Stored) == 0 && (recorded == "" || recorded == fleet.UnknownUID(f.Name)) && len(f.Volumes) > 0:
		for _, m := range f.Mirrors {
			if slices.ContainsFunc(f.Volumes, func(v Finding) bool { return v.Where.ID.MadeFor(m.Of.UID) }) {
				return m.Of.UID
			}
		}
		return recorded
	case len(f.Stored) == 0:
		return recorded
	}
	newest := slices.MaxFunc(f.Stored, func(a, b Stored) int { return cmp.Or(cmp.Compare(a.version(), b.version()), a.at().Compare(b.at())) })
	if recorded == "" || recorded == fleet.UnknownUID(f.Name) || newest.version() > left.Version {
		return newest.UID
	}
	return recorded
}

// succeeded reports whether a cluster that was being deleted is gone, and another has its name. The
// other's volumes show that by their names, even if none can be read.
func (r reading) succeeded() (stranger bool) {
	for _, f := range r.found {
		switch v := f.Where.ID; {
		case f.Where.Status == scheduling.Gone:
		case v.MadeFor(r.old.UID), r.old.Member(v) != nil, r.old.HasRetired(v), !v.Tagged():
			return false
		default:
			stranger = true
		}
	}
	return stranger && r.old.Deleting
}

// disown leaves the volumes of the name's other clusters out of the record and of the findings, and notes the later ones.
func (r *reading) disown(s succession, all *Findings) {
	c, unseen := &r.old, s.unseen(r.old)
	r.contested = len(unseen) > 0 || c.Hold.Kind() == fleet.HeldContested
	c.Namesakes = slices.Concat(c.Namesakes, unseen)
	c.Members = slices.DeleteFunc(c.Members, func(m fleet.Member) bool { return s.disowns(*c, m.Volume) })
	c.Retired = slices.DeleteFunc(c.Retired, func(retired fleet.Retired) bool { return s.disowns(*c, retired.Volume) })
	all.Volumes = slices.DeleteFunc(slices.Clone(all.Volumes), func(f Finding) bool { return s.disowns(*c, f.Where.ID) })
}

// strangers returns the unread volumes that were made for another cluster, of which no record says whether it is earlier or later.
func (r reading) strangers() []fleet.VolumeID {
	return slices.DeleteFunc(slices.Clone(r.unread), func(v fleet.VolumeID) bool { return !r.old.IsNamesakes(v) })
}

func (s Stored) version() int64 {
	if s.Copy == nil {
		return 0
	}
	return s.Copy.Version
}

func (s Stored) at() (none time.Time) {
	if s.Newest == nil {
		return none
	}
	return s.Newest.At
}

// copies returns the records in the store, and those that volumes have of their own clusters.
func (f Findings) copies() (copies []fleet.RecordCopy) {
	for _, s := range f.Stored {
		if s.Copy != nil {
			copies = append(copies, *s.Copy)
		}
	}
	for _, v := range f.Volumes {
		if v.Copy != nil && f.holder(v) == v.Copy.Record.UID {
			copies = append(copies, *v.Copy)
		}
	}
	return copies
}

// newestRecord returns the latest record of a cluster that is left, or one with only its name and UID.
func (f Findings) newestRecord(left fleet.RecordCopy, uid fleet.ClusterUID) fleet.Cluster {
	newest := fleet.RecordCopy{Record: fleet.Cluster{UID: uid, Spec: fleet.Spec{Name: f.Name}}}
	if uid != "" && left.Record.UID == uid {
		newest = left
	}
	for _, c := range f.copies() {
		// A ledger that went back in time, or was rebuilt without this volume, has written later versions that know less.
		if c.Record.UID == uid && cmp.Or(cmp.Compare(c.Record.Opened, newest.Record.Opened), cmp.Compare(c.Version, newest.Version)) > 0 {
			newest = c
		}
	}
	c := newest.Record.Clone()
	c.ForgetWill()
	c.Pause = nil        // no copy is made when a pause ends
	if c.BehindStore() { // which says nothing against the record
		c.Hold = nil
	}
	if was := left.Record; was.UID == uid || was.UID == fleet.UnknownUID(f.Name) && mayHold(was, uid) {
		if was.OwesLastWrites() && !c.Deleting {
			c.OweLastWrites()
		}
		c.Deleting, c.Partial, c.Pause = c.Deleting || was.Deleting, cmp.Or(was.Partial, c.Partial), was.Pause
		c.LeaseBound.Longest = max(c.LeaseBound.Longest, was.LeaseBound.Longest) // a later generation's copy may be older than a raise
	}
	return c
}

// mayHold reports whether a record with no UID has a volume that may be the cluster's. Its deletion was meant for no other.
func mayHold(c fleet.Cluster, uid fleet.ClusterUID) bool {
	c.UID = uid
	return slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return !c.IsNamesakes(m.Volume) }) ||
		slices.ContainsFunc(c.Retired, func(r fleet.Retired) bool { return !c.IsNamesakes(r.Volume) })
}
