package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// No operator times the outage of a cluster that is held, as after a rebuild of the ledger, since it may be serving.
func TestAHeldClustersOverrideIsDatedAsItsAgentsTimedTheOutage(t *testing.T) {
	for _, unknown := range []bool{false, true} {
		s := healthy(3)
		s.Outage = fleet.Span{From: s.Now.Add(-17 * time.Minute), StartUnknown: unknown}
		s.Cluster.Phase, s.Cluster.Hold = fleet.Closing, &fleet.Hold{Cause: fleet.OutOfReach}
		s.strand(2, 3)
		s.testify(1, 12, 1)
		s.next()
		s.Cluster.Override = &fleet.Override{Block: *s.Cluster.Blocked, ConfirmedStopped: true}
		for pass := 0; s.last.Certificate == nil; pass++ {
			require.Less(t, pass, 10, s.last.Conclusion)
			s.Now = s.Now.Add(lease)
			s.testify(1, 12, 1)
			s.next()
		}
		require.Equal(t, s.Outage.From, s.last.Certificate.DownSince)
		require.Equal(t, unknown, s.last.Certificate.StartUnknown)
	}
}
