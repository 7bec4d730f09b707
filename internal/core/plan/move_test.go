package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// lopsided has just been told to take member 3 out of z2, with a large database.
func lopsided(change func(*Seen)) *scene {
	s := healthy(3)
	s.machine(3, func(m *Machine) { m.Zone = "z2" })
	s.see(3, func(v *Seen) { v.Member.Bytes = 1 << 30 })
	s.see(3, change)
	s.Policy.Rebalance, s.Chores.Relocate = true, &Relocation{Volume: vol(3), To: "zone/z4"}
	s.next()
	return s
}

func TestRebalancingMovesAVolumeThatCanMove(t *testing.T) {
	s := lopsided(func(*Seen) {})
	require.Equal(t, []string{"stop c.3 on m3"}, s.next())
	s.see(3, func(v *Seen) { v.Member, v.Agent.Running = nil, false })
	require.Equal(t, []string{"detach c.3 on m3"}, s.next())
	s.see(3, func(v *Seen) { v.Agent, v.Where.Machine = nil, "" })
	require.Equal(t, []string{"attach c.3 on m4"}, s.next())
	require.Empty(t, s.evicted())
}

func TestRebalancingCopiesAVolumeThatCannot(t *testing.T) {
	for _, change := range []func(*Seen){func(v *Seen) { v.Where.Local = true }, func(v *Seen) { v.Where.Zone = "z2" }} {
		require.Equal(t, []fleet.VolumeID{vol(3)}, lopsided(change).evicted())
	}
	s := lopsided(func(*Seen) {})
	s.after(stopGrace)
	require.Equal(t, []fleet.VolumeID{vol(3)}, s.evicted(), "its member never stops")
}

func TestAMemberThatWasStoppedToMoveStartsAgainIfAnotherFails(t *testing.T) {
	s := lopsided(func(*Seen) {})
	s.see(3, func(v *Seen) { v.Member, v.Agent.Running = nil, false })
	s.kill(2)
	require.Equal(t, []string{"run c.3 on m3"}, s.next())
}

func TestRebalancingWaitsAWhileForAVolumeInTheZoneThatIsBack(t *testing.T) {
	s := returned()
	s.kill(4)
	s.see(4, func(v *Seen) { v.Where.Status = scheduling.Unreachable })
	s.machine(5, func(m *Machine) { m.Zone = "z4" })
	s.see(3, func(v *Seen) { v.Member.Bytes, v.Where.Local = 1000<<20, true })
	s.Chores.Relocate = &Relocation{Volume: vol(3), To: "zone/z4"}
	s.after(zoneGrace)
	require.Empty(t, s.evicted())
	s.after(10 * time.Second)
	require.Equal(t, []fleet.VolumeID{vol(3)}, s.evicted())
}

// A chore stands until the operator's next review, and a move may be over sooner.
func TestAMemberThatHasMovedIsNotMovedAgain(t *testing.T) {
	s := lopsided(func(*Seen) {})
	s.see(3, func(v *Seen) { v.Where.Machine = machineID(4) })
	require.Empty(t, s.after(0))
	require.False(t, Moves(*s.member(3)))
}

func TestAVolumeThatKeepsComingBackToItsMachineIsCopiedInTheEnd(t *testing.T) {
	s := lopsided(func(*Seen) {})
	s.see(3, func(v *Seen) { v.Member, v.Agent.Running = nil, false })
	s.next()
	attached := s.Volumes[vol(3)]
	s.see(3, func(v *Seen) { v.Agent, v.Where.Machine = nil, "" })
	s.after(stopGrace)
	s.Volumes[vol(3)] = attached
	require.Contains(t, s.next(), "run c.3 on m3")
}
