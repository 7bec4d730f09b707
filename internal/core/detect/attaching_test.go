package detect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAMirrorThatReplacesAnotherIsConfirmedWithoutDelay(t *testing.T) {
	c := fleet.Cluster{State: fleet.State{Generation: 1, Phase: fleet.Open, Members: []fleet.Member{{Role: fleet.Voter}}}}
	of := fleet.Identity{Member: fleet.NewMemberID(1, 1)}
	for state, presses := range map[fleet.MirrorState]bool{fleet.Attaching: true, fleet.InForce: false} {
		c.Mirrors = []fleet.Mirror{{Of: of, State: fleet.Released}, {Of: of, State: state}}
		s := SurveyOf(c, func(fleet.MachineID, fleet.VolumeID) Sighting { return Sighting{} })
		require.Equal(t, presses, s.Presses(true), state)
	}
}
