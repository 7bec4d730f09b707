package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestAGenerationThatIsBlockedBeforeItOpensCanBeRestored(t *testing.T) {
	c := fleet.Cluster{State: fleet.State{Phase: fleet.Opening, Opened: 1, Generation: 2}}
	require.NotNil(t, MayRestore(c, message.Assessment{Record: c}, true), "it is on its way")
	look := message.Assessment{Record: c, Block: &fleet.Block{}}
	require.Nil(t, MayRestore(c, look, true))
	c.Generation++
	require.NotNil(t, MayRestore(c, look, true), "another has been decided since the look")
}

func TestARestoreDoesNotCountAnEarlierLeapAsLoss(t *testing.T) {
	c := fleet.Cluster{State: fleet.State{History: 10 + evidence.RevisionLeap}}
	lost := func(to, reached fleet.Revision) int64 {
		return Restore(c, nil, fleet.Backup{Revision: to}, reached, message.RestoreRequest{}, "dana", time.Time{}).Block.LostRevisions
	}
	require.EqualValues(t, 3, lost(10, c.History+3))
	require.EqualValues(t, 2, lost(c.History+1, c.History+3))
	require.Zero(t, lost(5, 10), "the last override gave those up")
}

func TestAnOverrideLeapsPastAllThatARebuildMayHaveMissed(t *testing.T) {
	s := overridden()
	const floor = 7_000_000_000
	s.Cluster.LeapPast = floor
	s.after(2 * lease)
	require.Zero(t, s.last.Certificate.Case.History)
	require.Greater(t, s.Cluster.Origin.MinRevision, fleet.Revision(floor))
	require.Equal(t, s.Cluster.Origin.MinRevision, s.Cluster.History)
}
