package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

func TestASlowMovesHedgeWaitsForEveryFirstMove(t *testing.T) {
	s := healthy(5)
	s.kill(3, 4, 5)
	s.loseQuorum()
	s.see(3, func(v *Seen) {
		v.Moving = &scheduling.Call{Verb: scheduling.Detach, Volume: vol(3), Machine: machineID(3)}
	})
	classes := func() (all []admission.Class) {
		for _, step := range s.last.Steps {
			all = append(all, step.Class)
		}
		return all
	}
	require.Equal(t, []string{"detach c.4 on m4", "detach c.5 on m5"}, s.after(hedgeDelay))
	require.Equal(t, []admission.Class{admission.Hedge, admission.Hedge}, classes())
	s.after(SlowMove)
	require.Equal(t, []admission.Class{admission.Overtake, admission.Hedge}, classes())
}

func TestWithNoSoundVolumeAMajorityMustReturn(t *testing.T) {
	s := healthy(5)
	s.strand(1, 2, 3, 4, 5)
	s.next()
	require.Equal(t, Blocked, s.last.Verdict)
	require.Equal(t, 3, s.last.Block.Need)
}

func TestLongBootsGoFirstAndClustersOfThreeLast(t *testing.T) {
	headStart := func(size int, bytes int64) time.Duration {
		s := healthy(size)
		s.kill([]int{2, 3, 4}[:size/2+1]...)
		s.loseQuorum()
		s.see(2, func(v *Seen) { v.Bytes = bytes })
		require.Equal(t, []string{"detach c.2 on m2"}, s.next())
		return s.last.Steps[0].HeadStart
	}
	require.IsIncreasing(t, []time.Duration{headStart(3, 1<<20), headStart(3, 64<<20), headStart(5, 1<<20), headStart(3, 2<<30)})
}

func TestAClusterThatCannotSpareAVolumeIsRepairedFirst(t *testing.T) {
	class := func(s *scene) admission.Class {
		require.NotEmpty(t, s.after(silentGrace))
		return s.last.Steps[0].Class
	}
	offline, lost, two := healthy(3), healthy(3), healthy(3)
	offline.kill(3)
	require.Equal(t, admission.NoSpare, class(offline), "its third volume could still testify")
	lost.kill(3)
	lost.see(3, func(v *Seen) { v.Where.Status = scheduling.Gone })
	require.Equal(t, admission.Fragile, class(lost))
	two.member(3).Role = fleet.Joining
	two.kill(3)
	for n := 1; n <= 2; n++ {
		two.see(n, func(v *Seen) { v.Member.Membership = two.membership() })
	}
	require.Equal(t, admission.Fragile, class(two))
}

func TestNothingIsBuiltOnAVolumeThatIsBeingDetached(t *testing.T) {
	s := healthy(3)
	s.kill(2, 3)
	s.loseQuorum()
	s.machine(2, func(m *Machine) { m.Silent = false })
	s.arrive(2, 2)
	s.see(2, func(v *Seen) {
		v.Agent.Address, v.Moving = address(2), &scheduling.Call{Verb: scheduling.Detach, Volume: vol(2), Machine: machineID(2)}
	})
	require.Equal(t, []string{"detach c.3 on m3"}, s.after(hedgeDelay))
	require.Equal(t, fleet.Open, s.Cluster.Phase)
}

func TestAVolumeIsNotDrawnBackToItsFirstPlace(t *testing.T) {
	s := healthy(3)
	s.machine(4, func(m *Machine) { m.Zone, m.Rack = "z1", "r1" })
	s.machine(3, func(m *Machine) { m.Zone, m.Rack, m.Drained = "z1", "r1", true })
	s.member(3).Want = "r1"
	s.next()
	s.see(3, func(v *Seen) { *v = Seen{Where: scheduling.Volume{Version: 2, Status: scheduling.Available}} })
	require.Equal(t, []string{"attach c.3 on m5"}, s.next())
}

func TestNoRecoveryWaitsForTheDiskOfAMachineThatWasShutDown(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 1, 2)
	s.kill(3)
	s.see(3, func(v *Seen) { v.Where.Local = true })
	require.Len(t, s.settleMirrors(), 2)
	s.strand(1, 2)
	s.Archive = &fleet.Archive{Last: entry(8)}
	for _, m := range s.Cluster.Mirrors {
		s.sealMirror(m, logTo(14), s.membership())
	}
	s.after(0)
	require.True(t, s.Cluster.Origin.FromArchive())
}

func TestANewVolumeThatHoldsAnothersDataIsNotFreedAsBlank(t *testing.T) {
	s := healthy(2)
	s.Cluster.Spec.Members = 3
	s.add(fleet.Joining).Fresh = true
	s.see(3, func(v *Seen) {
		v.Member, v.Agent.Identity, v.Agent.Running = nil, fleet.Identity{}, false
		v.RewriteFailed = fleet.Refuse(fleet.Foreign, "it holds the data of another volume")
	})
	require.NotContains(t, s.after(0), "delete c.3 on m3")
	require.True(t, s.Cluster.HasRetired(vol(3)))
}
