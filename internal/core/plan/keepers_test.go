package plan

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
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
	s.Machines["m4"] = Machine{Machine: scheduling.Machine{ID: "m4", Zone: "z2", Rack: "r4", Agent: "agent4"}}
	s.machine(3, func(m *Machine) { m.Silent = true })
	require.Equal(t, []string{"c.1 in-force on m4", "c.1 in-force on m2"}, s.settleMirrors())
	s.machine(3, func(m *Machine) { m.Silent = false })
	require.Equal(t, []string{"c.1 in-force on m4", "c.1 in-force on m3"}, s.settleMirrors())
	require.False(t, MirrorsDue(s.Observation))
}

func TestALoneVoterHasTwoMirrorsFromItsDecisionOn(t *testing.T) {
	s := laidOut(3, 0, 1, 2, 1, 2)
	s.strand(3)
	s.Cluster.Phase = fleet.Closing
	s.testify(1, 12, 1)
	s.testify(2, 11, 1)
	s.next()
	require.Len(t, s.Cluster.Mirrors, 2)
	require.ElementsMatch(t, []fleet.MachineID{"m4", "m5"}, []fleet.MachineID{s.Cluster.Mirrors[0].Keeper, s.Cluster.Mirrors[1].Keeper})
}

func TestALoneVoterGoesOnWithOneMirrorWhileTheOtherKeeperFails(t *testing.T) {
	s := laidOut(1, 0, 1, 2)
	require.ElementsMatch(t, []string{"c.1 in-force on m2", "c.1 in-force on m3"}, s.settleMirrors())
	require.False(t, MirrorsDue(s.Observation))
	status := &s.Volumes[vol(1)].Member.Mirrors[0]
	status.Stalls, status.Waited = true, stallGrace
	s.next()
	require.Equal(t, fleet.Released, s.Cluster.Mirror(status.ID).State, "it waits for no successor")
	require.Len(t, s.settleMirrors(), 1, "that keeper would stall it again")
	s.Now = s.Now.Add(time.Minute)
	require.Len(t, s.settleMirrors(), 2)
}

func TestAMirrorKeepsOutOfTheZoneWhereTheThirdVoterWillJoin(t *testing.T) {
	for nonce := range 20 {
		s := laidOut(2, 0, 0, 1, 1)
		s.passes, s.Cluster.Spec.Members = nonce*10, 3
		s.add(fleet.Joining)
		s.see(3, func(v *Seen) { v.Member = nil })
		s.Machines["m5"] = Machine{Machine: scheduling.Machine{ID: "m5", Zone: "z2", Rack: "r5", Agent: "agent5"}}
		require.ElementsMatch(t, []string{"c.1 in-force on m5", "c.2 in-force on m5"}, s.settleMirrors())
	}
}

func TestAMirrorLeavesTheThirdVotersZone(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 1, 2)
	s.machine(5, func(m *Machine) { m.Silent = true })
	require.Equal(t, []string{"c.2 in-force on m4"}, s.settleMirrors())
	s.machine(5, func(m *Machine) { m.Silent = false })
	require.True(t, MirrorsDue(s.Observation))
	require.Equal(t, []string{"c.2 in-force on m5"}, s.settleMirrors())
	require.False(t, MirrorsDue(s.Observation))
}

func TestAClusterInOneZoneHasAMajorityMirroredInTheOthers(t *testing.T) {
	s := laidOut(3, 0, 0, 0, 1, 2)
	s.machine(5, func(m *Machine) { m.Silent = true })
	require.Equal(t, []string{"c.2 in-force on m4", "c.3 in-force on m4"}, s.settleMirrors())
	s.machine(5, func(m *Machine) { m.Silent = false })
	require.Equal(t, []string{"c.2 in-force on m4", "c.3 in-force on m5"}, s.settleMirrors(), "no other zone's loss stalls both")
	require.False(t, MirrorsDue(s.Observation))
}

// A mirror that moves for one reason must not be moved back for another.
func TestMirrorsComeToRestInEveryLayout(t *testing.T) {
	for _, policy := range []fleet.MirrorPolicy{fleet.MirrorExposed, fleet.MirrorAll} {
		for seed := range uint64(200) {
			draw := rand.New(rand.NewPCG(seed, 0))
			s := healthy([]int{1, 3, 5}[seed%3])
			s.Policy.Mirror = policy
			for n := 1; n <= 12; n++ {
				s.Machines[machineID(n)] = Machine{Machine: scheduling.Machine{
					ID: machineID(n), Zone: fleet.Zone(fmt.Sprint("z", draw.IntN(3))), Rack: fleet.Rack(fmt.Sprint("r", draw.IntN(2))), Agent: "agent",
				}, Silent: n > 5 && draw.IntN(2) == 0}
			}
			s.settleMirrors()
			for n := 6; n <= 12; n++ {
				s.machine(n, func(m *Machine) { m.Silent = false })
			}
			s.settleMirrors()
			rested := s.settleMirrors()
			require.False(t, MirrorsDue(s.Observation), "seed %d under %s", seed, policy)
			require.Equal(t, rested, s.settleMirrors(), "seed %d under %s", seed, policy)
		}
	}
}

func TestADeadKeepersSuccessorGoesOnRecordWithTheRelease(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 1, 2)
	s.settleMirrors()
	s.machine(5, func(m *Machine) { m.Silent = true })
	s.loseQuorum()
	s.next()
	require.Len(t, s.Cluster.Mirrors, 2)
	require.Equal(t, fleet.Released, s.Cluster.Mirrors[0].State)
	require.Equal(t, fleet.Attaching, s.Cluster.Mirrors[1].State)
}

func TestNoMirrorGoesToAFullDisk(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 1, 2)
	s.machine(5, func(m *Machine) { m.Room.Disk = room.Disk{Size: 1 << 30} })
	require.Equal(t, []string{"c.2 in-force on m4"}, s.settleMirrors())
}
