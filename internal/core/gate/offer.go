package gate

import (
	"slices"

	"requorum/internal/core/fleet"
)

// An offer tells a follower which entries need only its own copy for a majority (rule 22). It then knows of their
// commit as soon as it has synced them, a round trip before its leader could say so.

// Replication is what a leader knows of its log. Applied is read first, and Changed last.
type Replication struct {
	Applied fleet.Position
	Leader  fleet.MemberID
	Term    fleet.Term
	Commit  fleet.Index
	// Synced has the last entry that each voter has acknowledged in this term, the leader included.
	Synced map[fleet.MemberID]fleet.Index
	// Changed is at or after the last change of members that the leader has saved in this term.
	Changed fleet.Index
}

// Offer returns the last entry that is committed if that voter has it, or zero if that would tell it nothing.
func (r Replication) Offer(to fleet.MemberID) fleet.Position {
	if _, votes := r.Synced[to]; !votes || to == r.Leader {
		return fleet.Position{}
	}
	// Until an entry of this term is committed, a majority's copies of an older one can still be overwritten.
	// And a majority must sync the commit of a change with any entry that is proposed after it is applied.
	if r.Applied.Term != r.Term || r.Applied.Index < r.Changed {
		return fleet.Position{}
	}
	var others []fleet.Index
	for voter, index := range r.Synced {
		if voter != to {
			others = append(others, min(index, r.Synced[r.Leader]))
		}
	}
	slices.Sort(others)
	enough := fleet.Majority(len(r.Synced)) - 1
	if enough == 0 || others[len(others)-enough] <= r.Commit {
		return fleet.Position{}
	}
	return fleet.Position{Term: r.Term, Index: others[len(others)-enough]}
}

// Promised returns the last entry that a client may have been told is committed, from a leader's commit index and
// its highest offer. A poll waits for that one.
func Promised(term fleet.Term, commit fleet.Index, offered fleet.Position) fleet.Index {
	if offered.Term != term {
		return commit
	}
	return max(commit, offered.Index)
}

// Tally is a follower's count of itself.
type Tally struct {
	// Offered is the last offer that it heard, and Acknowledged the last entry that it was free to acknowledge.
	// Each has the term of its message.
	Offered, Acknowledged fleet.Position
	counted               fleet.Position
}

// Commit returns an entry that the two show to be committed in their term, if it is news.
func (t *Tally) Commit() (_ fleet.Position, news bool) {
	both := fleet.Position{Term: t.Offered.Term, Index: min(t.Offered.Index, t.Acknowledged.Index)}
	if t.Acknowledged.Term != t.Offered.Term || both.Compare(t.counted) <= 0 {
		return fleet.Position{}, false
	}
	t.counted = both
	return both, true
}
