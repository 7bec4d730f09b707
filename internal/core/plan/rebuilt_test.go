package plan

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/lab/known"
)

// The second voter has undone entries 11 to 15, which it shared with the first. Its keeper answers within the grace.
func TestARecoveryAfterARebuildOfTheLedgerWaitsForAKeeper(t *testing.T) {
	recovered := func(rebuilt bool) error {
		s, _ := lateKeeper()
		if rebuilt {
			s.rebuilt()
		}
		s.strand(1)
		s.loseKeeperOf(1)
		s.Cluster.Phase = fleet.Closing
		s.sealShort()
		s.after(keeperGrace - time.Second)
		if s.Cluster.Generation > 1 {
			require.Equal(t, entry(10), s.Cluster.Origin.Log.Last)
			return errors.New("the recovery did not wait for the keeper")
		}
		require.Equal(t, fleet.Closing, s.Cluster.Phase)
		return nil
	}
	require.NoError(t, recovered(false))
	known.Bug{Name: "a keeper that a rebuild could not read", Symptom: "did not wait for the keeper"}.Always(t, recovered(true))
}

// A mirror is filled from the entries that its member has in memory, wherever its record says that it should begin.
func TestARebuiltClusterKeepsAMirrorThatJoinsTheOldOnesOnceItsSourceHasMovedOn(t *testing.T) {
	joined := func(inMemoryAfter int) error {
		s, first := rebuiltFromArchive()
		keeper := s.Machines[first.Keeper]
		keeper.Silent = true
		s.Machines[keeper.ID] = keeper
		s.next()
		s.next()
		source := mirror.State{Hard: mirror.Hard{Commit: 50}, Log: logTo(50).After(fleet.Index(inMemoryAfter))}
		if slices.ContainsFunc(s.Cluster.Mirrors, func(m fleet.Mirror) bool {
			standing := mirror.Judge(s.Cluster, s.Floors, m.Keeper, mirror.Ref{ID: m.ID, Of: m.Of})
			reaches := m.ID == first.ID || source.Align(mirror.Hello{From: standing.From}).After.Index <= first.From
			return m.Of == first.Of && m.State != fleet.Released && reaches
		}) {
			return nil
		}
		return errors.New("no mirror reaches back to the old ones")
	}
	require.NoError(t, joined(30))
	known.Bug{Name: "no base once a rebuilt source has moved on", Symptom: "no mirror reaches back"}.Always(t, joined(40))
}
