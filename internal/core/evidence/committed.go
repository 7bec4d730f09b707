package evidence

import "requorum/internal/core/fleet"

// Committed returns the last entry of the generation that last opened which is known to be committed, and which a volume
// or mirror that was read has. Its revision is one that had been reached by then, or zero.
func Committed(c fleet.Case) (known fleet.Floor) {
	var logs []fleet.Log
	for _, w := range c.Witnesses {
		if genuine(c, w) {
			logs = append(logs, w.Testimony.Disk.Log)
		}
	}
	for _, mirror := range genuineMirrors(c) {
		logs = append(logs, mirror.Disk.Log)
	}
	marks := commits(c)
	for _, log := range logs {
		if at, revision := Guarantee(fleet.Disk{Log: log}, marks); at.Term.Generation() == c.Opened && log.Has(at) {
			known = known.Merge(fleet.Floor{Commit: at, Revision: revision})
		}
	}
	if c.Disputed { // a wrong copy may have a wrong revision
		known.Revision = 0
	}
	return known
}
