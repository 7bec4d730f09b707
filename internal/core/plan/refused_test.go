package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// refuse leaves machines alive, with nothing heard from them but a refusal of certificates.
func (s *scene) refuse(numbers ...int) {
	for _, n := range numbers {
		s.machine(n, func(m *Machine) { m.CutOff = true })
		s.see(n, func(v *Seen) { v.Agent, v.Member, v.BadCertificate = nil, nil, true })
	}
}

func TestAMemberBehindARefusedCertificateIsReplaced(t *testing.T) {
	s := healthy(3)
	s.refuse(3)
	s.after(stuckGrace - time.Second)
	require.Nil(t, s.member(3).Evict)

	s.see(3, func(v *Seen) { v.BadCertificate = false }) // this refusal showed as a broken connection
	s.next()
	s.refuse(3)
	s.after(time.Second)
	require.NotNil(t, s.member(3).Evict)
	require.Contains(t, s.member(3).Evict.Why, "certificate")
	require.Len(t, s.Cluster.Members, 4)
}

func TestAMemberThatShowsItRunsOutlastsARefusedCertificate(t *testing.T) {
	for name, change := range map[string]func(*Seen){
		"it answers":        func(v *Seen) { v.Agent, v.BadCertificate = nil, true },
		"its agent vouches": func(v *Seen) { v.Member, v.Vouched, v.BadCertificate = nil, true, true },
	} {
		s := healthy(3)
		s.see(3, change)
		s.after(time.Hour)
		require.Nil(t, s.member(3).Evict, name)
	}
}

func TestARefusedCertificateDoesNotHoldUpARecovery(t *testing.T) {
	s := healthy(3)
	s.refuse(3)
	s.kill(2)
	s.loseQuorum()
	require.Empty(t, s.after(electionGrace-time.Second))
	s.after(time.Second)
	require.Contains(t, s.after(hedgeDelay), "detach c.2 on m2")
	s.arrive(2, 4)
	s.after(electionGrace)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

func TestAMajorityBehindRefusedCertificatesIsLeftAlone(t *testing.T) {
	for _, proved := range []bool{true, false} {
		s := healthy(3)
		s.refuse(2, 3)
		s.see(1, func(v *Seen) { v.Member.Proved = proved })
		require.Empty(t, s.after(time.Hour))
		require.Equal(t, fleet.Open, s.Cluster.Phase)
		require.Len(t, s.Cluster.Members, 3)
		require.NotContains(t, s.last.Conclusion, "attached")
	}
}
