package evidence

import (
	"slices"

	"requorum/internal/core/fleet"
)

// Undone says why a volume that an override gave up on lacks what it once held, or is nil.
func Undone(loss fleet.Loss, t fleet.Testimony) *fleet.Refusal {
	switch v := t.Identity.Volume; {
	case t.Disk == nil || t.Identity.Generation() > loss.Opened || !slices.Contains(loss.Voters, v): // it was rewritten, or speaks for nobody
		return nil
	case slices.Contains(loss.Short, v):
		return errShort()
	default:
		return Sound(t, t.Identity, loss.Floors[v])
	}
}

// MirrorUndone is Undone for the mirror of a member.
func MirrorUndone(loss fleet.Loss, of fleet.Identity, d *fleet.Disk) *fleet.Refusal {
	if floor, found := loss.Floors[of.Volume]; found && loss.Opened == of.Generation() {
		return holdsFloor(d, floor)
	}
	return nil
}

func errShort() *fleet.Refusal {
	return fleet.Refuse(fleet.RolledBack, "its own mirror holds more than it, so it either undid a write or died during one")
}
