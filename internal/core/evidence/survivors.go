package evidence

import (
	"cmp"
	"slices"

	"requorum/internal/core/fleet"
)

// survivors are the copies that an override could be built on, by how far each can be trusted (rule 10).
// Any of them may be rolled back, or have a damaged log.
type survivors struct {
	// sound is the freshest of the cluster's own history, with all that a mirror can add to it.
	sound *source
	// altered is the freshest of that history with some wrong row.
	altered *source
	// superseded is the freshest that is not known to be of that history.
	superseded *source
}

func survivorsOf(c fleet.Case) survivors {
	var sound, altered, kept, superseded []Copy
	var have material
	for _, w := range c.Witnesses {
		if !genuine(c, w) || w.Crashing || w.Testimony.Disk.Log.Last.Index == 0 {
			continue
		}
		if found := copyOf(w); found.Disk.Altered || w.Unsound {
			altered = append(altered, found)
		} else if sound = append(sound, found); w.Testimony.Fault == nil {
			have.add(found)
		}
	}
	for i, w := range slices.Concat(c.Older, c.Kept) {
		switch {
		case !readable(c, w):
		case w.Unsound || w.Testimony.Disk.Altered:
			if w.Shares {
				altered = append(altered, copyOf(w))
			}
		case !w.Shares:
			superseded = append(superseded, copyOf(w))
		case i < len(c.Older):
			sound = append(sound, copyOf(w))
		default:
			kept = append(kept, copyOf(w))
		}
	}
	have.addOlder(c)
	slices.SortFunc(have.bases, byName)
	found := survivors{sound: freshestSource(sound), altered: freshestSource(altered), superseded: freshestSource(superseded)}
	if s := freshestSource(kept); s != nil && (found.sound == nil || s.log.Last.Compare(heldOfOpened(c, found.sound.log.Last)) > 0) {
		found.sound = s
	}
	for _, mirror := range genuineMirrors(c) {
		if s := have.sourceFor(mirror, false); s != nil && (found.sound == nil || s.log.Last.Compare(found.sound.log.Last) > 0) {
			found.sound = s
		}
	}
	return found
}

// readable reports whether an older volume shows a database of this cluster, whatever is wrong with its rows or its log.
func readable(c fleet.Case, w fleet.Witness) bool {
	if w.Testimony == nil {
		return false
	}
	t := *w.Testimony
	t.Fault, w.Testimony, w.Unsound = nil, &t, false
	return usable(c, w)
}

// heldOfOpened is how much of the generation that last opened is in a log that ends at last. One that has
// been in a later generation has the highest term, and only what that generation began with.
func heldOfOpened(c fleet.Case, last fleet.Position) fleet.Position {
	switch e := c.Earlier; {
	case e == nil || last.Term.Generation() <= c.Opened:
		return last
	case e.Backup != nil && !e.FromArchive():
		return e.Backup.Applied
	case e.Log.Last.Term.Generation() <= c.Opened:
		return e.Log.Last
	default:
		return e.Committed
	}
}

func byName(a, b Copy) int { return cmp.Compare(a.Volume, b.Volume) }

func freshestSource(copies []Copy) *source {
	slices.SortFunc(copies, byName)
	if found := freshest(copies); found != nil {
		return &source{base: *found, log: found.Disk.Log}
	}
	return nil
}

// Superseded reports whether a backup is from before a history, which has since reused its indexes. A history's
// number is above every earlier revision, so this also holds for a backup whose record has no number.
func Superseded(backup fleet.Backup, opened fleet.Generation, history fleet.Revision) bool {
	return backup.Revision < history && backup.Applied.Term.Generation() < opened
}

// offer picks what a plan names: a source, or else the backup if there is one. Rows that are right come before
// freshness, but a volume of another history is no better than a damaged one of this, which lacks less.
func (s survivors) offer(c fleet.Case, backup *fleet.Backup) *source {
	switch {
	case backup == nil:
		return cmp.Or(s.sound, s.altered, s.superseded)
	case s.sound != nil && s.sound.log.Last.Compare(backup.Applied) >= 0:
		return s.sound
	case s.superseded != nil && Superseded(*backup, c.Opened, c.History) && s.superseded.log.Last.Compare(backup.Applied) >= 0:
		return s.superseded
	}
	return nil
}

// passedOver returns the freshest volume in reach for a plan that names none, or nil.
func passedOver(c fleet.Case, v Verdict) (best *fleet.Survivor) {
	for _, w := range slices.Concat(c.Witnesses, c.Older, c.Kept) {
		failure := failureOf(w)
		if w.Crashing = false; !readable(c, w) {
			continue
		}
		found := fleet.Survivor{Volume: w.Volume, Last: heldOfOpened(c, w.Testimony.Disk.Log.Last)}
		if problem := cmp.Or(v.Problems[w.Volume], w.Testimony.Fault, failure); problem != nil && (failure != nil || w.Unsound || w.Testimony.Disk.Altered) {
			found.Unusable = problem.Detail
		}
		if best == nil || cmp.Or(found.Last.Compare(best.Last), cmp.Compare(best.Volume, found.Volume)) > 0 {
			best = &found
		}
	}
	return best
}

// only returns the case with the volumes that an override may read: those that are sealed, and that keep accepts.
func only(c fleet.Case, keep func(fleet.Witness) bool) fleet.Case {
	for _, witnesses := range []*[]fleet.Witness{&c.Witnesses, &c.Older, &c.Kept} {
		*witnesses = slices.DeleteFunc(slices.Clone(*witnesses), func(w fleet.Witness) bool {
			return w.Testimony == nil || w.Testimony.SealedThrough < c.Closing || !keep(w)
		})
	}
	c.Mirrors = slices.DeleteFunc(slices.Clone(c.Mirrors), func(w fleet.MirrorWitness) bool { return w.Testimony == nil || !w.Testimony.Sealed })
	return c
}

// approved returns the volume that an override is built on, or nil if none will do. Another than the one that
// its plan named must be sound, and hold all that was guaranteed. In a dispute none is known to be sound.
func approved(c fleet.Case, o fleet.Override) *source {
	named := survivorsOf(only(c, func(w fleet.Witness) bool { return w.Volume == cmp.Or(o.Keep, o.Block.Source) }))
	choice := []*source{named.sound, named.altered}
	if named.altered != nil && named.altered.base.Disk.Altered && !o.Block.Altered {
		choice = choice[:1] // its damage has been found since
	}
	if o.Block.Superseded {
		choice = append(choice, named.superseded)
	}
	if o.Keep == "" && !c.Disputed {
		choice = slices.Insert(choice, 0, survivorsOf(only(c, func(fleet.Witness) bool { return true })).sound)
	}
	for _, source := range choice {
		if source != nil && source.log.Holds(o.Block.Guaranteed) {
			return source
		}
	}
	return nil
}
