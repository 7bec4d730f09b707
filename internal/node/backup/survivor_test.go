package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestTheSurvivorOfANameIsItsLatestClusterThatHasDataAndWasNotDeleted(t *testing.T) {
	s, ctx := open(t, t.TempDir()), t.Context()
	requireSurvivor := func(uid fleet.ClusterUID) {
		t.Helper()
		found, err := s.Survivor(ctx, "shop")
		require.NoError(t, err)
		require.Equal(t, uid, found.UID)
	}
	record := func(uid fleet.ClusterUID) fleet.RecordCopy {
		return fleet.RecordCopy{Record: fleet.NewCluster(uid, fleet.Spec{Name: "shop"})}
	}
	putAt(t, s, Cluster{"shop", "z-first"}, 9, 9, nil)
	requireSurvivor("z-first")
	require.NoError(t, s.PutSegment(ctx, Cluster{"shop", "young"}, &Segment{Last: at(1, 2), At: time.Now().Add(time.Second)}, Contents{}))
	requireSurvivor("young")

	require.NoError(t, s.PutRecordCopy(ctx, record("never-opened")))
	deleted := record("young")
	deleted.Record.Deleting = true
	require.NoError(t, s.PutDeletion(ctx, deleted))
	requireSurvivor("z-first")
}
