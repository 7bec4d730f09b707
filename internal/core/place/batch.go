package place

import (
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

// Batch is the ledger's committed entries that follow After, up to Last. Only operators can read or make its Data.
// Floors alone say what a survivor must have, so a batch that is lost or wrong can only make it wait.
type Batch struct {
	After fleet.Position `json:"after"`
	Last  fleet.Position `json:"last"`
	Data  []byte         `json:"data"`
}

// Join returns the entries that lead from a survivor's log to last, which are none if the log has it. It fails if the
// pieces leave a gap, or if the survivor has committed an entry that is not on the way.
func Join(disk fleet.Disk, last fleet.Position, pieces []mirror.Save) (tail mirror.Save, ok bool) {
	if disk.Log.Holds(last) {
		return mirror.Save{After: disk.Log.Last}, true
	}
	type link struct {
		mirror.Entry
		after fleet.Position
	}
	links := map[fleet.Position]link{}
	for _, piece := range pieces {
		after := piece.After
		for _, e := range piece.Entries {
			at := fleet.Position{Term: e.Term, Index: after.Index + 1}
			links[at], after = link{e, after}, at
		}
	}
	for tail.After = last; !disk.Log.Has(tail.After); {
		l, found := links[tail.After]
		if !found {
			return mirror.Save{}, false
		}
		tail.After, tail.Entries = l.after, append(tail.Entries, l.Entry)
	}
	slices.Reverse(tail.Entries)
	return tail, tail.After.Index >= disk.Commit.Index
}
