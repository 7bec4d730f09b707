package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMirrorLeavesAMachineThatIsAboutToStopOnceAnotherIsInForce(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 1, 2)
	require.Equal(t, []string{"c.2 in-force on m5"}, s.settleMirrors())
	old := s.Cluster.Mirrors[0]
	s.machine(5, func(m *Machine) { m.Leaving = true })
	s.next()
	require.Equal(t, old, s.Cluster.Mirrors[0])
	now := s.settleMirrors()
	require.Len(t, now, 1)
	require.Regexp(t, "in-force on m[34]", now[0])
	require.Nil(t, NewTopology(s.Machines).Relocation(s.Cluster, false, s.Now))
}
