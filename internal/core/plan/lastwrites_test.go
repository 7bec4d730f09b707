package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

func TestADeletionDestroysNothingUntilAMajoritysFreshestLogIsStored(t *testing.T) {
	s := healthy(3)
	s.Cluster.Deleting = true
	s.Cluster.OweLastWrites()
	s.strand(1, 3)
	s.next()
	s.testify(2, 11, 1)
	s.next()
	require.Equal(t, Blocked, s.last.Verdict)
	require.Empty(t, s.Cluster.Retired)

	s.arrive(3, 4)
	s.testify(3, 12, 1)
	require.Equal(t, []string{"store the last writes of c.3 on m4"}, s.next())
	s.after(time.Hour)
	require.Empty(t, s.Cluster.Retired)

	s.Cluster.SettleLastWrites()
	s.testify(2, 11, 1)
	s.testify(3, 12, 1)
	s.next()
	require.Len(t, s.Cluster.Retired, 3)
}

func TestADeletionAfterARebuildWaitsOnlyWhileAVolumeIsLeft(t *testing.T) {
	s := healthy(3)
	s.Cluster.Deleting, s.Cluster.Hold = true, &fleet.Hold{Cause: fleet.Condemned}
	s.Cluster.OweLastWrites()
	s.strand(1, 2, 3)
	for n := 1; n <= 3; n++ {
		s.next()
		s.after(time.Hour)
		require.Len(t, s.Cluster.Members, 3)
		s.see(n, func(v *Seen) { v.Where.Status, v.Agent = scheduling.Gone, nil })
	}
	s.next()
	require.Empty(t, s.Cluster.Members)
}

func TestADeletionLeavesTheCopiesThatItCouldNotReadThoughTheyReturn(t *testing.T) {
	s := healthy(3)
	mirror := fleet.Mirror{ID: "silent", Of: s.Cluster.Identity(*s.member(2)), Keeper: machineID(4), State: fleet.InForce}
	s.Cluster.Mirrors, s.Cluster.Hold = []fleet.Mirror{mirror}, &fleet.Hold{Cause: fleet.OutOfReach}
	s.strand(2, 3)
	s.machine(4, func(m *Machine) { m.Silent = true })
	s.testify(1, 10, 1)
	s.Cluster.ConfirmedStopped = true
	s.Cluster.Partial = LimitDeletion(message.Assessment{Record: s.Cluster, Held: (&planner{Observation: s.Observation}).heldByCopies()})
	s.Cluster.Deleting = true

	s.machine(4, func(m *Machine) { m.Silent = false })
	for n := 2; n <= 3; n++ {
		s.machine(n, func(m *Machine) { m.Silent = false })
		s.arrive(n, n)
		s.testify(n, 12, 1)
	}
	destroyed := map[fleet.VolumeID]bool{}
	for pass := 0; !s.last.Forget; pass++ {
		require.Less(t, pass, 10, "the name is never freed: %s", s.last.Conclusion)
		s.Now = s.Now.Add(lease)
		s.next()
		for _, step := range s.last.Steps {
			require.Empty(t, step.DeleteMirror)
			if step.Schedule == scheduling.Delete {
				destroyed[step.Volume] = true
				s.Volumes[step.Volume] = Seen{Where: scheduling.Volume{ID: step.Volume, Status: scheduling.Gone}}
			}
		}
	}
	require.Equal(t, map[fleet.VolumeID]bool{vol(1): true}, destroyed)
}
