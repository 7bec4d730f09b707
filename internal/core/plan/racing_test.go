package plan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/known"
)

// Each call names only its own volume's version, so either operator's may be the one that takes effect.
func TestRacingOperatorsPutNoTwoMembersOnOneMachine(t *testing.T) {
	destinations := func(crowded int) map[fleet.VolumeID]fleet.MachineID {
		s, to := healthy(5), map[fleet.VolumeID]fleet.MachineID{}
		s.kill(4, 5)
		for _, n := range []int{4, 5} {
			s.see(n, func(v *Seen) { v.Where.Machine = "" })
		}
		s.machine(crowded, func(m *Machine) { m.Volumes += 2 * scatter })
		s.next()
		for _, step := range s.last.Steps {
			if step.Schedule == scheduling.Attach {
				to[step.Volume] = step.Machine
			}
		}
		require.Len(t, to, 2)
		require.NotEqual(t, to[vol(4)], to[vol(5)])
		return to
	}
	var result error
	if one, other := destinations(6), destinations(7); one[vol(4)] == other[vol(5)] {
		result = fmt.Errorf("both can end on %s", one[vol(4)])
	}
	known.Bug{Name: "racing-operators-share-a-machine", Symptom: "both can end on"}.Always(t, result)
}
