package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

func TestALookThatWaitsForTheDeadHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, open := newTurns(), fleet.Cluster{Phase: fleet.Open, Opened: 1}
		first := turns.take(open, time.Time{}, true)
		first.yield()
		for range vigils - 1 {
			turns.take(open, time.Time{}, true).yield()
		}
		began := false
		go func() { turns.take(open, time.Time{}, true).end(); began = true }()
		synctest.Wait()
		require.False(t, began, "those that wait are bounded too")
		turns.take(open, time.Time{}, false).end()
		first.end()
		synctest.Wait()
		require.True(t, began)

		for range urgentLooks {
			turns.take(open, time.Time{}, false)
		}
		turns.take(fleet.Cluster{Phase: fleet.Opening, Opened: 1}, time.Time{}, false).end() // or the test would deadlock
	})
}

func TestClustersThatTakeWritesGiveWayOnlyInALargeStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns()
		looks := func(down int64) time.Duration {
			turns.down.Store(down)
			began := time.Now()
			for range 2*routineInStorm + 1 {
				turn, _ := turns.takeRoutine(t.Context())
				turn.end()
			}
			return time.Since(began)
		}
		require.Zero(t, looks(urgentLooks))
		require.InDelta(t, 2, looks(urgentLooks+1).Seconds(), 0.1)
	})
}

func TestAClusterThatGoesDownLeavesTheRoutineLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := testHints(t)
		h.o.hints = h
		for range routineLooks {
			h.o.crew.turns.takeRoutine(t.Context())
		}
		c := fleet.Cluster{Phase: fleet.Open, Opened: 1, Members: []fleet.Member{{Volume: "a.1", ID: 1, Machine: "m", Role: fleet.Voter}}}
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
		require.True(t, left)
	})
}

func TestAnOperatorThatIsBehindFinishesRecoveriesInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, now := newTurns(), time.Now()
		turns.down.Store(10 * urgentLooks)
		opening := func(priority int, blocked *fleet.Block) fleet.Cluster {
			return fleet.Cluster{Phase: fleet.Opening, Opened: 1, Blocked: blocked, Spec: fleet.Spec{Priority: priority}}
		}
		var last turn
		for range urgentLooks {
			last = turns.take(opening(0, nil), now, false)
		}
		require.False(t, turns.behind())

		var order []string
		wait := func(name string, c fleet.Cluster, age time.Duration) {
			go func() {
				defer turns.take(c, now.Add(-age), false).end()
				order = append(order, name)
			}()
			synctest.Wait()
		}
		wait("blocked", opening(9, &fleet.Block{}), time.Hour)
		wait("new", opening(0, nil), 0)
		wait("old", opening(0, nil), time.Second)
		wait("important", opening(1, nil), 0)
		time.Sleep(2 * lateAfter)
		last.end()
		synctest.Wait()
		require.Equal(t, []string{"important", "old", "new", "blocked"}, order)
		require.True(t, turns.behind())
		time.Sleep(behindFor)
		require.False(t, turns.behind())
	})
}
