package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// returned is a cluster of members 1 to 3, two of them in z2, whose former member 4 is back in z4.
func returned() *scene {
	s := healthy(4)
	s.Cluster.Spec.Members, s.Policy.Rebalance = 3, true
	s.machine(3, func(m *Machine) { m.Zone = "z2" })
	s.testify(4, 10, 0)
	s.Cluster.Retired = []fleet.Retired{{Volume: vol(4), Member: s.member(4).ID, Why: fleet.Refuse(fleet.OutOfReach, "it is away").Error()}}
	s.Cluster.Members = s.Cluster.Members[:3]
	s.see(4, func(v *Seen) { v.Member, v.Agent.Crashes = nil, crashLoop })
	s.announce()
	return s
}

// announce gives every running member the membership on record.
func (s *scene) announce() {
	for _, seen := range s.Volumes {
		if seen.Member != nil {
			seen.Member.Membership = s.membership()
		}
	}
}

// learn makes a joiner a learner that has caught up.
func (s *scene) learn(n int) {
	m := s.member(n)
	m.Role, m.Address = fleet.Learner, address(n)
	s.see(n, func(v *Seen) {
		v.Agent.Identity, v.Agent.Crashes, v.Member = s.Cluster.Identity(*m), 0, new(*s.Volumes[vol(1)].Member)
	})
	s.announce()
}

func (s *scene) evicted() (volumes []fleet.VolumeID) {
	for _, m := range s.Cluster.Members {
		if m.Evict != nil {
			volumes = append(volumes, m.Volume)
		}
	}
	return volumes
}

func TestAVolumeThatReturnsTakesASeatOnlyOnceItIsComparedAndSteady(t *testing.T) {
	s := returned()
	require.Empty(t, s.next(), "it is neither sealed nor deleted")
	require.Equal(t, fleet.NewMemberID(1, 5), s.member(4).ID)
	require.Equal(t, []string{"rewrite c.4 as warm on m4"}, s.next())

	s.learn(4)
	s.see(4, func(v *Seen) { v.Member.Uncompared = true })
	require.Empty(t, s.after(2*returnGrace))
	s.see(4, func(v *Seen) { v.Member.Uncompared = false })
	require.Empty(t, s.after(returnGrace/2))
	require.Empty(t, s.evicted())
	require.Equal(t, []string{"propose remove 100000002 through c.1"}, s.after(returnGrace/2))
}

func TestAVolumeThatCannotRejoinIsTurnedDownOnRecordAndThenSealed(t *testing.T) {
	for name, spoil := range map[string]func(*scene){
		"rebalancing is off":    func(s *scene) { s.Policy.Rebalance = false },
		"the cluster is spread": func(s *scene) { s.machine(3, func(m *Machine) { m.Zone = "z3" }) },
		"it is drained":         func(s *scene) { s.machine(4, func(m *Machine) { m.Drained = true }) },
		"it has gone back":      func(s *scene) { s.Floors[fleet.NewMemberID(1, 4).FloorKey(1)] = fleet.Floor{Commit: entry(11)} },
		"it is damaged":         func(s *scene) { s.Volumes[vol(4)].Testimony.Fault = fleet.Refuse(fleet.Damaged, "a bit") },
		"its log is another's":  func(s *scene) { s.Volumes[vol(4)].Testimony.Disk.Member++ },
	} {
		s := returned()
		spoil(s)
		require.Equal(t, []string{"seal c.4 on m4"}, s.after(0), name)
		require.Nil(t, s.member(4), name)
		require.False(t, mayReturn(s.Cluster.Retired[0]), name)
	}
}

func TestAVolumeReturnsAcrossARecoveryOnlyIfThatKeptItsCommits(t *testing.T) {
	for _, c := range []struct {
		kept             int
		overridden, back bool
	}{{10, false, true}, {9, false, false}, {10, true, false}} {
		s := returned()
		s.Cluster.Generation, s.Cluster.Opened, s.Cluster.Lineage = 2, 2, 1
		s.Cluster.Openings = []fleet.OpenedAt{{Generation: 1}, {Generation: 2}}
		s.Cluster.Origin = fleet.Origin{After: 1, Log: fleet.Log{Runs: []fleet.Position{entry(1)}, Last: entry(c.kept)}}
		s.Cluster.Retired[0].Keep = c.overridden
		for _, m := range s.Cluster.Members {
			s.Volumes[m.Volume].Agent.Identity = s.Cluster.Identity(m)
		}
		s.next()
		require.Equal(t, c.back, s.member(4) != nil, "%+v", c)
	}
}

func TestAVolumeThatLeavesAgainCostsNoVoter(t *testing.T) {
	s := returned()
	s.next()
	s.kill(4)
	s.see(4, func(v *Seen) { v.Where.Status = "unreachable" })
	s.after(replaceGrace)
	require.True(t, s.Cluster.Settled())
	require.True(t, slices.ContainsFunc(s.Cluster.Retired, mayReturn))
}

func TestAVoterThatReturnsInTimeKeepsItsSeat(t *testing.T) {
	s := healthy(3)
	s.member(3).Evict = &fleet.Eviction{Why: "it is away", Away: true}
	s.add(fleet.Joining)
	s.machine(4, func(m *Machine) { m.Zone = "z2" })
	s.next()
	require.True(t, s.Cluster.Settled())
	require.True(t, s.Cluster.HasRetired(vol(4)))
}
