package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/fleet"
)

func TestALookThatWaitsForTheDeadHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, open := newTurns(), fleet.Cluster{Phase: fleet.Open, Opened: 1}
		first := turns.take(t.Context(), open, true, true)
		first.yield()
		for range vigils - 1 {
			turns.take(t.Context(), open, true, true).yield()
		}
		began := false
		go func() { turns.take(t.Context(), open, true, true).end(); began = true }()
		synctest.Wait()
		require.False(t, began, "those that wait are bounded too")
		turns.take(t.Context(), open, true, false).end()
		first.end()
		synctest.Wait()
		require.True(t, began)

		for range urgentLooks {
			turns.take(t.Context(), open, true, false)
		}
		turns.take(t.Context(), fleet.Cluster{Phase: fleet.Opening, Opened: 1}, true, false).end() // or the test would deadlock
	})
}

func TestClustersThatTakeWritesGiveWayOnlyInALargeStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns()
		looks := func(down int64) time.Duration {
			turns.down.Store(down)
			began := time.Now()
			for range 2*routineInStorm + 1 {
				turns.take(t.Context(), fleet.Cluster{Phase: fleet.Open, Opened: 1}, false, false).end()
			}
			return time.Since(began)
		}
		require.Zero(t, looks(urgentLooks))
		require.InDelta(t, 2, looks(urgentLooks+1).Seconds(), 0.1)
	})
}
