package fleet

import "time"

// Archive is the furthest that the backup store can take a cluster: a snapshot, and the committed
// entries that follow it with no gap.
type Archive struct {
	// Base has no Key if the entries begin at the cluster's first.
	Base Backup   `json:"base"`
	Last Position `json:"last"`
	// Bytes is the size of them all.
	Bytes int64 `json:"bytes"`
}

// Archived is an Archive, and the revision that it reaches.
type Archived struct {
	Archive
	Revision Revision
	// Beyond is the highest revision that the archive shows past a damaged or missing segment, or zero.
	Beyond Revision
}

// FromArchive reports whether the source is made from the backup store with nothing lost.
func (o Origin) FromArchive() bool { return o.Archived.Index != 0 }

// Beginning is all that a source changes in a snapshot before its log begins, so that it can be done again.
type Beginning struct {
	Generation  Generation `json:"generation"`
	MinRevision Revision   `json:"minRevision,omitempty"`
	Revoke      Revocation `json:"revoke,omitzero"`
}

// ArchiveGap is the entries after one that the store has, up to the one from which its archive goes on.
type ArchiveGap struct {
	After Position `json:"after"`
	Last  Position `json:"last"`
	// Reached is where the cluster was at After. Last had been committed by the time By.
	Reached Moment    `json:"reached"`
	By      time.Time `json:"by"`
	// Reaches is set if the archive does not go on from Last. It is a revision that had been reached by then.
	Reaches Revision `json:"reaches,omitzero"`
}

// StartIn returns the entry after which a log has all the rest of the gap. An old copy may end in entries that were never
// committed. But Last was, and a log that has it has the cluster's history up to there (rule 14).
func (g ArchiveGap) StartIn(l Log) (_ Position, has bool) {
	start := l.Base
	if l.Has(g.After) {
		start = g.After
	}
	return start, l.Has(g.Last) && start.Index < g.Last.Index && start.Compare(g.After) >= 0
}
