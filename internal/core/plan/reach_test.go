package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestMembersThatOnlyTheirAgentsHearAreNotForced(t *testing.T) {
	s := healthy(3)
	for n := 1; n <= 3; n++ {
		s.see(n, func(v *Seen) { v.Member, v.Vouched = nil, true })
	}
	require.Empty(t, s.after(time.Hour))
	require.Equal(t, fleet.Open, s.Cluster.Phase)
}

func TestEachAnswerOfAMemberWithNoAgentRestartsItsGrace(t *testing.T) {
	s := healthy(3)
	s.machine(3, func(m *Machine) { m.Silent = true })
	s.see(3, func(v *Seen) { v.Agent = nil })
	require.Empty(t, s.after(time.Minute))
	s.kill(3)
	require.Empty(t, s.next())
	require.Equal(t, []string{"detach c.3 on m3"}, s.after(silentGrace))
}

func TestNothingIsPlacedOnAMachineThatCannotBeReached(t *testing.T) {
	for cutOff, other := range map[int]string{4: "m5", 5: "m4"} {
		s := healthy(3)
		s.machine(3, func(m *Machine) { m.Drained = true })
		s.machine(cutOff, func(m *Machine) { m.CutOff = true })
		s.see(3, func(v *Seen) { v.Agent, v.Member, v.Where.Machine = nil, nil, "" })
		require.Equal(t, []string{"attach c.3 on " + other}, s.next())
	}
}

func TestTheStartOfAnOutageOutlivesTheOperator(t *testing.T) {
	s := healthy(3)
	began := s.Now
	s.strand(2, 3)
	s.testify(1, 12, 0)
	s.next()
	require.NotNil(t, s.Cluster.Blocked)

	s.memory, s.Now = nil, s.Now.Add(time.Hour)
	s.arrive(2, 4)
	s.next()
	s.memory = nil
	s.testify(1, 12, 1)
	s.testify(2, 12, 1)
	s.next()
	require.Equal(t, began, s.last.Certificate.DownSince)
}

func TestAQuorumThatReturnsByItselfEndsTheOutage(t *testing.T) {
	s := healthy(3)
	s.Cluster.DownSince = s.Now
	require.False(t, s.Cluster.Settled(), "or no operator would look at it again")
	s.next()
	require.True(t, s.Cluster.Settled())
}
