package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

func TestAMirrorLeavesAMachineThatIsAboutToStopOnceAnotherIsInForce(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 1, 2)
	require.Equal(t, []string{"c.2 in-force on m5"}, s.settleMirrors())
	old := s.Cluster.Mirrors[0]
	s.machine(5, func(m *Machine) { m.Leaving = true })
	s.next()
	require.Equal(t, old, s.Cluster.Mirrors[0])
	now := s.settleMirrors()
	require.Len(t, now, 1)
	require.Regexp(t, "in-force on m[34]", now[0])
	require.Nil(t, NewTopology(s.Machines).Relocation(s.Cluster, false, s.Now))
}

func TestAMirrorKeepsOffAJoinersMachineThoughItsZoneHasNoOther(t *testing.T) {
	for nonce := range 20 {
		s := laidOut(2, 0, 1, 2, 0)
		s.passes, s.Cluster.Spec.Members = nonce*10, 3
		s.add(fleet.Joining)
		s.see(3, func(v *Seen) { v.Member = nil })
		s.Machines["m5"] = Machine{Machine: scheduling.Machine{ID: "m5", Zone: "z1", Rack: "r5", Agent: "agent5"}}
		require.ElementsMatch(t, []string{"c.1 in-force on m5", "c.2 in-force on m4"}, s.settleMirrors())
	}
}

func TestUnderAllAMirrorLeavesAMembersMachine(t *testing.T) {
	s := laidOut(3, 0, 1, 2, 0, 1)
	s.Cluster.Spec.Mirror = fleet.MirrorAll
	for _, silent := range []bool{true, false} {
		s.machine(4, func(m *Machine) { m.Silent = silent })
		s.machine(5, func(m *Machine) { m.Silent = silent })
		require.Len(t, s.settleMirrors(), 3)
	}
	for _, m := range s.Cluster.Mirrors {
		require.Contains(t, []fleet.MachineID{"m4", "m5"}, m.Keeper)
	}
	require.False(t, MirrorsDue(s.Observation))
}

func TestAMirrorMovesToTheOnlyBetterMachine(t *testing.T) {
	s := laidOut(1, 0, 0, 1)
	s.machine(3, func(m *Machine) { m.Silent = true })
	require.Equal(t, []string{"c.1 in-force on m2"}, s.settleMirrors())
	s.machine(3, func(m *Machine) { m.Silent = false })
	require.Equal(t, []string{"c.1 in-force on m3"}, s.settleMirrors())
	require.False(t, MirrorsDue(s.Observation))
}
