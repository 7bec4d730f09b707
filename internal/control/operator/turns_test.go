package operator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/reconcile"
)

func testTurns() (*Operator, *turns) {
	o := &Operator{crew: &crew{turns: newTurns()}}
	return o, o.crew.turns
}

// takeAll asks for n turns of a class.
func takeAll(o *Operator, n int, class admission.Class) (last *claim) {
	for range n {
		last = o.claim(reconcile.Looking, admission.Request{Class: class, Queued: time.Now()}, func() {})
	}
	return last
}

func TestALookThatWaitsForTheDeadHoldsUpNoOther(t *testing.T) {
	o, _ := testTurns()
	for range idleLooks + reconcile.LooksAtOnce - 1 {
		takeAll(o, 1, admission.Down).yield()
	}
	last := takeAll(o, 1, admission.Down)
	last.yield()
	next := takeAll(o, 1, admission.Down)
	require.Nil(t, next.release.Load(), "those that wait are bounded too")
	last.end()
	require.NotNil(t, next.release.Load())
}

func TestClustersThatTakeWritesLeaveRoomForThoseThatAreDown(t *testing.T) {
	o, turns := testTurns()
	routine := takeAll(o, reconcile.RoutineLooks+1, admission.Repair)
	require.Nil(t, routine.release.Load())
	require.NotNil(t, takeAll(o, 1, admission.Down).release.Load())
	routine.end()
	require.Empty(t, turns.line.summary())
}

func TestLooksGoInOrderOfNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, _ := testTurns()
		last, now := takeAll(o, reconcile.LooksAtOnce, admission.Down), time.Now()
		var order []string
		wait := func(name string, c fleet.Cluster, age time.Duration) {
			c.Opened = 1
			var turn *claim
			turn = o.claim(reconcile.Looking, reconcile.NeedOf(&c, name != "degraded", false, now.Add(-age), now), func() {
				order = append(order, name)
				go turn.end()
			})
		}
		wait("degraded", fleet.Cluster{State: fleet.State{Phase: fleet.Open}}, time.Hour)
		wait("gathering", fleet.Cluster{State: fleet.State{Phase: fleet.Open}}, time.Hour)
		wait("new", fleet.Cluster{State: fleet.State{Phase: fleet.Opening}}, 0)
		wait("old", fleet.Cluster{State: fleet.State{Phase: fleet.Closing}}, time.Second)
		wait("important", fleet.Cluster{State: fleet.State{Phase: fleet.Opening}, Spec: fleet.Spec{Priority: 1}}, 0)
		last.end()
		synctest.Wait()
		require.Equal(t, []string{"important", "old", "new", "gathering"}, order)
	})
}

func TestTheMostExposedOfTheClustersThatTakeWritesIsLookedAtFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, _ := testTurns()
		last := takeAll(o, reconcile.RoutineLooks, admission.Repair)
		var order []int
		for _, voters := range []int{5, 3, 2, 1} {
			c := fleet.Cluster{State: fleet.State{Phase: fleet.Open, Opened: 1, Members: slices.Repeat([]fleet.Member{{Role: fleet.Voter}}, voters)}}
			var turn *claim
			turn = o.claim(reconcile.Looking, reconcile.NeedOf(&c, false, false, time.Now(), time.Now()), func() {
				order = append(order, voters)
				go turn.end()
			})
		}
		last.end()
		synctest.Wait()
		require.Equal(t, []int{1, 2, 5, 3}, order)
	})
}

func TestRepairsWaitForRecoveriesButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, since := newTurns(), time.Now()
		require.Zero(t, turns.holdRepairs(since))
		turns.noteHurry()
		require.Equal(t, reconcile.CalmFor, turns.holdRepairs(since))
		time.Sleep(reconcile.LongestHold)
		turns.noteHurry()
		require.Zero(t, turns.holdRepairs(since))
	})
}

func TestRepairsWaitOutALargeStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, since := newTurns(), time.Now()
		turns.counts[reconcile.Down].Store(3000)
		time.Sleep(reconcile.LongestHold)
		turns.noteHurry()
		time.Sleep(reconcile.CalmFor)
		require.Positive(t, turns.holdRepairs(since))
		turns.counts[reconcile.Down].Store(0)
		require.LessOrEqual(t, turns.holdRepairs(since), time.Duration(0))
	})
}

func TestOnlyAHotRecoveryThatWaitsItsTurnIsABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, turns := testTurns()
		takeAll(o, reconcile.LooksAtOnce, admission.Down)
		turns.noteHurry()
		for _, class := range []admission.Class{admission.Repair, admission.Down} {
			require.False(t, turns.backlog())
			takeAll(o, 1, class)
		}
		require.True(t, turns.backlog())
		time.Sleep(reconcile.CalmFor)
		require.False(t, turns.backlog(), "these must wait for silent machines, and so for probes")
	})
}
