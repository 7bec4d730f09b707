package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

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
