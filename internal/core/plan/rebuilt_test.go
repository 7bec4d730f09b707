package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

// closedAfterARebuild has lost the first voter with its keeper. The others testify to entry 10, and so does the third
// one's mirror. The second one's keeper is silent.
func closedAfterARebuild() (*scene, fleet.MirrorID) {
	s, id := lateKeeper()
	s.strand(1)
	s.loseKeeperOf(1)
	s.Cluster.Phase = fleet.Closing
	s.sealShort()
	s.rebuilt()
	return s, id
}

// unconfirmedTestifies is mirrorTestifies for a mirror that is on record as attaching.
func (s *scene) unconfirmedTestifies(id fleet.MirrorID, last int, change func(*fleet.MirrorTestimony)) {
	s.Cluster.Mirror(id).State = fleet.InForce
	s.mirrorTestifies(2, last)
	s.Cluster.Mirror(id).State = fleet.Attaching
	t := s.Mirrors[id]
	change(&t)
	s.Mirrors[id] = t
}

// The second voter has undone entries 11 to 15, which it shared with the first. Its keeper answers within the grace.
func TestARecoveryAfterARebuildOfTheLedgerWaitsForAKeeper(t *testing.T) {
	s, id := closedAfterARebuild()
	s.after(keeperGrace - time.Second)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)

	s.unconfirmedTestifies(id, 15, func(t *fleet.MirrorTestimony) { t.Sealed = false })
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	require.True(t, slices.ContainsFunc(s.last.Steps, func(step Step) bool {
		return step.TestifyMirror != nil && step.TestifyMirror.ID == id && step.TestifyMirror.Seal
	}))

	s.unconfirmedTestifies(id, 15, func(*fleet.MirrorTestimony) {})
	s.next()
	require.Equal(t, entry(15), s.Cluster.Origin.Log.Last)
	require.Equal(t, id, s.Cluster.Origin.Tail[0].Mirror)
	require.NotNil(t, s.Cluster.Mirror(id), "or its keeper would delete it")

	// That generation is abandoned before its source has the tail.
	first := s.Cluster.Generation
	s.Cluster.Phase = fleet.Closing
	s.testify(2, 10, first)
	s.testify(3, 10, first)
	s.next()
	require.Greater(t, s.Cluster.Generation, first)
	require.Equal(t, entry(15), s.Cluster.Origin.Log.Last)
	require.NotNil(t, s.Cluster.Mirror(id))
}

func TestTheWaitForAKeeperAfterARebuildEnds(t *testing.T) {
	s, _ := closedAfterARebuild()
	s.after(keeperGrace)
	require.Equal(t, entry(10), s.Cluster.Origin.Log.Last)

	for name, change := range map[string]func(*fleet.MirrorTestimony){
		"no more": func(t *fleet.MirrorTestimony) { t.Disk.Log.Last = entry(10) },
		"lost": func(t *fleet.MirrorTestimony) {
			t.Sealed, t.Disk, t.Fault = false, nil, fleet.Refuse(fleet.Empty, "none")
		},
		"another's": func(t *fleet.MirrorTestimony) { t.Of.UID = "other" },
	} {
		s, id := closedAfterARebuild()
		s.unconfirmedTestifies(id, 15, change)
		s.next()
		require.Equal(t, entry(10), s.Cluster.Origin.Log.Last, name)
		require.Empty(t, s.Cluster.Origin.Tail, name)
		require.Equal(t, name != "lost", s.Cluster.Mirror(id) != nil && s.Cluster.Mirror(id).State == fleet.Attaching, name)
	}
}

// Its member may have stopped waiting for it, and acknowledged more.
func TestAnUnconfirmedMirrorCompletesNoMajority(t *testing.T) {
	s, id := closedAfterARebuild()
	s.strand(2)
	s.unconfirmedTestifies(id, 15, func(*fleet.MirrorTestimony) {})
	s.after(time.Hour)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

func TestAMirrorThatWasReadBeforeItsSealIsAwaited(t *testing.T) {
	s, id := lateKeeper()
	s.strand(1)
	s.loseKeeperOf(1)
	s.Cluster.Phase = fleet.Closing
	s.sealShort()
	s.mirrorTestifies(2, 15)
	early := s.Mirrors[id]
	early.Sealed = false
	s.Mirrors[id] = early
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	s.mirrorTestifies(2, 15)
	s.next()
	require.Equal(t, entry(15), s.Cluster.Origin.Log.Last)
}

// A successor is filled from the entries that its member has in memory, so only the first mirror is sure to reach back.
func TestARebuiltClusterKeepsAMirrorThatJoinsTheOldOnesOnceItsSourceHasMovedOn(t *testing.T) {
	s, first := rebuiltFromArchive()
	silence := func(silent bool) {
		keeper := s.Machines[first.Keeper]
		keeper.Silent = silent
		s.Machines[keeper.ID] = keeper
		for range 3 {
			s.obey()
		}
	}
	silence(true)
	silence(false)
	kept := s.Cluster.Mirror(first.ID)
	require.NotNil(t, kept)
	require.False(t, kept.Awaited(), "its member goes on without it")
	require.True(t, s.Cluster.CopyOf(*kept).Joins, "a recovery may take a tail from it")
	require.False(t, mirror.Judge(s.Cluster, s.Floors, kept.Keeper, mirror.Ref{ID: kept.ID, Of: kept.Of}).Unwanted)

	s.Cluster.Baseless, s.AwaitsBase = 0, false
	s.next()
	require.Equal(t, fleet.Discarded, s.Cluster.Mirror(first.ID).State)
}
