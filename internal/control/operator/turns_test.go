package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// takeAll holds n turns of a class.
func takeAll(t *testing.T, turns *turns, n int, class admission.Class) (last turn) {
	for range n {
		last, _ = turns.take(t.Context(), admission.Request{Class: class, Queued: time.Now()})
	}
	return last
}

func TestALookThatWaitsForTheDeadHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns()
		for range idleLooks + looksAtOnce - 1 {
			takeAll(t, turns, 1, admission.Down).yield()
		}
		last, began := takeAll(t, turns, 1, admission.Down), false
		last.yield()
		go func() { takeAll(t, turns, 1, admission.Down); began = true }()
		synctest.Wait()
		require.False(t, began, "those that wait are bounded too")
		last.end()
		synctest.Wait()
		require.True(t, began)
	})
}

func TestClustersThatTakeWritesLeaveRoomForThoseThatAreDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := testHints(t)
		h.o.hints = h
		takeAll(t, h.o.crew.turns, routineLooks, admission.Repair)
		c := fleet.Cluster{State: fleet.State{Phase: fleet.Open, Opened: 1, Members: []fleet.Member{{Volume: "a.1", ID: 1, Machine: "m", Role: fleet.Voter}}}}
		w, left := newWorker(h.o, "a"), false
		go func() {
			_, ok := w.awaitTurn(t.Context(), c, false)
			left = !ok
		}()
		synctest.Wait()
		w.hurry(c)
		synctest.Wait()
		require.False(t, left)
		h.take("m", api.Report{Full: true}, true)
		w.hurry(c)
		synctest.Wait()
		require.True(t, left, "it has gone down, and asks again with more right")
		_, ok := w.awaitTurn(t.Context(), c, true)
		require.True(t, ok)
	})
}

func TestLooksGoInOrderOfNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, now := newTurns(), time.Now()
		last := takeAll(t, turns, looksAtOnce, admission.Down)
		var order []string
		wait := func(name string, c fleet.Cluster, age time.Duration) {
			c.Opened = 1
			go func() {
				if turn, ok := turns.take(t.Context(), needOf(c, name != "degraded", false, now.Add(-age), now)); ok {
					order = append(order, name)
					turn.end()
				}
			}()
			synctest.Wait()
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

func TestRepairsWaitForRecoveriesButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, since := newTurns(), time.Now()
		require.Zero(t, turns.holdRepairs(since))
		turns.noteHurry()
		require.Equal(t, calmFor, turns.holdRepairs(since))
		time.Sleep(longestHold)
		turns.noteHurry()
		require.Zero(t, turns.holdRepairs(since))
	})
}

func TestRepairsWaitOutALargeStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, since := newTurns(), time.Now()
		turns.down.Store(3000)
		time.Sleep(longestHold)
		turns.noteHurry()
		time.Sleep(calmFor)
		require.Positive(t, turns.holdRepairs(since))
		turns.down.Store(0)
		require.LessOrEqual(t, turns.holdRepairs(since), time.Duration(0))
	})
}

func TestOnlyAHotRecoveryThatWaitsItsTurnIsABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns()
		takeAll(t, turns, looksAtOnce, admission.Down)
		turns.noteHurry()
		for _, class := range []admission.Class{admission.Repair, admission.Down} {
			require.False(t, turns.backlog())
			go turns.take(t.Context(), admission.Request{Class: class, Queued: time.Now()})
			synctest.Wait()
		}
		require.True(t, turns.backlog())
		time.Sleep(calmFor)
		require.False(t, turns.backlog(), "these must wait for silent machines, and so for probes")
	})
}
