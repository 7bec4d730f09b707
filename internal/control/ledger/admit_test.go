package ledger

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/bubble"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/api"
)

// admitsAll waits until no machine is in doubt for having restarted.
func (s *site) admitsAll() {
	for i := range s.holders {
		require.Eventually(s.t, func() bool {
			kept, err := s.holders[i].Load().Claim(s.t.Context(), api.ClaimRequest{})
			return err == nil && kept.Restarted == ""
		}, patience, 10*time.Millisecond)
	}
}

func TestAHolderThatGoesBackLetsNoOldLedgerRun(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testAHolderThatGoesBackLetsNoOldLedgerRun)
}

func testAHolderThatGoesBackLetsNoOldLedgerRun(t *testing.T) {
	s := newSite(t, 3, 2)
	old, err := os.ReadFile(s.holderFile(1))
	require.NoError(t, err)
	s.away[0].Store(true)
	s.stop(0, 2)
	s.has(1)
	a := s.put(1, "a")
	s.stop(1)
	s.storeIsAway(true)
	require.NoError(t, os.WriteFile(s.holderFile(1), old, 0o600))
	s.restartHolder(1)
	s.away[0].Store(false)
	s.start(0, 2)
	require.Eventually(t, func() bool {
		return s.stores[0].Waits() != nil || s.stores[0].replica.obstacle.Load() != nil || s.stores[0].loaded()
	}, patience, 10*time.Millisecond)
	s.answersNothing(0)

	s.storeIsAway(false)
	s.has(0, a)
	s.admitsAll()
}

func TestASiteThatRestartsWholeGoesOnAndCanThenLoseAZone(t *testing.T) {
	bubble.Parallel(t, testASiteThatRestartsWholeGoesOnAndCanThenLoseAZone)
}

func testASiteThatRestartsWholeGoesOnAndCanThenLoseAZone(t *testing.T) {
	s := newSite(t, 3, 2)
	a := s.put(0, "a")
	s.stop(0, 1, 2)
	s.restartHolder(0)
	s.restartHolder(1)
	s.start(0, 1, 2)
	s.has(0, a)
	s.admitsAll()
	s.settles(3)
	s.away[0].Store(true)
	s.stop(0, 2)
	s.has(1, a)
}
