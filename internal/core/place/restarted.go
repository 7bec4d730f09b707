package place

import (
	"maps"
	"math"
	"slices"

	"requorum/internal/core/fleet"
)

// A holder that has restarted may be on an old disk, and have forgotten a write or a seal. So nothing may rest on any one such
// holder until a ledger has admitted it again. To count none of them would keep a site that has lost power from ever starting.

// doubts returns the replies that count, and then those without each restarted holder in turn. A rule must hold for all of them.
func (v View) doubts(replies Replies) []Replies {
	all := []Replies{v.withoutStrangers(replies)}
	for holder, k := range all[0] {
		if k.Restarted != "" && (holder.Operator != "" || v.Places.Now.Has(holder) || v.Places.Was.Has(holder)) {
			all = append(all, all[0].without(holder))
		}
	}
	return all
}

// least returns the lowest revision that a rule gives in any doubt.
func (v View) least(replies Replies, rule func(Replies) int64) int64 {
	revision := int64(math.MaxInt64)
	for _, r := range v.doubts(replies) {
		revision = min(revision, rule(r))
	}
	return revision
}

// lacking returns the places that a rule lacks in any doubt. If it lacks some with every reply, it names only those.
func (v View) lacking(replies Replies, rule func(Replies) []Name) (names []Name) {
	for i, r := range v.doubts(replies) {
		if names = append(names, rule(r)...); i == 0 && len(names) > 0 {
			break
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// Trusted returns the floors of the holders that are in no doubt.
func (v View) Trusted(replies Replies) Floors {
	floors := v.withoutStrangers(replies).Floors()
	maps.DeleteFunc(floors, func(holder Holder, _ fleet.LedgerFloor) bool { return replies[holder].Restarted != "" })
	return floors
}

// Held returns the revision through which decisions may take effect.
func (v View) Held(replies Replies) int64 {
	held := func(r Replies) int64 { return v.Places.Held(v.History, r.Floors()) }
	revision := v.least(replies, held)
	if v.KeepsTo(InTakeovers) {
		revision = max(revision, min(v.inStore(replies), v.least(v.excused(replies, InTakeovers), held)))
	}
	return v.dutiful(replies, revision)
}

// Away returns the places that a decision would wait for, given the replies of the holders that still answer.
func (v View) Away(answering Replies) []Name {
	names := v.lacking(v.excused(answering, InTakeovers), func(r Replies) []Name { return v.Places.Away(v.History, r.Floors()) })
	if len(names) == 0 && v.dutiful(answering, math.MaxInt64) == 0 {
		return []Name{Store}
	}
	return names
}

// Unread returns the places that a ledger which has started still waits for. Only an operator's disk is doubted here, since
// it takes a vote back together with a floor. With every operator at hand, the others would show that.
func (v View) Unread(replies Replies) []Name {
	floors, replies := replies.Floors(), maps.Clone(replies)
	atHand := len(v.Heirs.IDs) > 0 && !slices.ContainsFunc(v.Heirs.Holders(), doubtfulOf(v.History, floors))
	for holder, k := range replies {
		if holder.Operator == "" || atHand {
			replies[holder] = Kept{ID: k.ID, Floor: k.Floor}
		}
	}
	return v.lacking(replies, func(r Replies) []Name { return v.Places.Unread(v.History, r.Floors()) })
}
