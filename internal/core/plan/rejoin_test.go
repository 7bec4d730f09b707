package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestTheOpeningRecordsTheSecondSurvivorsAddition(t *testing.T) {
	for calls, unawaited := range map[int]bool{0: true, 3: false} {
		s := laidOut(5, 0, 0, 1, 0, 2, 1, 2)
		s.settleMirrors()
		s.loseQuorum()
		for _, n := range []int{1, 2, 4} {
			s.machine(n, func(m *Machine) { m.Suspect = true })
			s.see(n, func(v *Seen) { v.Agent, v.Member = nil, nil })
		}
		s.see(3, func(v *Seen) { v.Alarm, v.Calls = true, 4 })
		s.see(5, func(v *Seen) { v.Alarm, v.Calls = true, calls })
		s.Floors = fleet.Floors{s.Cluster.Identity(*s.member(5)).FloorKey(): {Commit: entry(9)}}
		s.next()
		s.freeze(3, 11)
		s.freeze(5, 12)
		s.sealMirror(s.Cluster.Mirrors[0], logTo(12), s.membership())
		s.next()
		for _, n := range []int{3, 5} {
			s.see(n, func(v *Seen) { v.Testimony, v.Alarm = nil, false }) // as the reconciler does
		}
		s.carried()
		require.Equal(t, []string{"renew c.3 on m3", "rewrite c.5 as warm on m5"}, s.next())
		require.Equal(t, s.member(5).ID, s.Cluster.Proposal.Member)
		rewrite := s.step("rewrite")
		require.Equal(t, *s.Cluster.Proposal, rewrite.Then[0].Propose.Proposal)
		require.True(t, rewrite.Then[1].Renew)
		require.Equal(t, unawaited, rewrite.Unawaited)
	}
}
