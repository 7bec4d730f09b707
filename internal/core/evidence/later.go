package evidence

import (
	"slices"

	"requorum/internal/core/fleet"
)

// Undone says why a volume that is read after its generation has ended lacks what it once held, or is nil.
func Undone(certificates []fleet.Certificate, opened fleet.Generation, t fleet.Testimony) *fleet.Refusal {
	if t.Disk == nil || t.Identity.Generation() > opened { // it was rewritten
		return nil
	}
	for _, c := range certificates {
		i := slices.IndexFunc(c.Case.Witnesses, func(w fleet.Witness) bool { return w.Volume == t.Identity.Volume })
		if i < 0 || c.Case.Opened != opened {
			continue
		}
		if w := c.Case.Witnesses[i]; w.Short {
			return errShort()
		} else if problem := Sound(t, t.Identity, floorOf(c.Case, w.Member)); problem != nil {
			return problem
		}
	}
	return nil
}

// MirrorUndone is Undone for the mirror of a member.
func MirrorUndone(certificates []fleet.Certificate, of fleet.Identity, d *fleet.Disk) *fleet.Refusal {
	for _, c := range certificates {
		if c.Case.Opened == of.Generation() {
			if problem := holdsFloor(d, floorOf(c.Case, of.Member)); problem != nil {
				return problem
			}
		}
	}
	return nil
}

func errShort() *fleet.Refusal {
	return fleet.Refuse(fleet.RolledBack, "its own mirror holds more than it")
}
