package gate

import (
	"slices"

	"requorum/internal/core/fleet"
)

// Sent is what a member knows of a proposal of its own that it has yet to apply (rule 20). The zero value is never lost.
type Sent struct {
	// last is the last term in which it can be logged.
	last fleet.Term
}

// SentIn is for a proposal that names a term. Only that term's leader logs it, and nobody passes it on.
func SentIn(term fleet.Term) Sent { return Sent{last: term} }

// SentWithin is for a proposal that any leader of a generation may log.
func SentWithin(g fleet.Generation) Sent { return Sent{last: (g + 1).FirstTerm() - 1} }

// AfterSnapshot is what is known once a snapshot has arrived. That may hold the proposal, and nothing would show it.
func (s Sent) AfterSnapshot() Sent { return Sent{} }

// Lost reports whether the proposal can never be applied. A log's terms never fall, so it would have come before any
// committed entry of a later term. The terms must be read before the proposal is seen not to have been applied.
func (s Sent) Lost(t Terms) bool { return s.last != 0 && t.Committed() && t.Applied > s.last }

// EndedWhole reports whether all of a term's entries were committed. led is the last that its leader made, and the
// committed log has an entry of the term found at that index.
func EndedWhole(led fleet.Position, found fleet.Term) bool { return found == led.Term }

// MayVouch reports whether a member may tell the others of a term that it has found whole. What it committed in a
// generation that has yet to open can still be given up, and the others would then never apply those entries.
func (g *Gate) MayVouch(v View) bool { return g.Opened(v) }

// InNoLog reports whether lost proposals were all sent in terms that ended whole. Otherwise an override may yet apply one,
// after other entries than its repeat followed. No reply may then say that something was left unwritten.
func InNoLog(lost, whole []Sent) bool {
	return !slices.ContainsFunc(lost, func(s Sent) bool { return !slices.Contains(whole, s) })
}
