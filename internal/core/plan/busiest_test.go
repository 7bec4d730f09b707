package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOfEquallyFreshSurvivorsTheOneThatHoldsCallsIsTheSource(t *testing.T) {
	for _, busiest := range []int{4, 5} {
		s := laidOut(5, 0, 0, 0, 1, 2, 1, 2)
		s.settleMirrors()
		s.loseQuorum()
		for n := 1; n <= 3; n++ {
			s.machine(n, func(m *Machine) { m.Suspect = true })
			s.see(n, func(v *Seen) { v.Agent, v.Member = nil, nil })
		}
		s.see(4, func(v *Seen) { v.Alarm = true })
		s.see(5, func(v *Seen) { v.Alarm = true })
		s.see(busiest, func(v *Seen) { v.Calls = 3 })
		s.next()
		s.freeze(4, 11)
		s.freeze(5, 11)
		s.sealMirror(s.Cluster.Mirrors[0], logTo(12), s.membership())
		s.next()
		require.Equal(t, vol(busiest), s.Cluster.Origin.Source)
	}
}
