package adoption

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func membership(voters, seats int) (m Membership) {
	for i := range voters {
		m.Real = append(m.Real, Member{ID: fleet.MemberID(1 + i)})
	}
	for rank := range seats {
		m.Seats = append(m.Seats, Held{Member{ID: fleet.MemberID(100 + rank)}, Seat{Attempt: 2, Rank: rank}})
	}
	return m
}

func TestEveryQuorumNeedsAMajorityOfTheRealVoters(t *testing.T) {
	for voters := 1; voters <= 9; voters++ {
		for seats := range 10 {
			needed := fleet.Majority(voters+seats) - len(membership(voters, seats).Speakers())
			require.Equal(t, fleet.Majority(voters), needed, "%d voters and %d seats", voters, seats)
		}
	}
}

func TestNothingIsDecidedWithoutAllOfTheFence(t *testing.T) {
	for name, spoil := range map[string]func(*Fence, *Record){
		"nothing":                         nil,
		"a seat is missing":               func(f *Fence, _ *Record) { f.Old = membership(3, 2) },
		"a seat is still a learner":       func(f *Fence, _ *Record) { f.Old.Seats[2].Learner = true },
		"a seat is an earlier attempt's":  func(f *Fence, _ *Record) { f.Old.Seats[0].Attempt = 1 },
		"an old voter has not answered":   func(f *Fence, _ *Record) { delete(f.Applied, 2) },
		"an old voter lacks the barrier":  func(f *Fence, _ *Record) { f.Applied[3] = 9 },
		"the members changed since":       func(f *Fence, _ *Record) { f.Seal.Unsettled = 11 },
		"no entry has needed a seat":      func(f *Fence, _ *Record) { f.Proof = f.Barrier },
		"the log's end is not committed":  func(f *Fence, _ *Record) { f.Witnessed-- },
		"the old cluster has gone beyond": func(f *Fence, _ *Record) { f.Witnessed++ },
		"the copy is behind":              func(f *Fence, _ *Record) { f.Copied.Index-- },
		"there is no evidence":            func(f *Fence, _ *Record) { *f = Fence{} },
		"it was aborted":                  func(_ *Fence, r *Record) { _ = r.Abort(&fleet.Refusal{}) },
	} {
		end, r := fleet.Position{Term: 2, Index: 15}, Record{Stage: Following, Cutover: true}
		f := Fence{
			Attempt: 2, Barrier: 10, Old: membership(3, 3), Applied: map[fleet.MemberID]fleet.Index{1: 10, 2: 11, 3: 11}, Proof: 12,
			Seal: Seal{Last: end, Unsettled: 8}, Witnessed: 15, Copied: end,
		}
		if spoil != nil {
			spoil(&f, &r)
		}
		require.Equal(t, spoil == nil, r.Decide(f) == nil, name)
		require.Equal(t, spoil == nil, r.Abort(&fleet.Refusal{}) != nil, "%s: an abort works until the decision", name)
	}
}

func TestVotesAreNeverStranded(t *testing.T) {
	require.Equal(t, Strand, HeldUp(Record{Stage: Aborting}, AwaitOld, time.Hour))
	require.Equal(t, PassOn, HeldUp(Record{Stage: Aborting, Voting: true}, AwaitOld, time.Hour))
	require.Equal(t, TryAgain, HeldUp(Record{Stage: Aborting, Voting: true}, RemoveSeat, time.Hour))
	require.Equal(t, TryAgain, HeldUp(Record{Stage: Opening, Voting: true}, Open, time.Hour))
	require.Equal(t, Postpone, HeldUp(Record{Stage: Following, Cutover: true, Voting: true}, PutUpFence, time.Hour))
}

func TestTurnsGoByPriorityAndThenByAge(t *testing.T) {
	late, early, urgent := Record{Ordered: 2}, Record{Ordered: 1}, Record{Ordered: 3, Spec: fleet.Spec{Priority: 1}}
	require.Equal(t, []Record{urgent, early}, Admit([]Record{late, early, urgent}, 2))
	require.Empty(t, Admit([]Record{late}, -1))
}
