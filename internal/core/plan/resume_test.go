package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAMajorityResumesOnlyIfItHoldsEveryFloor(t *testing.T) {
	for last, resumes := range map[int]bool{30: true, 29: false} {
		s := healthy(3)
		s.strand(1)
		for n, floor := range map[int]int{1: 30, 2: 10, 3: 10} {
			s.Floors[s.Cluster.Identity(*s.member(n)).FloorKey()] = fleet.Floor{Commit: entry(floor)}
		}
		s.see(2, func(v *Seen) { v.Member, v.Agent.Running = nil, false })
		require.NotContains(t, s.next(), "run c.2 on m2")
		require.Len(t, s.last.Steps, 2, "both logs are read")

		s.testify(2, last, 0)
		s.testify(3, 10, 0)
		if steps := s.next(); resumes {
			require.Equal(t, []string{"run c.2 on m2"}, steps)
		} else {
			require.NotContains(t, steps, "run c.2 on m2")
			require.Equal(t, fleet.Closing, s.Cluster.Phase)
		}
	}
}

func TestABlockedClusterIsNoLongerVerified(t *testing.T) {
	s := healthy(3)
	s.strand(2, 3)
	s.testify(1, 12, 0)
	s.next()
	require.NotNil(t, s.Cluster.Blocked)
	require.Empty(t, s.Cluster.Verified)
}
