package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

func TestAMoveThatFindsNoRoomIsDroppedUnlessItIsStillOwed(t *testing.T) {
	drain := func(s *scene) { s.machine(3, func(m *Machine) { m.Drained = true }) }
	undrain := func(s *scene) { s.machine(3, func(m *Machine) { m.Drained = false }) }
	for name, c := range map[string]struct {
		before, after func(*scene)
		dropped       bool
	}{
		"undrained":     {drain, undrain, true},
		"still drained": {drain, drain, false},
		"rebalanced":    {func(s *scene) { s.machine(3, func(m *Machine) { m.Zone = "z2" }) }, undrain, true},
		"asked for":     {func(s *scene) { s.member(3).Unwanted = "dana asked" }, undrain, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := healthy(3)
			c.before(s)
			s.Chores.Relocate = NewTopology(s.Machines).Relocation(s.Cluster, true, s.Now)
			s.next()
			require.False(t, s.Cluster.Settled())

			s.Chores.Relocate = nil
			delete(s.Machines, machineID(4))
			delete(s.Machines, machineID(5))
			s.after(time.Second)
			require.EqualValues(t, 4, s.Cluster.Serial, "a successor was recruited")
			c.after(s)
			s.after(time.Second)
			require.Equal(t, c.dropped, s.Cluster.Settled(), "%+v", s.Cluster.Members)
		})
	}
}

func TestAReplacementThatKeepsFailingHoldsUpNoRetuning(t *testing.T) {
	s := healthy(3)
	s.member(3).Evict = &fleet.Eviction{Why: "a person asked"}
	for n := range freeTries {
		s.Cluster.Retired = append(s.Cluster.Retired, fleet.Retired{Volume: vol(10 + n), Unwell: true, Unjoined: true})
		s.Volumes[vol(10+n)] = Seen{Where: scheduling.Volume{Version: 1, Status: scheduling.Available}}
	}
	s.Cluster.Spec.Tuning.QuotaBytes, s.Chores.Retune = 1, true
	steps := s.after(retuneGrace)
	require.Len(t, s.Cluster.Members, 3)
	require.True(t, slices.Contains(steps, "restart c.2 on m2"), steps)
}

// Its successor's machine was lost between the making of the volume and its attachment.
func TestASuccessorWithAVolumeAndNoMachineIsDroppedToo(t *testing.T) {
	for _, removing := range []bool{false, true} {
		s := healthy(3)
		s.member(3).Evict = &fleet.Eviction{Why: unfitMachine}
		s.next()
		s.Volumes[vol(4)] = Seen{Where: scheduling.Volume{ID: vol(4), Version: 1, Status: scheduling.Available}}
		delete(s.Machines, machineID(4))
		delete(s.Machines, machineID(5))
		if removing {
			s.Cluster.Proposal = &fleet.Proposal{Change: fleet.Change{Kind: fleet.Remove, Member: s.member(3).ID}, From: s.Volumes[vol(1)].Member.Membership}
		}
		s.after(time.Second)
		require.Equal(t, !removing, s.Cluster.Settled(), "a removal that may be on its way keeps the mark")
	}
}

// A removal is recorded while a learner that is few entries behind still copies, and stays until the membership moves.
func TestALearnerWithNoMachineIsDroppedThoughARemovalIsOnRecord(t *testing.T) {
	s := healthy(3)
	s.member(3).Evict = &fleet.Eviction{Why: unfitMachine}
	s.add(fleet.Learner)
	leader := s.Volumes[vol(1)].Member
	leader.Membership = s.membership()
	require.Contains(t, s.next(), "propose remove 100000003 through c.1")

	s.kill(4)
	s.see(4, func(v *Seen) { v.Where = scheduling.Volume{ID: vol(4), Version: 1, Status: scheduling.Available} })
	delete(s.Machines, machineID(5))
	require.Contains(t, s.after(silentGrace), "propose remove 100000004 through c.1")
	require.NotNil(t, s.member(3).Evict, "its own removal may yet be applied")

	leader.Membership = leader.Membership[:3]
	s.after(time.Second)
	require.True(t, s.Cluster.Settled(), "%+v", s.Cluster.Members)
}
