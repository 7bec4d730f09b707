package plan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/core/strain"
)

var slowNow, slowForLong = strain.Verdict{Slow: true}, strain.Verdict{Slow: true, Lasting: true}

func (s *scene) pace(v strain.Verdict, machines ...int) {
	for _, n := range machines {
		s.machine(n, func(m *Machine) { m.Pace = v })
	}
}

func TestAMirrorLeavesASlowKeeperOnceAnotherIsInForce(t *testing.T) {
	s := mostlyInOneZone()
	old := s.Cluster.Mirrors[0]
	s.pace(slowNow, 5)
	require.True(t, MirrorsDue(s.Observation))
	s.next()
	require.Equal(t, old, s.Cluster.Mirrors[0])
	require.Equal(t, []string{"c.2 in-force on m4"}, s.settleMirrors())
}

func TestNoCoverIsGivenUpToAvoidASlowKeeper(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 0, 2)
	require.Equal(t, []string{"c.2 in-force on m5"}, s.settleMirrors())
	s.pace(slowNow, 3, 5)
	require.False(t, MirrorsDue(s.Observation), "only m4 is quick, and it would die with the member")
	s.Cluster.Mirrors = nil
	s.see(2, func(v *Seen) { v.Agent.Mirrors, v.Member.Mirrors = fleet.MirrorNotes{}, nil })
	require.Equal(t, []string{"c.2 in-force on m5"}, s.settleMirrors())
}

func TestAMemberLeavesAMachineOnlyIfThatHasLongBeenSlow(t *testing.T) {
	s := laidOut(3, 0, 1, 2, 2, 0)
	move := func(rebalance bool) *Relocation {
		return NewTopology(s.Machines).Relocation(s.Cluster, rebalance, s.Now)
	}
	s.pace(slowNow, 3)
	require.Nil(t, move(true))
	s.pace(slowForLong, 3)
	require.Equal(t, &Relocation{Volume: vol(3), To: machineID(4).Place().Path(), Why: "its machine had long been slow"}, move(true))
	require.Nil(t, move(false))
	s.pace(slowNow, 4)
	require.Nil(t, move(true), "m5 is quick, and its zone has a member")
}

func TestANewMemberGoesToASlowMachineOnlyForABetterSpread(t *testing.T) {
	for slow, want := range map[[2]int]fleet.MachineID{{3, 3}: "m4", {4, 4}: "m3"} {
		s := laidOut(2, 0, 1, 2, 2, 0)
		s.pace(slowNow, slow[:]...)
		p := &planner{Observation: s.Observation, next: s.Cluster, bound: map[fleet.VolumeID]fleet.MachineID{}}
		joiner := *p.recruit("")
		require.Equal(t, want, p.choose(joiner))
		s.pace(slowNow, 3, 4)
		require.Contains(t, []fleet.MachineID{"m3", "m4"}, p.choose(joiner))
	}
}

func TestASlowLeaderHandsOverToAMachineThatIsNotSlow(t *testing.T) {
	for slow, heir := range map[int]int{2: 3, 3: 2} {
		s := healthy(3)
		s.pace(slowNow, slow)
		chosen, _ := (&planner{Observation: s.Observation, next: s.Cluster}).heir(*s.member(1))
		require.Equal(t, vol(heir), chosen.Volume)
	}
}

func TestAWillIsMadeAgainIfItRestsOnASlowMachine(t *testing.T) {
	s := mostlyInOneZone()
	s.Policy.Wills, s.Policy.Version = true, fleet.Version02
	draft := func() *fleet.Will {
		w := (&planner{Observation: s.Observation, next: s.Cluster}).draft(func(fleet.Member) (fleet.Tenure, fleet.Starts) { return "any", 0 })
		w.Stage = fleet.WillMade
		return w
	}
	s.Cluster.Will = draft()
	s.pace(slowForLong, 4)
	require.False(t, WillDue(s.Observation), "no other machine could keep its standby")
	s.Machines["m6"] = Machine{Machine: scheduling.Machine{ID: "m6", Zone: "z1", Rack: "r6", Agent: "agent6"}}
	s.pace(strain.Verdict{}, 4)
	require.False(t, WillDue(s.Observation))
	s.pace(slowNow, 4)
	require.True(t, WillDue(s.Observation))
	s.Cluster.Will = draft()
	require.NotContains(t, fmt.Sprint(s.Cluster.Will.Standbys), "m4")
	require.False(t, WillDue(s.Observation))
}
