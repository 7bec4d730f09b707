package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
)

// growing is a large cluster with so many voters, and two empty joiners.
func growing(voters int) *scene {
	s := healthy(voters)
	s.Cluster.Spec.Members = voters + 2
	for _, seen := range s.Volumes {
		seen.Member.Bytes, seen.Member.LogBase = 8<<30, 5
	}
	for range 2 {
		m := s.Volumes[s.add(fleet.Joining).Volume].Member
		m.Applied, m.Commit, m.Leader = 0, 0, 0
	}
	return s
}

func (s *scene) fills() (steps []Step) {
	s.next()
	for _, step := range s.last.Steps {
		if step.Fill != nil {
			steps = append(steps, step)
		}
	}
	return steps
}

func TestJoinersAreFilledSideBySideFromVotersThatWereCompared(t *testing.T) {
	s := growing(3)
	s.see(3, func(v *Seen) { v.Member.Uncompared = true })
	require.Equal(t, []string{"fill c.4 on m4", "fill c.5 on m5"}, s.next())
	fill, peers := s.last.Steps[0].Fill, s.membership()
	require.Equal(t, []fleet.Peer{peers[1], peers[0]}, fill.Sources)
	require.False(t, fill.Urgent)

	s.see(5, func(v *Seen) { v.Fills = fillTries })
	require.Equal(t, []string{"fill c.4 on m4", "propose add-learner 100000005 through c.1"}, s.next(), "one that can't be filled is left to Raft")
}

func TestACopyIsCalledSmallOnlyOnceEveryMemberKnowsThatWord(t *testing.T) {
	small := func(bytes int64, version fleet.Version) bool {
		s := growing(3)
		s.Policy.Version = version
		for n := 1; n <= 3; n++ {
			s.see(n, func(v *Seen) { v.Member.Bytes = bytes })
		}
		return s.fills()[0].Fill.Small
	}
	require.True(t, small(64<<20, fleet.Version02))
	require.False(t, small(64<<20, fleet.Version01))
	require.False(t, small(2<<30, fleet.Version02))
}

func TestALoneVoterSendsOneUrgentCopyFirst(t *testing.T) {
	s := growing(1)
	first := s.fills()
	require.Len(t, first, 1)
	require.Equal(t, []any{admission.OneCopy, true}, []any{first[0].Class, first[0].Fill.Urgent})

	s.see(3, func(v *Seen) { v.Member.Bytes = 1 << 30 })
	both := s.fills()
	require.Len(t, both, 2)
	require.Equal(t, []any{vol(3), admission.OneCopy, true}, []any{both[1].Volume, both[1].Class, both[1].Fill.Urgent})
	require.False(t, both[0].Fill.Urgent, "so the source leaves it to the first")

	s.see(3, func(v *Seen) { v.Member.Applied = 9 })
	second := s.fills()
	require.Len(t, second, 1)
	require.False(t, second[0].Fill.Urgent)
}

func TestALoneVotersSecondDatabaseGoesWhereItWaitsLeast(t *testing.T) {
	for _, behind := range []int{2, 3} {
		s := growing(1)
		id := s.Volumes[vol(behind)].Where.Machine
		machine := s.Machines[id]
		machine.Room.Coming.Disk = 11 * gib
		s.Machines[id] = machine
		first := s.fills()
		require.Len(t, first, 1)
		require.Equal(t, vol(5-behind), first[0].Volume)
	}
}

func TestAJoinerThatIsPastTheLogTriesTheArchiveBeforeACopy(t *testing.T) {
	s := growing(3)
	s.see(4, func(v *Seen) { v.Member.Applied = 4 })
	require.Equal(t, []string{"feed c.4 on m4", "fill c.5 on m5"}, s.next())
	s.see(4, func(v *Seen) { v.Fed = true })
	require.Equal(t, []string{"fill c.4 on m4", "fill c.5 on m5"}, s.next())
}
