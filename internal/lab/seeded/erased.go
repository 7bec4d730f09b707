package seeded

import (
	"slices"

	"requorum/internal/core/fleet"
)

// erased reports whether storage has silently undone a generation: each volume that it began on is back in an
// earlier one, and no volume, mirror or backup has a trace of it. Nothing can tell that it opened.
// A volume that is lost, or out of reach, is no such case, since a rebuild sees that it is missing.
func (w *world) erased(g fleet.Generation) bool {
	knows := func(c contents) bool { return c.settled().Identity.Generation() >= g || c.opened() >= g }
	undone := 0
	for _, d := range w.volumes {
		switch {
		case knows(d.contents), !d.exists() && !d.deleted:
			return false
		case !slices.ContainsFunc(d.past, knows):
		case d.undone == nil || !d.own():
			return false
		default:
			undone++
		}
	}
	mirrored := slices.ContainsFunc(w.machines, func(m *machine) bool {
		return slices.ContainsFunc(m.kept, func(k *kept) bool { return k.last != nil && k.ref.Of.Generation() >= g })
	})
	return undone > 0 && !mirrored && !w.storeShows(g)
}

// storeShows reports whether the backup store has a trace of that generation, or of a later one.
func (w *world) storeShows(g fleet.Generation) bool {
	return w.backup != nil && w.backup.Applied.Term.Generation() >= g || w.archived != nil && w.archived.Term.Generation() >= g || w.truth.announced >= g
}

// eraseAllButArchive undoes a generation on every volume and mirror, once the archive has it.
func eraseAllButArchive(w *world, leader *process) {
	w.mix.backups = true
	closed := leader.id.Generation()
	reviveMajority(w, leader, func(map[*machine][]*kept) {
		if w.archived == nil || w.archived.Term.Generation() <= closed {
			return
		}
		for _, d := range w.memberDisks() {
			if i := slices.IndexFunc(d.past, func(c contents) bool { return c.manifest.SealedThrough >= closed }); i > 0 && d.own() {
				w.undoTo(d, d.past[i-1])
			}
		}
	})
}
