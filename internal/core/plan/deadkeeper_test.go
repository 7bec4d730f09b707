package plan

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

func TestARecoveryOnAMovedVolumeWaitsForNoDeadKeeper(t *testing.T) {
	s, _ := lateKeeper()
	s.strand(1)
	s.loseKeeperOf(3)
	s.loseKeeperOf(1)
	s.Cluster.Phase = fleet.Closing
	s.testify(2, 10, 1)
	s.testify(3, 10, 1)
	s.Volumes[vol(3)].Testimony.Running, s.Volumes[vol(3)].Agent.Running = true, true
	s.after(keeperGrace - time.Second)
	var result error
	if s.Cluster.Phase == fleet.Closing {
		result = errors.New("a majority is sealed, and it waits for the keeper")
	}
	known.Bug{Name: "a-dead-keeper-looks-late", Symptom: "waits for the keeper"}.Always(t, result)
	s.after(time.Second)
	require.Equal(t, entry(10), s.Cluster.Origin.Log.Last, "the wait ends")
}
