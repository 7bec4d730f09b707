package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

func TestAHealthyClusterIsLeftAlone(t *testing.T) {
	s := healthy(5)
	require.Empty(t, s.after(time.Hour))
	require.Nil(t, s.last.Record)
	require.Equal(t, None, s.last.Verdict)
}

func TestRule1CouldNotCheckIsNotDamaged(t *testing.T) {
	for reason, atOnce := range map[fleet.Reason]bool{fleet.Damaged: true, fleet.RolledBack: true, fleet.Unchecked: false} {
		s := healthy(3)
		s.see(3, func(v *Seen) { v.Member, v.Agent.Running, v.Agent.Fault = nil, false, fleet.Refuse(reason, "") })
		require.NotContains(t, s.next(), "run c.3 on m3")
		require.Equal(t, atOnce, s.member(3).Evict != nil, reason)
	}
}

func TestRule1OnlyRetiredVolumesOfAWholeVerifiedClusterAreDeleted(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*scene)
		want   bool
	}{
		"whole and verified":      {func(*scene) {}, true},
		"not verified":            {func(s *scene) { s.Cluster.Verified = s.Cluster.Verified[1:] }, false},
		"a member down":           {func(s *scene) { s.kill(3) }, false},
		"given up by an override": {func(s *scene) { s.Cluster.Retired[0].Keep = true }, false},
	} {
		s := healthy(3)
		s.retired(9, &Likeness{})
		c.change(s)
		if steps := s.next(); c.want {
			require.Equal(t, []string{"delete c.9 on m4"}, steps, name)
		} else {
			require.NotContains(t, steps, "delete c.9 on m4", name)
		}
	}
}

func TestAVoterThatReturnsStaysIfItsSuccessorHasNoMachine(t *testing.T) {
	for spare, stays := range map[bool]bool{false: true, true: false} {
		s := healthy(3)
		if delete(s.Machines, machineID(5)); !spare {
			delete(s.Machines, machineID(4))
		}
		well := s.Volumes[vol(3)]
		s.kill(3)
		s.see(3, func(v *Seen) { v.Where.Status = scheduling.Unreachable })
		s.after(replaceGrace)
		require.NotNil(t, s.member(3).Evict)

		s.Volumes[vol(3)] = well
		s.machine(3, func(m *Machine) { m.Silent = false })
		s.after(time.Second)
		require.Equal(t, stays, s.member(3).Evict == nil)
		require.Equal(t, stays, s.Cluster.Settled())
	}
}

func TestAReplacementThatARecoveryDroppedGoesOnOnceTheClusterIsWhole(t *testing.T) {
	s := healthy(3)
	s.member(2).Unwanted = "dana asked"
	s.next()
	require.Equal(t, &fleet.Eviction{Why: "dana asked"}, s.member(2).Evict)
	require.Equal(t, Repair, s.last.Verdict)
	s.next()
	require.True(t, s.member(4).Fresh)
}

func TestRule9ReplacesAVoterOneChangeAtATime(t *testing.T) {
	s := healthy(3)
	s.see(3, func(v *Seen) { *v = Seen{Where: scheduling.Volume{Version: 2, Status: scheduling.Gone}} })
	s.next()
	require.True(t, s.member(4).Fresh)

	s.Cluster.Members, s.Cluster.Serial = s.Cluster.Members[:3], 3
	s.add(fleet.Joining)
	leader := s.Volumes[vol(1)].Member
	s.Volumes[vol(2)].Member.Proved = false
	require.Equal(t, []string{"propose add-learner 100000004 through c.1"}, s.next())
	require.Equal(t, leader.Membership, s.Cluster.Proposal.From)

	s.member(4).Role = fleet.Learner
	leader.Membership, leader.Commit = s.membership(), 10+catchUpSlack+1
	require.Empty(t, s.next(), "the learner is far behind")

	leader.Commit = 10
	require.Equal(t, []string{"propose remove 100000003 through c.1"}, s.next())
	require.Equal(t, s.member(4).ID, s.Cluster.Proposal.CaughtUp)

	leader.Membership = append(leader.Membership[:2:2], leader.Membership[3])
	require.Equal(t, []string{"propose promote 100000004 through c.1"}, s.next())
	require.True(t, s.Cluster.HasRetired(vol(3)))
}

func TestRule9ASoundVoterMovesAsItself(t *testing.T) {
	s := healthy(3)
	s.kill(3)
	require.Empty(t, s.next())
	require.Equal(t, []string{"detach c.3 on m3"}, s.after(silentGrace))

	s.arrive(3, 4)
	s.see(3, func(v *Seen) { v.Agent.Address = address(4) })
	require.ElementsMatch(t, []string{"run c.3 on m4", "propose update-url 100000003 through c.1"}, s.next())
	require.Nil(t, s.member(3).Evict)
}

func TestALeaderThatCameBackToItsMachineIsCalledAtItsNewPort(t *testing.T) {
	s := healthy(3)
	s.see(1, func(v *Seen) { v.Agent.Address = address(9) })
	require.Equal(t, []string{"propose update-url 100000001 through c.1"}, s.next())
	require.Equal(t, address(9), s.last.Steps[0].Member)
}

func TestALeaderHandsOverBeforeItIsRemoved(t *testing.T) {
	s := healthy(3)
	s.add(fleet.Voter)
	s.member(1).Evict = &fleet.Eviction{}
	require.Equal(t, []string{"hand-over c.1 on m1"}, s.next())
}

func TestAJoinerCanTakeADepartedVotersAddress(t *testing.T) {
	s := healthy(3)
	s.add(fleet.Joining)
	s.see(3, func(v *Seen) { *v = Seen{Where: scheduling.Volume{Version: 2, Status: scheduling.Gone}} })
	s.see(4, func(v *Seen) { v.Agent.Address = address(3) })
	require.Equal(t, []string{"propose update-url 100000003 through c.1"}, s.next())

	for n := 1; n <= 2; n++ {
		s.Volumes[vol(n)].Member.Membership[2].URLs = s.Cluster.Proposal.URLs
	}
	require.Equal(t, []string{"propose add-learner 100000004 through c.1"}, s.next())
}

func TestASurplusVoterLeavesWithoutWaitingForRoom(t *testing.T) {
	s := healthy(3)
	s.add(fleet.Voter)
	s.kill(5)
	s.member(2).Evict, s.member(3).Evict = &fleet.Eviction{}, &fleet.Eviction{}
	require.Equal(t, []string{"propose remove 100000002 through c.1"}, s.next())
}

func TestAVolumeTiedToAFullZoneIsReplaced(t *testing.T) {
	for zone, replaced := range map[string]bool{"z3": true, "": false} {
		s := healthy(3)
		s.kill(3, 4, 5)
		s.see(3, func(v *Seen) { v.Where.Machine, v.Where.Zone = "", fleet.Zone(zone) })
		s.after(replaceGrace)
		require.Equal(t, replaced, s.member(3).Evict != nil, "zone %q", zone)
	}
}

func TestALearnerIsGivenTimeToIndexItsSnapshot(t *testing.T) {
	s := healthy(3)
	s.Cluster.Spec.Members = 4
	s.add(fleet.Learner)
	for n := 1; n <= 3; n++ {
		s.see(n, func(v *Seen) { v.Member.Commit, v.Member.Applied = 5000, 5000 })
	}
	s.see(4, func(v *Seen) { v.Member.Applied, v.Member.Bytes = 0, 300*indexBytesPerSecond })
	s.after(stuckGrace + 300*time.Second)
	require.Nil(t, s.member(4).Evict)
	s.after(time.Second)
	require.NotNil(t, s.member(4).Evict)
}

func TestASuccessorAvoidsTheMachineOfAMemberThatWasGivenUp(t *testing.T) {
	for _, c := range []struct{ bad, other int }{{4, 5}, {5, 4}} {
		s := healthy(3)
		s.Cluster.Members[2].Evict = &fleet.Eviction{}
		s.Cluster.Retired = []fleet.Retired{{Volume: vol(9)}}
		s.see(9, func(v *Seen) { v.Where = scheduling.Volume{Version: 1, Machine: machineID(c.bad)} })
		require.Contains(t, s.after(time.Second), "create c.4 on "+string(machineID(c.other)))
	}
}

func TestAVolumeThatIsRefusedAsWarmIsNotAskedAgain(t *testing.T) {
	s := healthy(3)
	s.Cluster.Generation, s.Cluster.Opened, s.Cluster.Lineage = 2, 2, 1
	joiner := s.member(3)
	joiner.Role, joiner.Former, joiner.ID = fleet.Joining, joiner.ID, fleet.NewMemberID(2, 4)
	for n := 1; n <= 2; n++ {
		s.see(n, func(v *Seen) {
			v.Agent.Identity, v.Member.Membership = s.Cluster.Identity(*s.member(n)), s.membership()
		})
	}
	s.see(3, func(v *Seen) {
		v.Member, v.Agent.Running, v.Moving = nil, false, &scheduling.Call{Verb: scheduling.Start}
	})
	rewrites := func() bool {
		s.next()
		return slices.ContainsFunc(s.last.Steps, func(step Step) bool { return step.Rewrite != nil })
	}
	require.True(t, rewrites())
	s.see(3, func(v *Seen) { v.RewriteFailed = fleet.Refuse(fleet.Diverged, "its commit is below the source's log") })
	require.False(t, rewrites())
	s.see(3, func(v *Seen) { v.Moving = nil })
	require.False(t, rewrites())
	require.True(t, s.Cluster.HasRetired(vol(3)))
}
