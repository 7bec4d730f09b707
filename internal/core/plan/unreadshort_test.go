package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// The second voter has undone entries 11 to 15, and the first one's mirror would do for the decision.
func TestADecisionReadsTheMirrorInReachOfAVolumeThatIsBehind(t *testing.T) {
	s, id := lateKeeper()
	s.strand(1)
	s.Cluster.Phase = fleet.Closing
	s.sealShort()
	s.mirrorTestifies(1, 15)
	s.keeperReturns(id)
	s.next()
	require.EqualValues(t, 1, s.Cluster.Generation)

	s.mirrorTestifies(2, 15)
	s.next()
	require.Equal(t, entry(15), s.Cluster.Origin.Log.Last)
	require.True(t, s.Cluster.Member(vol(2)).Short)
}

func TestAMirrorThatShowsMoreDuringTheWaitIsRememberedAfterARebuild(t *testing.T) {
	s, id := lateKeeper()
	s.strand(1)
	s.loseKeeperOf(1)
	s.loseKeeperOf(3)
	s.Cluster.Phase = fleet.Closing
	s.testify(2, 10, 1)
	s.testify(3, 10, 1)
	s.mirrorTestifies(2, 15)
	s.rebuilt()
	s.next()
	require.Contains(t, s.last.Conclusion, "waits for a mirror")
	keeper := s.Machines[s.Cluster.Mirror(id).Keeper]
	keeper.Silent = true
	s.Machines[keeper.ID] = keeper
	s.after(time.Hour)
	s.after(time.Hour)
	require.EqualValues(t, 1, s.Cluster.Generation)

	s.keeperReturns(id)
	s.after(time.Hour)
	s.after(time.Hour)
	require.Equal(t, entry(15), s.Cluster.Origin.Log.Last, s.last.Conclusion)
}
