package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// abandonWithout has the keeper that gives the tail fall silent before that is read, and the two volumes testify again.
func (s *scene) abandonWithout(t *testing.T) fleet.Generation {
	t.Helper()
	require.Equal(t, entry(15), s.Cluster.Origin.Log.Last)
	keeper := s.Machines[s.Cluster.Origin.Tail[0].Machine]
	keeper.Silent = true
	s.Machines[keeper.ID] = keeper
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	s.testify(2, 10, s.Cluster.Generation)
	s.testify(3, 10, s.Cluster.Generation)
	return s.Cluster.Generation
}

func (s *scene) keeperReturns(id fleet.MirrorID) {
	keeper := s.Machines[s.Cluster.Mirror(id).Keeper]
	keeper.Silent = false
	s.Machines[keeper.ID] = keeper
}

// The second voter has undone entries 11 to 15, which it shared with the first.
func TestAVolumeThatADecisionFoundBehindItsMirrorIsNoEvidenceForTheNext(t *testing.T) {
	for name, rebuilt := range map[string]bool{"in force": false, "after a rebuild": true} {
		t.Run(name, func(t *testing.T) {
			s, id := lateKeeper()
			s.strand(1)
			s.loseKeeperOf(1)
			s.Cluster.Phase = fleet.Closing
			s.sealShort()
			if s.mirrorTestifies(2, 15); rebuilt {
				s.rebuilt()
			}
			s.next()
			abandoned := s.abandonWithout(t)
			s.after(time.Hour)
			require.Equal(t, abandoned, s.Cluster.Generation)
			require.NotNil(t, s.last.Block)
			require.Contains(t, s.last.Conclusion, "the mirror of "+string(vol(2))+" on "+string(s.Cluster.Mirror(id).Keeper))

			s.keeperReturns(id)
			s.next()
			require.Greater(t, s.Cluster.Generation, abandoned)
			require.Equal(t, entry(15), s.Cluster.Origin.Log.Last)
			require.Equal(t, id, s.Cluster.Origin.Tail[0].Mirror)
		})
	}
}

// No volume is evidence any more, and the mirror counts for nobody, but it has all that the first decision found.
func TestAnUnconfirmedMirrorTopsUpAShortVolumeThatIsTheLast(t *testing.T) {
	s, id := closedAfterARebuild()
	s.unconfirmedTestifies(id, 15, func(*fleet.MirrorTestimony) {})
	s.next()
	abandoned := s.abandonWithout(t)
	s.strand(3)
	s.keeperReturns(id)
	s.after(proofGrace)
	require.Greater(t, s.Cluster.Generation, abandoned)
	require.Equal(t, entry(15), s.Cluster.Origin.Log.Last)
}

// A member that ran until it was frozen has undone nothing: its mirror has a save that never ended.
func TestAFrozenMemberIsNotShortOfItsMirror(t *testing.T) {
	s, _ := lateKeeper()
	s.strand(1)
	s.Cluster.Phase = fleet.Closing
	s.sealShort()
	s.mirrorTestifies(2, 15)
	s.Volumes[vol(2)].Testimony.Running, s.Volumes[vol(2)].Agent.Running = true, true
	s.next()
	require.Equal(t, entry(15), s.Cluster.Origin.Log.Last)
	require.False(t, s.member(2).Short)
	require.False(t, s.member(3).Short, "its mirror has no more")
}

// The first decision did without the second voter's keeper, since the first voter's had answered.
func TestADecisionThatWouldKeepLessThanTheLastWaitsForAKeeper(t *testing.T) {
	for returns, want := range map[bool]fleet.Position{true: entry(15), false: entry(10)} {
		s, _ := lateKeeper()
		s.strand(1)
		s.Cluster.Phase = fleet.Closing
		s.sealShort()
		s.mirrorTestifies(1, 15)
		s.next()
		abandoned := s.abandonWithout(t)
		s.after(keeperGrace - time.Second)
		require.Equal(t, abandoned, s.Cluster.Generation)
		if returns {
			s.mirrorTestifies(1, 15)
		}
		s.after(time.Second)
		require.Greater(t, s.Cluster.Generation, abandoned)
		require.Equal(t, want, s.Cluster.Origin.Log.Last)
	}
}

// The second voter's own mirror was never read, and the first voter's gave the tail.
func TestAnUnconfirmedMirrorThatGaveATailIsAwaitedAgain(t *testing.T) {
	s, _ := lateKeeper()
	s.strand(1)
	s.Cluster.Phase = fleet.Closing
	s.sealShort()
	s.mirrorTestifies(1, 15)
	s.rebuilt()
	s.after(keeperGrace)
	abandoned := s.abandonWithout(t)
	s.after(keeperGrace - time.Second)
	require.Equal(t, abandoned, s.Cluster.Generation)
}

func TestAnOverrideKeepsAnUnconfirmedMirrorThatMayHaveMore(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*fleet.MirrorTestimony)
		last   int
		kept   bool
	}{
		"it joins the source":      {func(*fleet.MirrorTestimony) {}, 15, false},
		"it begins after that one": {func(m *fleet.MirrorTestimony) { m.Disk.Log = m.Disk.Log.After(12) }, 10, true},
	} {
		s, id := closedAfterARebuild()
		s.strand(2)
		s.unconfirmedTestifies(id, 15, c.change)
		s.add(fleet.Joining).Fresh = true
		s.after(time.Hour)
		require.NotNil(t, s.last.Block)
		s.Cluster.Override = &fleet.Override{Block: *s.last.Block, ConfirmedStopped: true}
		for i := 0; i < 5 && s.Cluster.Override != nil; i++ {
			s.after(time.Hour)
		}
		require.NotZero(t, s.Cluster.Origin.MinRevision, s.last.Conclusion)
		require.Equal(t, entry(c.last), s.Cluster.Origin.Log.Last, name)
		require.Equal(t, c.kept, s.Cluster.Mirror(id).Keep, name)
		require.True(t, s.Cluster.Mirrors[0].Keep, "the first voter's was never read")
	}
}

func TestAPlanCountsWhatOnlyAnUnconfirmedMirrorHolds(t *testing.T) {
	s, id := closedAfterARebuild()
	s.strand(2)
	s.unconfirmedTestifies(id, 15, func(m *fleet.MirrorTestimony) { m.Disk.Commit = entry(15) })
	s.after(time.Hour)
	require.NotNil(t, s.last.Block)
	require.Equal(t, entry(15), s.last.Block.Guaranteed, "an override would keep them")
}

// A joiner is rewritten into the new generation at once, with the log that it had.
func TestAShortVolumeThatWasRewrittenAsAJoinerIsStillNoEvidence(t *testing.T) {
	for name, othersLost := range map[string]bool{"beside the source": false, "as the last base": true} {
		t.Run(name, func(t *testing.T) {
			s, id := lateKeeper()
			s.strand(1)
			s.loseKeeperOf(1)
			s.Cluster.Phase = fleet.Closing
			s.sealShort()
			s.testify(3, 12, 1)
			s.mirrorTestifies(3, 12)
			s.mirrorTestifies(2, 15)
			s.next()
			require.Equal(t, vol(3), s.Cluster.Origin.Source)
			joiner := s.Cluster.Identity(*s.member(2))
			abandoned := s.abandonWithout(t)
			s.testify(3, 12, abandoned)
			s.see(2, func(v *Seen) { v.Agent.Identity, v.Testimony.Identity = joiner, joiner })
			s.see(2, func(v *Seen) {
				v.Testimony.Disk.EtcdCluster, v.Testimony.Disk.Member = joiner.EtcdCluster(), joiner.Member
			})
			s.after(time.Hour)
			s.after(time.Hour)
			require.Equal(t, abandoned, s.Cluster.Generation)
			require.NotNil(t, s.last.Block)

			if othersLost {
				s.strand(3)
			}
			s.keeperReturns(id)
			s.after(proofGrace)
			require.Greater(t, s.Cluster.Generation, abandoned, s.last.Conclusion)
			require.Equal(t, entry(15), s.Cluster.Origin.Log.Last)
		})
	}
}

// The decision waits for the third voter's keeper. The second's has shown entries 11 to 15 by then, and falls silent.
func TestAVolumeThatWasSeenBehindItsMirrorDuringTheWaitIsNoEvidence(t *testing.T) {
	s, id := lateKeeper()
	s.strand(1)
	s.loseKeeperOf(1)
	s.loseKeeperOf(3)
	s.Cluster.Phase = fleet.Closing
	s.testify(2, 10, 1)
	s.testify(3, 10, 1)
	s.mirrorTestifies(2, 15)
	s.next()
	require.Contains(t, s.last.Conclusion, "waits for a mirror")
	keeper := s.Machines[s.Cluster.Mirror(id).Keeper]
	keeper.Silent = true
	s.Machines[keeper.ID] = keeper
	delete(s.Mirrors, id)
	s.after(time.Hour)
	s.after(time.Hour)
	require.EqualValues(t, 1, s.Cluster.Generation)
	require.NotNil(t, s.last.Block)

	s.keeperReturns(id)
	s.mirrorTestifies(2, 15)
	s.after(time.Hour)
	s.after(time.Hour)
	require.Equal(t, entry(15), s.Cluster.Origin.Log.Last, s.last.Conclusion)
}
