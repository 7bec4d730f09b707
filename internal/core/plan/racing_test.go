package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// attaches plans for a cluster of five whose last two volumes are detached.
func attaches(t *testing.T, change func(*scene)) map[fleet.VolumeID]scheduling.Call {
	s, calls := healthy(5), map[fleet.VolumeID]scheduling.Call{}
	s.kill(4, 5)
	for _, n := range []int{4, 5} {
		s.see(n, func(v *Seen) { v.Where.Machine = "" })
	}
	change(s)
	s.next()
	for _, step := range s.last.Steps {
		if step.Schedule == scheduling.Attach {
			calls[step.Volume] = step.Call()
		}
	}
	require.NotEmpty(t, calls)
	return calls
}

// Either operator's call may be the one that takes effect. The platforms' contract tests that Apart is kept.
func TestRacingOperatorsPutNoTwoMembersOnOneMachine(t *testing.T) {
	seeing := func(crowded int) map[fleet.VolumeID]scheduling.Call {
		calls := attaches(t, func(s *scene) { s.machine(crowded, func(m *Machine) { m.Volumes += 2 * scatter }) })
		require.Len(t, calls, 2)
		require.NotEqual(t, calls[vol(4)].Machine, calls[vol(5)].Machine)
		return calls
	}
	one, other := seeing(6)[vol(4)], seeing(7)[vol(5)]
	require.Equal(t, one.Machine, other.Machine, "they choose crosswise")
	require.Contains(t, one.Apart, vol(5))
	require.Contains(t, other.Apart, vol(4))
}

func TestRacingOperatorsSendANewMemberToTheSameMachine(t *testing.T) {
	s := healthy(3)
	s.member(3).Evict = &fleet.Eviction{Why: "a person asked"}
	s.next()
	s.next()
	seat := s.member(4).Seat
	require.NotEmpty(t, seat)

	crowded := s.Machines[seat]
	crowded.Volumes += 2 * scatter
	s.Machines[seat] = crowded
	s.see(4, func(v *Seen) { v.Where = scheduling.Volume{ID: vol(4), Version: 1, Status: scheduling.Available} })
	require.Contains(t, s.next(), "attach c.4 on "+string(seat))
}

func TestAClusterThatIsDownStillSharesAMachineByChoice(t *testing.T) {
	calls := attaches(t, func(s *scene) {
		s.kill(3, 6, 7)
		s.loseQuorum()
	})
	for _, call := range calls {
		for n := 1; n <= 2; n++ {
			require.Equal(t, call.Machine != machineID(n), slices.Contains(call.Apart, vol(n)))
		}
	}
}
