package evidence

import (
	"slices"

	"requorum/internal/core/fleet"
)

// vetMirror returns why a mirror of the generation that last opened does not speak for its member, or nil (rule 12).
func vetMirror(c fleet.Case, w fleet.MirrorWitness) *fleet.Refusal {
	if w.State != fleet.InForce {
		return fleet.Refuse(fleet.Unchecked, "it is %s, so its member may have acknowledged more", w.State)
	}
	return soundMirror(c, w)
}

// soundMirror is all of that but the mirror's state, which decides only whether it counts (rule 18).
func soundMirror(c fleet.Case, w fleet.MirrorWitness) *fleet.Refusal {
	if problem := identifyMirror(c, w); problem != nil {
		return problem
	}
	d := w.Testimony.Disk
	if problem := holdsFloor(d, floorOf(c, w.Of.Member)); problem != nil {
		return problem
	}
	if d.Log.Last.Term.Generation() < c.Opened {
		return fleet.Refuse(fleet.RolledBack, "its log ends at %v, before generation %d began", d.Log.Last, c.Opened)
	}
	if !w.Testimony.Sealed {
		return fleet.Refuse(fleet.Unsealed, "it could still take its member's saves")
	}
	return nil
}

// identifyMirror checks that a keeper showed the very mirror that is on record, intact.
func identifyMirror(c fleet.Case, w fleet.MirrorWitness) *fleet.Refusal {
	switch t := w.Testimony; {
	case t == nil:
		return fleet.Refuse(fleet.OutOfReach, "it has not been read")
	case t.Fault != nil:
		return t.Fault
	case t.Disk == nil:
		return fleet.Refuse(fleet.Empty, "it holds no log")
	case t.ID != w.ID || t.Of != w.Of || t.Machine != w.Keeper || w.Of.UID != c.UID:
		return fleet.Refuse(fleet.Foreign, "it is not the mirror of %s that %s keeps", w.Of.Volume, w.Keeper)
	}
	return nil
}

// addUncounted takes the log of each mirror that is not in force, and is fresher than all the evidence. Its member may have
// promised more, so it counts for nobody. It still holds every committed entry that an earlier log does (rule 4).
func (m *material) addUncounted(c fleet.Case) {
	for _, w := range c.Mirrors {
		if w.State == fleet.InForce || !speaks(c, w) || soundMirror(c, w) != nil {
			continue
		}
		// With no other log it proves nothing, but may hold all that an abandoned generation began with (rule 6).
		if best := freshest(m.logs); best == nil && c.Earlier != nil || best != nil && w.Testimony.Disk.Log.Last.Compare(best.Disk.Log.Last) > 0 {
			log := copyOfMirror(w)
			log.Member = 0
			m.add(log)
		}
	}
}

// speaks reports whether a mirror is of the generation whose writes must be kept.
func speaks(c fleet.Case, w fleet.MirrorWitness) bool { return w.Of.Generation() == c.Opened }

// genuineMirrors are those of the generation that last opened that show their own log, however old or unsealed.
func genuineMirrors(c fleet.Case) (copies []Copy) {
	for _, w := range c.Mirrors {
		if speaks(c, w) && identifyMirror(c, w) == nil {
			copies = append(copies, copyOfMirror(w))
		}
	}
	return copies
}

func copyOfMirror(w fleet.MirrorWitness) Copy {
	return Copy{Mirror: w.ID, Machine: w.Keeper, Member: w.Of.Member, Disk: *w.Testimony.Disk}
}

// Outrun returns the sound volumes that were read at rest, and have less than a sealed mirror of their own.
// Whether or not that is in force, it is a later state of the member, so the volume may have undone a write (rule 12).
func Outrun(c fleet.Case) (short []fleet.VolumeID) {
	for _, w := range c.Witnesses {
		w.Crashing = false // it counts again when its turn comes
		if vet(c, w) != nil || w.Testimony.Running || w.Testimony.Identity.Generation() != c.Opened {
			continue
		}
		if slices.ContainsFunc(c.Mirrors, func(m fleet.MirrorWitness) bool {
			return m.Of.Volume == w.Volume && speaks(c, m) && soundMirror(c, m) == nil && m.Testimony.Disk.Log.Last.Compare(w.Testimony.Disk.Log.Last) > 0
		}) {
			short = append(short, w.Volume)
		}
	}
	return short
}

// StillShort reports whether a volume that was behind its mirror has yet to get what an abandoned generation began with.
func StillShort(c fleet.Case, w fleet.Witness) bool {
	t := w.Testimony
	return w.Short && c.Earlier != nil && !overridden(c) && t != nil && t.Disk != nil && t.Disk.Log.Last.Compare(c.Earlier.Log.Last) < 0
}
