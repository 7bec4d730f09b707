package evidence

import (
	"slices"

	"requorum/internal/core/fleet"
)

// lostEntriesRead bounds what is read of one log. The archive has all but the last seconds.
const lostEntriesRead = 50_000

// LostLogs returns the parts of sealed volumes and of mirrors that go on past the last entry that an override keeps, the freshest first.
func LostLogs(c fleet.Case, kept fleet.Position) (parts []fleet.LogPart) {
	copies, marks, proved := genuineMirrors(c), commits(c), Judge(c).Origin
	for _, w := range c.Witnesses {
		if genuine(c, w) && w.Testimony.Identity.Generation() == c.Opened && w.Testimony.SealedThrough >= c.Opened {
			copies = append(copies, copyOf(w))
		}
	}
	for _, found := range copies {
		log := found.Disk.Log
		if log.Has(kept) {
			log = log.After(kept.Index)
		}
		if log = log.After(log.Last.Index - min(log.Last.Index, lostEntriesRead)); log.Base == log.Last || log.Last.Compare(kept) <= 0 {
			continue
		}
		committed, _ := Guarantee(found.Disk, marks)
		if proved != nil && c.Earlier == nil && proved.Log.Has(log.Last) {
			committed = log.Last // a recovery would commit it all (rule 4)
		}
		stretch := fleet.Stretch{Volume: found.Volume, Mirror: found.Mirror, Machine: found.Machine, After: log.Base, Last: log.Last}
		parts = append(parts, fleet.LogPart{Stretch: stretch, Committed: committed.Index})
	}
	slices.SortStableFunc(parts, func(a, b fleet.LogPart) int { return b.Last.Compare(a.Last) })
	return parts
}

// ForeseeCut returns where the override of a plan would end the history. backup is as for Blocked.
func ForeseeCut(c fleet.Case, backup *fleet.Backup) (cut fleet.Cut) {
	switch source := survivorsOf(asIfSealed(c)).offer(c, backup); {
	case source != nil:
		cut.Last = source.log.Last
		for _, stretch := range source.tail {
			cut.Tail = append(cut.Tail, fleet.LogPart{Stretch: stretch, Committed: stretch.Last.Index})
		}
	case backup != nil:
		cut.Last = backup.Applied
	default:
		return cut
	}
	cut.Lost = LostLogs(c, cut.Last)
	return cut
}
