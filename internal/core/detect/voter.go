package detect

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// This file decides what a voter does when its leader goes quiet. It tells a lost quorum, which
// only an operator can mend, from a lost leader, which the survivors replace at once.

// AskEvery spaces a voter's questions to another. A starved machine makes hundreds of leaders seem quiet
// at once, and questions that cost more than the heartbeats would keep it starved (journal/decisions/cost-under-load.md).
const AskEvery = Beat

// Rest is how long a voter whose leader is quiet may go before it takes advice again. alone is how long it has
// heard no majority. Little can be decided before the time-out, unless it knows that it has no leader.
func Rest(quiet, alone time.Duration, leaderless bool) time.Duration {
	rest := min(max(SweepEvery, (quiet-Timeout)/4), AskEvery)
	if quiet < Timeout && !leaderless {
		rest = min(AskEvery, Timeout-quiet)
	}
	if alone < Timeout {
		rest = min(rest, Timeout-alone)
	}
	return rest
}

// Word is what a voter says of itself.
type Word struct {
	ID    fleet.MemberID `json:"id"`
	Leads bool           `json:"leads,omitempty"`
	// Quiet is how long it has not heard a leader or, if it leads, a majority.
	Quiet time.Duration `json:"quiet,omitempty"`
	// Stalled is set if its log has waited Slow for a mirror, so that it can't vote or lead.
	Stalled  bool           `json:"stalled,omitempty"`
	Mirrored bool           `json:"mirrored,omitempty"`
	Last     fleet.Position `json:"last"`
	// Sick is set while its place is, and while it stands aside for being slow.
	Sick bool `json:"sick,omitempty"`
	// Lag is how long it might hold up a write, if it led. Only an answer to another voter has it.
	Lag time.Duration `json:"lag,omitzero"`
}

// Situation is what a voter knows.
type Situation struct {
	Self   Word
	Voters int
	// Leader is the one that its Raft follows, if any.
	Leader fleet.MemberID
	// Others are the voters that have lately answered it.
	Others []Word
}

// Advice is what to tell Raft.
type Advice struct {
	// Forget drops the leader. Until then Raft would refuse to vote for another.
	Forget bool
	// Campaign asks for pre-votes, which disturbs no leader that the others still hear.
	Campaign bool
	// Yield stops Raft's own timer, so that it does not split the vote with a better candidate.
	Yield bool
}

// Advise names one candidate, whom all who answer each other agree on. Raft alone would wait for up to
// another Timeout, and then perhaps split the vote.
func Advise(s Situation) (a Advice) {
	if s.Self.Leads || s.Self.Quiet < Slow {
		return a
	}
	if slices.ContainsFunc(s.Others, func(w Word) bool { return w.Leads && !w.Stalled }) {
		return a // a leader that is only slow is left to Raft, and to the operator
	}
	deposed := slices.ContainsFunc(s.Others, func(w Word) bool { return w.ID == s.Leader && !w.Leads })
	a.Forget = s.Leader != 0 && (deposed || s.Self.Quiet >= Timeout)
	able := slices.DeleteFunc(append(slices.Clone(s.Others), s.Self), func(w Word) bool { return w.Stalled || w.Quiet < Slow })
	if len(able) < fleet.Majority(s.Voters) {
		return a
	}
	if well := slices.DeleteFunc(slices.Clone(able), func(w Word) bool { return w.Sick }); len(well) >= fleet.Majority(s.Voters) {
		able = well
	}
	if slices.MaxFunc(able, fitter).ID == s.Self.ID {
		a.Campaign = s.Leader == 0 || a.Forget
	} else {
		a.Yield = s.Self.Quiet < 2*Timeout // in case that one can't win after all
	}
	return a
}

// fitter prefers the log that can win, and then a member whose writes wait for no mirror.
func fitter(a, b Word) int {
	burden := map[bool]int{true: 1}
	return cmp.Or(a.Last.Compare(b.Last), cmp.Compare(burden[b.Mirrored], burden[a.Mirrored]), cmp.Compare(b.ID, a.ID))
}

// Silence returns how long a voter has not heard a majority, given how long it has not heard each other voter.
func Silence(others []time.Duration) time.Duration {
	needed := fleet.Majority(len(others)+1) - 1
	if needed == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(others))[needed-1]
}
