package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// Its agent answered before it rejoined, and the leader after it had been added.
func TestAJoinerThatIsAddedDuringALookHasNotGoneBack(t *testing.T) {
	s := healthy(2)
	s.Cluster.Spec.Members = 3
	s.Cluster.Serial++
	m := s.add(fleet.Learner)
	m.Role, m.Former = fleet.Joining, fleet.NewMemberID(1, 3)
	s.see(4, func(v *Seen) { v.Member, v.Agent.Identity.Member = nil, m.Former })
	s.next()
	require.Equal(t, fleet.Learner, s.member(4).Role)
	require.Nil(t, s.member(4).Evict)

	s.next()
	require.Equal(t, fleet.RolledBack, s.last.Problems[vol(4)].Reason, "this look began after the addition")
}

func TestALearnerThatHearsNoLeaderHoldsUpNoJoiner(t *testing.T) {
	for _, hears := range []bool{false, true} {
		s := healthy(2)
		s.Cluster.Spec.Members = 5
		s.add(fleet.Learner)
		s.add(fleet.Joining)
		want := fleet.Change{Kind: fleet.Promote, Member: s.member(3).ID}
		if !hears {
			s.Volumes[vol(3)].Member.Leader = 0
			want = fleet.Change{Kind: fleet.AddLearner, Member: s.member(4).ID, URLs: []string{address(4).PeerURL()}}
		}
		s.after(electionGrace)
		require.Equal(t, want, s.Cluster.Proposal.Change)
	}
}
