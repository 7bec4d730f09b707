package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/strain"
)

// stall silences machines that have only just been heard, and has the other voters raise their alarms.
func (s *scene) stall(numbers ...int) {
	s.kill(numbers...)
	s.loseQuorum()
	for n := 1; n <= len(s.Cluster.Members); n++ {
		s.see(n, func(v *Seen) { v.Alarm = v.Member != nil })
	}
	for _, n := range numbers {
		s.see(n, func(v *Seen) { v.MayStall = true })
	}
}

func TestOnlyAMachineThatFallsSilentByItselfIsWaitedFor(t *testing.T) {
	for name, c := range map[string]struct {
		zones []int
		fault func(*scene)
		waits bool
	}{
		"one of a bare majority":     {[]int{0, 1, 2, 1, 2}, func(s *scene) { s.kill(1); s.stall(2) }, true},
		"the same, for too long":     {[]int{0, 1, 2, 1, 2}, func(s *scene) { s.kill(1); s.stall(2); s.see(2, func(v *Seen) { v.MayStall = false }) }, false},
		"the same, with its zone":    {[]int{0, 1, 2, 1, 2}, func(s *scene) { s.kill(1); s.stall(2); s.machine(4, func(m *Machine) { m.Suspect = true }) }, false},
		"one, as another zone dies":  {[]int{0, 1, 2, 1, 2}, func(s *scene) { s.stall(1, 2) }, true},
		"two voters at once":         {[]int{0, 1, 2, 1, 0}, func(s *scene) { s.stall(1, 2) }, false},
		"the second voter of a zone": {[]int{0, 0, 2, 0, 0}, func(s *scene) { s.kill(1); s.stall(2) }, false},
	} {
		s := laidOut(3, c.zones...)
		s.Policy.Mirror = fleet.MirrorNone
		c.fault(s)
		s.next()
		require.Equal(t, c.waits, s.last.Verdict == Repair, "%s: %s", name, s.last.Conclusion)
	}
}

func TestAVoterWhoseMachineHasJustWokenGetsAMomentToFindItsPeers(t *testing.T) {
	for name, fault := range map[string]func(*scene){
		"it has yet to answer": func(s *scene) { s.pause(1) },
		"its alarm is old":     func(s *scene) { s.see(1, func(v *Seen) { v.Member.Alarm = true }) },
	} {
		for _, woken := range []bool{true, false} {
			s := laidOut(2, 0, 1, 2, 2)
			s.settleMirrors()
			s.loseQuorum()
			s.see(2, func(v *Seen) { v.Alarm, v.Member.Alarm = true, true })
			fault(s)
			s.see(1, func(v *Seen) { v.MayStall = woken })
			s.next()
			require.Equal(t, woken, s.Cluster.Phase == fleet.Open, "%s: %s", name, s.last.Conclusion)
		}
	}
}

func TestAWillGetsAnotherHeirAsSoonAsItsOwnIsOnASlowMachine(t *testing.T) {
	s := willed(0, 0, 0, 1, 2)
	s.pace(slowNow, 4, 5)
	s.makeWill() // a standby may have been there
	first := s.Cluster.Will
	require.False(t, WillDue(s.Observation), "no survivor is quicker")
	other := map[fleet.VolumeID]int{vol(4): 5, vol(5): 4}[first.Heir.Volume]
	s.pace(strain.Verdict{}, other)
	require.True(t, WillDue(s.Observation))
	s.makeWill()
	require.Equal(t, vol(other), s.Cluster.Will.Heir.Volume)
	require.False(t, WillDue(s.Observation))
}

func TestABareMajorityThatNeedsASlowMachineGetsItsThirdVoterFirst(t *testing.T) {
	s := laidOut(3, 0, 1, 2, 0, 1)
	s.kill(3)
	s.settleMirrors()
	require.Empty(t, s.after(2*silentGrace), "it waits for the zone")
	s.pace(slowNow, 2)
	s.after(silentGrace)
	i := slices.IndexFunc(s.last.Steps, func(step Step) bool { return step.Volume == vol(3) && step.Schedule != "" })
	require.GreaterOrEqual(t, i, 0, s.last.Conclusion)
	require.Equal(t, admission.Fragile, s.last.Steps[i].Class)
}
