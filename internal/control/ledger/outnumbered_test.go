package ledger

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

func (s *site) missesTheOthers(replica int) {
	store := s.stores[replica]
	store.HeedMissed(func(id fleet.OperatorID) bool { return id != store.replica.self })
}

func TestAnOperatorThatMissesTheOthersAsksTheHoldersAtOnce(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s := newSite(t, 3, 2)
		a := s.put(0, "a")
		var asked atomic.Bool
		s.mostQuiet.Store(new(func(fleet.OperatorID) time.Duration { asked.Store(true); return time.Hour }))
		s.stop(0, 1)
		s.away[0].Store(true)
		s.missesTheOthers(2)
		time.Sleep(2 * stepEvery)
		require.True(t, asked.Load(), "it waits for Raft's time-out")
		s.has(2, a)
	})
}

func TestAnOperatorThatIsWrongToMissTheOthersTakesNothingOver(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s := newSite(t, 3, 3)
		before := s.stores[2].replica.notes.get().Member
		for replica := range s.stores {
			s.missesTheOthers(replica)
		}
		time.Sleep(electWithin + quietAfterRival)
		s.has(2, s.put(0, "a"))
		require.Equal(t, before, s.stores[2].replica.notes.get().Member)
		require.Equal(t, 3, s.stores[2].Voters())
	})
}
