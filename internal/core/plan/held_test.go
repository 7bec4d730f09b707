package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

func TestABlockedClusterMayHoldWritesInAnyCopyThatIsNotGoneOrEmpty(t *testing.T) {
	s := healthy(3)
	s.loseQuorum()
	s.strand(1, 2)
	s.Cluster.Phase = fleet.Closing
	s.testify(3, 12, 1)
	unknown := func() (volumes []fleet.VolumeID) {
		p := planner{Observation: s.Observation, next: s.Cluster}
		require.Equal(t, entry(12), p.heldByCopies().Last)
		for _, c := range p.heldByCopies().Unknown {
			volumes = append(volumes, c.Volume)
		}
		return volumes
	}
	require.Equal(t, []fleet.VolumeID{vol(1), vol(2)}, unknown())

	s.see(1, func(v *Seen) { v.Where.Status = scheduling.Gone })
	s.arrive(2, 2)
	s.testify(2, 10, 1)
	require.Empty(t, unknown())

	s.see(2, func(v *Seen) {
		v.Testimony.Disk, v.Testimony.Fault = nil, fleet.Refuse(fleet.Damaged, "its log is torn")
	})
	require.Equal(t, []fleet.VolumeID{vol(2)}, unknown())
	s.see(2, func(v *Seen) { v.Testimony.Fault = fleet.Refuse(fleet.Empty, "it was wiped") })
	require.Empty(t, unknown())
}

func TestAMirrorOnAMachineThatARebuildForgotMayHoldWrites(t *testing.T) {
	s := healthy(3)
	s.strand(1, 2, 3)
	s.Cluster.Mirrors = []fleet.Mirror{{ID: "last", Of: s.Cluster.Identity(s.Cluster.Members[0]), Keeper: "unheard of", State: fleet.InForce}}
	mayHold := func() bool {
		p := planner{Observation: s.Observation, next: s.Cluster}
		return slices.ContainsFunc(p.heldByCopies().Unknown, func(c fleet.Copy) bool { return c.Mirror == "last" })
	}
	require.False(t, mayHold(), "its machine was removed")
	s.Cluster.Hold = &fleet.Hold{Cause: fleet.Empty}
	require.True(t, mayHold())
}
