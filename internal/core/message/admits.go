package message

import "requorum/internal/core/fleet"

// Admits returns why a member with this last commit can't keep its data as the joiner, or nil (rule 14).
func (r RewriteRequest) Admits(commit fleet.Position) *fleet.Refusal {
	if !r.Origin.Admits(commit, r.To.Generation(), r.Shared) {
		return fleet.Refuse(fleet.Diverged, "it committed %s, which the history, ending at %s, is not known to hold", commit, r.Origin.Log.Last)
	}
	return nil
}
