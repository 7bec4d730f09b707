package volume

import (
	"path/filepath"

	"requorum/internal/core/fleet"
)

// The changes that a running member makes to its own manifest, through Lock.Update. Each is pure,
// and changes nothing if it is repeated.

// TailPath is where a source's tail waits for its Carry or its rewrite. Its frames are checked as they are read.
func TailPath(dir string) string { return filepath.Join(dir, ".tail") }

// Note adds to the member's notes of its mirrors (rule 12).
func (m Manifest) Note(id fleet.Identity, notes fleet.MirrorNotes) (Manifest, *fleet.Refusal) {
	if refusal := m.Admits(id); refusal != nil {
		return m, refusal
	}
	m.Mirrors = m.Mirrors.Merge(notes)
	return m, nil
}

// Freeze makes the mark of rule 13. It is a seal, so the volume never starts in that generation again.
// The notes stay: a rebuild of the ledger finds the mirrors by them.
func (m Manifest) Freeze(id fleet.Identity, through fleet.Generation) (Manifest, *fleet.Refusal) {
	if m.Identity != id || id.Generation() > through {
		return m, fleet.Refuse(fleet.Mismatch, "volume %s is member %s in generation %d, and can't be frozen as %s through %d",
			id.Volume, m.Identity.Member, m.Identity.Generation(), id.Member, through)
	}
	return m.Seal(through), nil
}

// Carry takes a frozen member into a later generation, with that generation's mirrors (rule 14).
func (m Manifest) Carry(from, to fleet.Identity, notes fleet.MirrorNotes) (Manifest, *fleet.Refusal) {
	switch {
	case !CarriesTo(from, to):
		return m, fleet.Refuse(fleet.Invalid, "member %s of generation %d can't become %s of generation %d while it runs", from.Member, from.Generation(), to.Member, to.Generation())
	case m.Identity == to:
		return m.Note(to, notes)
	case m.Identity != from:
		return m, fleet.Refuse(fleet.Mismatch, "volume %s is member %s in generation %d, not %s in %d", from.Volume, m.Identity.Member, m.Identity.Generation(), from.Member, from.Generation())
	case !m.Sealed():
		return m, fleet.Refuse(fleet.Unsealed, "member %s is not frozen", from.Member)
	}
	next := m.Seal(to.Generation() - 1)
	next.Identity, next.Mirrors = to, fleet.MirrorNotes{}
	next, refusal := next.Note(to, notes)
	if refusal != nil {
		return m, refusal
	}
	return next, nil
}

// CarriesTo reports whether one process can be first one identity and then the other.
func CarriesTo(from, to fleet.Identity) bool {
	return to.Generation() > from.Generation() && to == from.In(to.Generation(), from.LineageOf())
}
