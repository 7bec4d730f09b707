package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

func TestAQuorumIsNotGivenUpForASickPlaceWithNoKeeperOutsideIt(t *testing.T) {
	for name, spoil := range map[string]func(s *scene, n int){
		"the others are dead":    func(s *scene, n int) { s.machine(n, func(m *Machine) { m.Silent = true }) },
		"the others are drained": func(s *scene, n int) { s.machine(n, func(m *Machine) { m.Drained = true }) },
		"the others have failed": func(s *scene, n int) { s.Cluster.Setbacks = s.Cluster.Setbacks.With(machineID(n), true, s.Now) },
	} {
		s := healthy(3)
		s.kill(2)
		spoil(s, 4)
		spoil(s, 5)
		s.judge(detect.Sick, 3)
		s.next()
		require.Equal(t, fleet.Open, s.Cluster.Phase, name)
	}
}

func TestAFormerLeaderStaysUntilTheOthersFollowItsHeir(t *testing.T) {
	s := healthy(3)
	s.member(1).Evict = &fleet.Eviction{Why: "a person asked"}
	s.add(fleet.Learner)
	s.elect(2, 2)
	s.see(3, func(v *Seen) { v.Member.Leader, v.Member.Term, v.Member.Proved = s.member(1).ID, 1, false })
	s.next()
	require.Equal(t, fleet.Promote, s.Cluster.Proposal.Kind)
	s.elect(2, 2)
	s.next()
	require.Equal(t, fleet.Remove, s.Cluster.Proposal.Kind)
}

// sourceAlone has generation 2 begun from c.3, on the only machine that is live.
func sourceAlone() *scene {
	s := decidedHot()
	s.carried()
	s.see(3, func(v *Seen) { v.Member.Mirrors = nil })
	for n := 1; n <= 2; n++ {
		s.see(n, func(v *Seen) { v.Where.Status = scheduling.Unreachable })
	}
	for _, n := range []int{1, 2, 4, 5} {
		s.machine(n, func(m *Machine) { m.Silent = true })
	}
	return s
}

func TestASourceIsBlamedOnlyOnceItHasHadAnotherMachineToReach(t *testing.T) {
	s := sourceAlone()
	s.after(time.Minute)
	require.Zero(t, s.member(3).Failed)
	require.Contains(t, s.last.Conclusion, "a second machine")
	s.machine(4, func(m *Machine) { m.Silent = false })
	s.after(attachGrace)
	require.Zero(t, s.member(3).Failed)
	s.after(2 * attachGrace)
	require.EqualValues(t, 2, s.member(3).Failed, s.last.Conclusion)
}

func TestOnlyAClusterThatIsDownTakesAMachineInMaintenance(t *testing.T) {
	maintain := func(m *Machine) { m.Silent, m.Health, m.Leaving = false, detect.Maintained, true }
	down := sourceAlone()
	down.after(time.Minute)
	down.after(time.Hour)
	down.machine(4, maintain)
	down.next()
	require.Contains(t, down.scheduledOn(), machineID(4), down.last.Conclusion)

	up := healthy(3)
	up.member(3).Evict = &fleet.Eviction{Why: "a person asked"}
	up.machine(4, maintain)
	up.machine(5, maintain)
	up.after(0)
	require.Empty(t, up.scheduledOn())
}

func (s *scene) scheduledOn() (machines []fleet.MachineID) {
	for _, step := range s.last.Steps {
		if step.Schedule != "" {
			machines = append(machines, step.Machine)
		}
	}
	return machines
}

func (s *scene) runOutOfSpace(bloated bool) {
	for _, seen := range s.Volumes {
		if seen.Member != nil {
			seen.Member.NoSpace, seen.Member.Bloated = true, bloated
		}
	}
}

func TestAFullClusterIsDefragmentedThoughItLacksAVoterAndATurn(t *testing.T) {
	s := healthy(3)
	s.kill(3)
	s.runOutOfSpace(true)
	s.Cluster.Spec.Tuning.QuotaBytes = 2 * fleet.DefaultQuotaBytes
	require.Contains(t, s.after(retuneGrace), "defragment c.2 on m2", "a restart would cost the quorum")
	s.see(2, func(v *Seen) { v.Member.Bloated, v.Member.Defragmenting = false, true })
	require.Empty(t, s.heirs())
	s.see(2, func(v *Seen) { v.Member.Defragmenting = false })
	require.Contains(t, s.after(retuneGrace), "hand-over c.1 on m1")
}

func TestAFullClusterTakesAHigherQuotaWithNoTurnUnlessThatUpgradesIt(t *testing.T) {
	s := healthy(3)
	s.runOutOfSpace(false)
	s.Cluster.Spec.Tuning.QuotaBytes = 2 * fleet.DefaultQuotaBytes
	s.see(2, func(v *Seen) { v.Agent.Tuning.Outdated = true })
	require.Equal(t, []string{"restart c.3 on m3"}, s.after(retuneGrace))
}

func TestAnOverrideInAPauseClosesTheGenerationOnlyOnceThatEnds(t *testing.T) {
	s := blocked(fleet.ClocksRun)
	look := Assess(s.Observation, s.memory)
	_, err := AcceptInPause(&s.Cluster, look, message.OverrideRequest{Cluster: "c", Plan: look.Block.Plan, Reason: "a test"}, "admin", s.Now)
	require.NoError(t, err)
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	require.Equal(t, look.Block.Plan, Assess(s.Observation, s.memory).Block.Plan)
	require.Contains(t, s.next(), "seal c.1 on m1")
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	require.NotNil(t, s.Cluster.Override)
}

// If it opened first, it could take writes that the person never saw in the plan.
func TestAnOverrideInAPauseClosesAGenerationThatHadYetToOpen(t *testing.T) {
	s := crashingSource(11)
	s.Volumes[vol(1)].Testimony.Disk.Log = logTo(12).After(12) // so that it can't top the other up
	s.next()
	require.Equal(t, fleet.Opening, s.Cluster.Phase)
	look := Assess(s.Observation, s.memory)
	_, err := AcceptInPause(&s.Cluster, look, message.OverrideRequest{Cluster: "c", Plan: look.Block.Plan, Reason: "a test", RevokeLeases: new(time.Minute)}, "admin", s.Now)
	require.NoError(t, err)
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	require.NotNil(t, s.Cluster.Override)
}
