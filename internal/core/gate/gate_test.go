package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

var (
	well            = View{Generation: 1, Now: 1, Voter: true, Leader: true}
	inTerm, deposed = Terms{Applied: 2, Current: 2}, Terms{Applied: 2, Current: 3}
)

func leased(t *testing.T) *Gate {
	g := new(Gate)
	g.Open(1)
	require.NoError(t, g.Grant(0, time.Minute, 0))
	return g
}

func barrier(t *testing.T, g *Gate, overdue Round) Round {
	t.Helper()
	r, begun := g.Barrier(overdue)
	require.True(t, begun)
	return r
}

func noBarrier(t *testing.T, g *Gate, overdue Round) {
	t.Helper()
	_, begun := g.Barrier(overdue)
	require.False(t, begun)
}

func TestOnlyARoundBegunAfterACallAnswersIt(t *testing.T) {
	g := leased(t)
	before := g.Begin()
	need := g.Arrive()
	g.Applied(before, inTerm)
	require.ErrorIs(t, g.Pass(&need, well, inTerm), ErrNoQuorum, "its acknowledgements may be older than the call")
	g.Applied(g.Begin(), inTerm)
	require.NoError(t, g.Pass(&need, well, inTerm))
	noBarrier(t, g, 0)
}

func TestOneBarrierAnswersAllWhoWait(t *testing.T) {
	g := leased(t)
	noBarrier(t, g, 0)
	require.False(t, g.Ask(g.Arrive()))
	first := barrier(t, g, 0)
	var late []Round
	for range 100 {
		late = append(late, g.Arrive())
		require.False(t, g.Ask(g.Arrive()))
		noBarrier(t, g, 0)
	}
	g.Applied(first, inTerm)
	require.False(t, g.Ask(late[0]))
	g.Applied(barrier(t, g, 0), inTerm)
	require.True(t, g.Ask(late[99]))
	noBarrier(t, g, first)
}

func TestAFewBarriersOverlap(t *testing.T) {
	g := leased(t)
	overlaps := func() bool {
		_, begun := g.Overlap()
		return begun
	}
	var needs []Round
	for i := range Overlapping + 1 {
		require.False(t, overlaps(), "no call lacks a barrier")
		needs = append(needs, g.Arrive())
		require.False(t, g.Ask(needs[i]))
		require.Equal(t, i < Overlapping, overlaps())
	}
	g.Applied(needs[0], inTerm)
	require.False(t, g.Ask(needs[1]), "it arrived after the first began")
	require.True(t, overlaps(), "there is room again")
}

func TestAnOverdueBarrierIsReplacedOnceAndStillCounts(t *testing.T) {
	g := leased(t)
	need := g.Arrive()
	g.Ask(need)
	slow := barrier(t, g, 0)
	second := barrier(t, g, slow)
	noBarrier(t, g, slow)
	g.Abandon()
	noBarrier(t, g, second)
	g.Applied(slow, inTerm)
	require.True(t, g.Ask(need))
}

func TestNothingOfAnEarlierTermCountsOrLeaves(t *testing.T) {
	g := leased(t)
	write := g.Begin()
	g.Applied(write, deposed)
	require.False(t, g.Ask(write))
	g.Applied(g.Begin(), inTerm)
	require.True(t, g.Ask(write), "a later entry stands on it")

	for _, terms := range []Terms{deposed, {}} {
		event := AnyRound
		require.ErrorIs(t, g.Pass(&event, well, terms), ErrNoQuorum)
		require.ErrorIs(t, g.Pass(&event, well, inTerm), ErrNoQuorum)
		g.Applied(barrier(t, g, 0), inTerm)
		require.NoError(t, g.Pass(&event, well, inTerm))
	}
}

func TestWhatShutsAGate(t *testing.T) {
	require.ErrorIs(t, new(Gate).Shut(View{Generation: 1, Voter: true, Leader: true}), ErrUnopened)
	g := leased(t)
	need := g.Begin()
	g.Applied(need, inTerm)
	for why, v := range map[error]View{
		ErrNotVoter: {Leader: true},
		ErrFrozen:   {Voter: true, Leader: true, Generation: 1, Frozen: true},
		ErrUnopened: {Voter: true, Leader: true, Generation: 2},
		ErrBarred:   {Voter: true, Leader: true, Barred: true},
		ErrNoLease:  {Generation: 1, Voter: true, Leader: true, Now: fleet.Uptime(time.Minute)},
	} {
		require.ErrorIs(t, g.Shut(v), why)
		require.ErrorIs(t, g.Pass(&need, v, inTerm), why)
	}
	require.ErrorIs(t, g.Shut(View{Generation: 1, Voter: true}), ErrNoLeader)
	require.NoError(t, g.Pass(&need, View{Generation: 1, Voter: true}, inTerm), "a call that has had its round needs no leader")
}

func TestALeaseRunsFromWhenItWasAskedFor(t *testing.T) {
	var g Gate
	require.Error(t, g.Grant(11, 100, 10))
	require.Error(t, g.Grant(0, 0, 10))
	require.NoError(t, g.Grant(10, 100, 50))
	require.NoError(t, g.Grant(0, 100, 50))
	require.EqualValues(t, 60, g.LeaseLeft(50))
	require.False(t, g.ChallengeDue(View{Generation: 1, Now: 69, Voter: true, Leader: true}, 100))
	require.True(t, g.ChallengeDue(View{Generation: 1, Now: 71, Voter: true, Leader: true}, 100))
}

func TestAChallengeNeedsEveryVoterAndOneThatKnowsOfTheOpening(t *testing.T) {
	voters := []fleet.MemberID{1, 2, 3}
	require.Zero(t, Answers{1: 9, 2: 9, 4: 9}.Lease(voters))
	require.Zero(t, Answers{1: 0, 2: 0, 3: 0}.Lease(voters))
	require.EqualValues(t, 7, Answers{1: 9, 2: 0, 3: 7}.Lease(voters))
}

func TestOnlyTheTimeLeftOnALeaseOutlivesAFreeze(t *testing.T) {
	g, carried := leased(t), well
	carried.Generation++
	proved, underWay := g.Begin(), g.Begin()
	g.Applied(proved, inTerm)
	g.Freeze()
	g.Applied(underWay, inTerm)
	g.Open(well.Generation)
	require.False(t, g.Leased(carried))
	require.ErrorIs(t, g.Shut(carried), ErrUnopened, "a late lease of the old generation is no mark")

	g.Open(carried.Generation)
	g.Open(well.Generation)
	require.True(t, g.Leased(carried))
	require.ErrorIs(t, g.Pass(&proved, carried, inTerm), ErrNoQuorum)
	g.Applied(barrier(t, g, 0), inTerm)
	require.NoError(t, g.Pass(&proved, carried, inTerm))
}
