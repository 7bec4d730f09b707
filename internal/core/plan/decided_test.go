package plan

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
)

// No client has seen the override's generation, and the volumes that return are a majority with every write.
func TestAnOverrideThatHasYetToOpenGivesWayToTheMajorityThatReturns(t *testing.T) {
	s := blocked(fleet.ClocksRun)
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.testify(1, 12, 1)
	before := s.Cluster
	s.next()
	require.NotNil(t, s.last.Certificate.Override)

	decided := s.Cluster
	s.Cluster = before // which names the members that the volumes hold
	for n, machine := range map[int]int{2: 4, 3: 5} {
		s.arrive(n, machine)
		s.testify(n, 20, 1)
	}
	s.Cluster = decided
	s.Cluster.Phase = fleet.Closing // as when the second voter's machine dies
	s.testify(1, 12, 2)
	s.after(time.Second)
	require.Greater(t, s.Cluster.Generation, decided.Generation)

	var result error
	if s.Cluster.Origin.Log.Last != entry(20) {
		result = errors.New("the accepted loss stands")
	}
	known.Bug{Name: "a-decided-override-stands", Symptom: "loss stands"}.Always(t, result)
	for _, n := range []int{2, 3} {
		require.Contains(t, s.Cluster.Retired, decided.Retired[n-2])
		require.True(t, decided.Retired[n-2].Keep, "salvage must still find the writes")
	}
}
