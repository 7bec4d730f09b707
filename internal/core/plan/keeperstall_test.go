package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAStalledMirrorStaysInForceUntilItsSuccessorIs(t *testing.T) {
	for _, othersGoOn := range []bool{true, false} {
		s := laidOut(3, 0, 0, 1, 1, 2)
		s.settleMirrors()
		s.machine(5, func(m *Machine) { m.Suspect = true })
		s.Volumes[vol(2)].Member.Mirrors[0].Stalls = true
		if !othersGoOn {
			s.kill(3)
			s.loseQuorum()
		}
		s.obey()
		require.Equal(t, othersGoOn, s.Cluster.Mirrors[0].State == fleet.InForce)
		if othersGoOn {
			s.Volumes[vol(2)].Member.Mirrors[0].Stalls = true
			s.obey()
			require.Equal(t, []fleet.MirrorState{fleet.Released, fleet.InForce}, []fleet.MirrorState{s.Cluster.Mirrors[0].State, s.Cluster.Mirrors[1].State})
		}
	}
}
