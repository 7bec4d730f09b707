package fleet

import (
	"cmp"
	"slices"
)

// Peer is one entry of a membership.
type Peer struct {
	ID      MemberID `json:"id"`
	Learner bool     `json:"learner,omitempty"`
	URLs    []string `json:"urls,omitempty"`
}

// Membership is a Raft configuration, sorted by ID.
type Membership []Peer

// Sorted returns a copy in the order that Equal expects.
func (m Membership) Sorted() Membership {
	return slices.SortedFunc(slices.Values(m), func(a, b Peer) int { return cmp.Compare(a.ID, b.ID) })
}

// Find returns the peer with that ID.
func (m Membership) Find(id MemberID) (Peer, bool) {
	if i := slices.IndexFunc(m, func(p Peer) bool { return p.ID == id }); i >= 0 {
		return m[i], true
	}
	return Peer{}, false
}

// Voters returns the IDs that count toward a quorum.
func (m Membership) Voters() []MemberID {
	var ids []MemberID
	for _, p := range m {
		if !p.Learner {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// Equal compares IDs, roles and URLs.
func (m Membership) Equal(other Membership) bool {
	return slices.EqualFunc(m, other, func(a, b Peer) bool {
		return a.ID == b.ID && a.Learner == b.Learner && slices.Equal(a.URLs, b.URLs)
	})
}

// Majority is the size of a quorum of n voters.
func Majority(n int) int { return n/2 + 1 }

// ChangeKind is what a membership change does.
type ChangeKind string

// The membership changes that etcd knows. Requorum proposes AddVoter only inside a rewrite.
const (
	AddVoter   ChangeKind = "add-voter"
	AddLearner ChangeKind = "add-learner"
	Promote    ChangeKind = "promote"
	Remove     ChangeKind = "remove"
	UpdateURL  ChangeKind = "update-url"
)

// Change is one membership change.
type Change struct {
	Kind   ChangeKind `json:"kind"`
	Member MemberID   `json:"member"`
	URLs   []string   `json:"urls,omitempty"`
}

// LoggedChange is a membership change in a log. etcd may yet reject it when it applies it.
type LoggedChange struct {
	Change
	Index Index `json:"index"`
}

// Proposal is a membership change as the ledger records it and the leader is asked for it.
type Proposal struct {
	Change
	// From is the only membership that the change may be applied to.
	From Membership `json:"from"`
	// CaughtUp, if set, is a learner that must first have applied, and durably hold, a commit
	// index that the leader reads after the request arrives.
	CaughtUp MemberID `json:"caughtUp,omitempty"`
}
