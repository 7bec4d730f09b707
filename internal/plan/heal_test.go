package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/admission"
	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

// hash gives the planner one comparison, of the first few members.
func (s *scene) hash(replies ...api.HashReply) {
	s.Comparison = &Comparison{}
	for i, reply := range replies {
		(*s.Comparison)[s.member(i+1).ID] = reply
	}
	s.next()
	s.Comparison = nil
}

func TestACopyOfTheLeaderDoesNotOutvoteAnOriginal(t *testing.T) {
	s := healthy(3)
	s.member(3).Copied = true
	s.hash(api.HashReply{Hash: 1}, api.HashReply{Hash: 2}, api.HashReply{Hash: 1})
	require.Contains(t, s.Cluster.Dispute, "c.1 and c.3 against c.2")
	require.True(t, s.Cluster.Settled())

	s.Cluster.Condemn(vol(1), "a person asked")
	require.Empty(t, s.Cluster.Dispute)
	steps := s.after(time.Minute)
	require.Subset(t, steps, []string{"bar c.1 on m1", "bar c.3 on m3", "hand-over c.1 on m1"})
	require.NotContains(t, steps, "seal c.1 on m1", "the quorum needs its vote")
	require.NotContains(t, steps, "seal c.3 on m3")

	s.loseQuorum()
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase, "an election among them is no loss of quorum")
}

func TestACheckThatCouldNotRunHasNotPassed(t *testing.T) {
	s := healthy(3)
	s.Cluster.Retired = []fleet.Retired{{Volume: vol(9)}}
	s.see(9, func(v *Seen) { v.Where = orchestrator.Volume{Version: 1, Status: orchestrator.Available} })
	s.Chores.Compare = true
	require.Equal(t, []string{"compare c.1 on m1"}, s.after(time.Hour), "no answer came")

	s.Chores.Compare = false
	for name, replies := range map[string][]api.HashReply{
		"a voter was not asked":  {{}, {}},
		"at different revisions": {{}, {}, {Revision: 1}},
		"compacted differently":  {{}, {}, {Compacted: 1}},
	} {
		s.hash(replies...)
		require.Empty(t, s.next(), name)
		require.True(t, s.Cluster.AwaitsComparison() && s.Cluster.Settled(), name)
	}
	s.hash(api.HashReply{}, api.HashReply{}, api.HashReply{})
	require.Equal(t, []string{"delete c.9"}, s.next())
}

func TestARestartIsGivenTimeToWork(t *testing.T) {
	s := healthy(3)
	s.see(3, func(v *Seen) { v.Member = nil })
	require.Equal(t, []string{"restart c.3 on m3"}, s.after(restartGrace))
	s.see(3, func(v *Seen) { v.Agent.Starts++ })
	require.Empty(t, s.after(restartGrace/2))
}

func TestNoMemberIsRetunedWhileAnotherIsUnwell(t *testing.T) {
	s := healthy(3)
	s.Cluster.Spec.Tuning.QuotaBytes, s.Chores.Retune = 1, true
	require.Equal(t, []string{"restart c.2 on m2"}, s.after(retuneGrace))
	s.see(1, func(v *Seen) { v.Member.Laggards = []fleet.MemberID{s.member(3).ID} })
	require.Empty(t, s.after(retuneGrace))
}

func TestARestoreYieldsToARecovery(t *testing.T) {
	s := healthy(3)
	s.Cluster.Generation, s.Cluster.Phase, s.Cluster.Origin = 2, fleet.Opening, fleet.Origin{Source: vol(9), Backup: &fleet.Backup{}}
	s.Cluster.Members = []fleet.Member{{Volume: vol(9), ID: fleet.NewMemberID(2, 9), Role: fleet.Voter, Fresh: true}}
	require.NotEmpty(t, s.next())
	require.False(t, slices.ContainsFunc(s.last.Steps, func(step Step) bool { return step.Class == admission.Down }))
}

func TestAStaleSchedulerCallForcesNoGeneration(t *testing.T) {
	s := healthy(3)
	s.kill(1)
	s.loseQuorum()
	s.see(2, func(v *Seen) {
		v.Moving = &orchestrator.Call{Verb: orchestrator.Start, Volume: vol(2), Machine: machineID(2)}
	})
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase)
}

func TestALookThatFailsDoesNotReprieveAStuckMember(t *testing.T) {
	s := healthy(3)
	s.see(3, func(v *Seen) { v.Member.Applied, v.Member.Proved = 1, false })
	s.after(stuckGrace / 2)
	state := s.Volumes[vol(3)].Member
	s.see(3, func(v *Seen) { v.Member = nil })
	s.next()
	s.see(1, func(v *Seen) { v.Member.Proved = false })
	s.see(2, func(v *Seen) { v.Member.Proved = false })
	s.next()
	s.see(1, func(v *Seen) { v.Member.Proved = true })
	s.see(3, func(v *Seen) { v.Member = state })
	s.after(stuckGrace/2 + time.Second)
	require.NotNil(t, s.member(3).Evict)
}
