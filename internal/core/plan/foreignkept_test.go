package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// keepingB has a kept volume on m4, with the data of cluster b.
func keepingB(t *testing.T) *scene {
	s := healthy(3)
	s.retired(9, nil)
	s.see(9, holdingB)
	s.next()
	require.True(t, s.Cluster.Retired[0].Keep)
	return s
}

func TestADeletedClustersValuesLeaveAKeptVolumeThatADrainHasMoved(t *testing.T) {
	s := keepingB(t)
	s.machine(4, func(m *Machine) { m.Drained = true })
	require.Equal(t, []string{"detach c.9 on m4"}, s.next())
	s.see(9, func(v *Seen) { v.Where.Machine, v.Agent = "", nil })
	require.Equal(t, []string{"attach c.9 on m5"}, s.next())
	s.see(9, func(v *Seen) { v.Where.Machine, v.Agent = "m5", &message.VolumeState{Mounted: true} })
	s.see(9, holdingB)
	require.Empty(t, s.next())
	s.see(9, func(v *Seen) { v.OwnerDeleted = true })
	require.Equal(t, []string{"delete c.9 on m5"}, s.next())
}

func TestAKeptVolumeWithNoManifestGoesWithTheOwnerOfItsLog(t *testing.T) {
	for _, refusal := range []*fleet.Refusal{nil, fleet.Refuse(fleet.Foreign, "it holds the log of another cluster")} {
		s := keepingB(t)
		s.Cluster.Retired[0].Deleting = refusal != nil
		s.see(9, func(v *Seen) {
			v.Agent.Identity, v.Agent.Fault, v.DeleteRefused = fleet.Identity{}, fleet.Refuse(fleet.Damaged, "junk"), refusal
		})
		require.Empty(t, s.next())
		s.see(9, func(v *Seen) { v.OwnerDeleted, v.DeletedLog = true, "other" })
		require.Equal(t, []string{"delete c.9 on m4"}, s.next())
		require.EqualValues(t, "other", s.order(9).Owner)
	}
}
