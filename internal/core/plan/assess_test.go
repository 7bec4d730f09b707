package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

func TestVolumesThatAreNotListedCanBeAssessed(t *testing.T) {
	s := healthy(3)
	s.loseQuorum()
	s.testify(1, 12, 0)
	gone := Seen{Where: scheduling.Volume{Status: scheduling.Gone}} // with no version
	s.Volumes[vol(2)], s.Volumes[vol(3)] = gone, gone
	s.next()
	require.Len(t, Assess(s.Observation, s.memory).Volumes, 3)
}

func TestARebuiltClusterWithNoVolumeInReachIsRestoredFromItsBackup(t *testing.T) {
	s := healthy(3)
	s.strand(1, 2, 3)
	s.Cluster.Phase, s.Cluster.Hold, s.Cluster.SkipTo = fleet.Closing, &fleet.Hold{Plan: "u1", Need: 2}, 1001
	s.Backup = &fleet.Backup{Key: "stored", Applied: entry(5)}
	s.after(lease)
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.next()
	require.Equal(t, s.Backup, s.Cluster.Origin.Backup)
	require.Nil(t, s.Cluster.Hold)
}
