package seeded

import (
	"slices"

	"requorum/internal/core/fleet"
)

// sourceChosen checks a certificate's base against the history that it is to be given (rule 14).
func (w *world) sourceChosen(p *pass, origin fleet.Origin, history *entry) {
	if origin.Backup != nil {
		return
	}
	const unfit = "an unfit base" // in rule 7's window, one position may name two entries
	base := p.witnessed[origin.Source]
	if _, _, commit := base.usable().span(); !history.holds(commit) && !w.inWindow(unfit) {
		w.breach("a base has committed only what the history has", "%s has committed %v", origin.Source, commit.Position)
	}
	if !origin.Hot {
		return
	}
	self := base.settled().Identity.Member
	if slices.Contains(history.removed, self) && !w.inWindow(unfit) {
		w.breach("a source that keeps running is a member", "the history removes %v", self)
	}
	// Raft applies the changes one by one, and can't go on from a membership with no voter.
	next := entry{members: history.members, removed: history.removed}
	for _, change := range origin.Opening {
		if next.applyChange(change); len(next.members.Voters()) == 0 && !w.inWindow(unfit) {
			w.breach("a generation always has a voter", "%v leaves none of %v", change, history.members)
		}
	}
}
