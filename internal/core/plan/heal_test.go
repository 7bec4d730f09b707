package plan

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

// hash gives the planner one comparison, of the first few members. Each has been scrubbed, unless its reply names another lineup.
func (s *scene) hash(replies ...message.HashReply) {
	s.Comparison = &Comparison{}
	for i, reply := range replies {
		reply.Scrubbed = cmp.Or(reply.Scrubbed, message.LineupOf(s.Cluster))
		(*s.Comparison)[s.member(i+1).ID] = reply
	}
	s.next()
	s.Comparison = nil
}

func TestACheckThatCouldNotRunHasNotPassed(t *testing.T) {
	s := healthy(3)
	s.retired(9, &Likeness{})
	s.Chores.Compare = true
	require.Equal(t, []string{"compare c.1 on m1"}, s.after(time.Hour), "no answer came")

	s.Chores.Compare = false
	beforeRecovery, beforeRepair := message.LineupOf(s.Cluster), message.LineupOf(healthy(5).Cluster)
	beforeRecovery.Generation--
	for name, replies := range map[string][]message.HashReply{
		"a voter was not asked":        {{}, {}},
		"at different revisions":       {{}, {}, {Revision: 1}},
		"compacted differently":        {{}, {}, {Compacted: 1}},
		"scrubbed before the recovery": {{}, {}, {Scrubbed: beforeRecovery}},
		"scrubbed beside other voters": {{}, {}, {Scrubbed: beforeRepair}},
	} {
		s.hash(replies...)
		require.Empty(t, s.next(), name)
		require.True(t, s.Cluster.AwaitsComparison() && s.Cluster.Settled(), name)
	}
	s.hash(message.HashReply{}, message.HashReply{}, message.HashReply{})
	require.Equal(t, []string{"delete c.9 on m4"}, s.next())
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
		v.Moving = &scheduling.Call{Verb: scheduling.Start, Volume: vol(2), Machine: machineID(2)}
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

func TestAReplacementThatWaitsForRoomHoldsUpNoRetuning(t *testing.T) {
	for _, room := range []bool{false, true} {
		s := healthy(3)
		s.machine(4, func(m *Machine) { m.Volumes = m.Capacity })
		s.machine(5, func(m *Machine) { m.Drained = !room })
		s.member(3).Evict = &fleet.Eviction{Why: "a person asked"}
		s.Cluster.Spec.Tuning.QuotaBytes, s.Chores.Retune = 1, true
		steps := s.after(retuneGrace)
		require.Equal(t, !room, slices.Contains(steps, "restart c.2 on m2"), steps)
		require.NotNil(t, s.member(3).Evict)
	}
}

func TestRule10NoPlanPassesOverADatabaseThatIsStillBeingRead(t *testing.T) {
	s := healthy(3)
	s.strand(2, 3)
	s.see(1, func(v *Seen) { v.Agent.Scrubbing = true })
	s.after(10 * replaceGrace)
	require.Nil(t, s.Cluster.Blocked)
	s.see(1, func(v *Seen) { v.Agent.Scrubbing = false })
	s.next()
	require.Nil(t, s.Cluster.Blocked, "it has yet to be asked for the result")
	s.testify(1, 12, 0)
	s.next()
	require.Equal(t, vol(1), s.Cluster.Blocked.Source)
}
