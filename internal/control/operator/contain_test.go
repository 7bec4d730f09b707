package operator

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

func TestAPanicInThePlannerBlocksOnlyItsCluster(t *testing.T) {
	poisoned := plan.Observation{Cluster: fleet.NewCluster("uid", fleet.Spec{Name: "a", Members: -1})}
	require.Panics(t, func() { plan.Next(poisoned, nil) })

	next := contained(slog.Default(), plan.Next)
	d := next(poisoned, nil)
	require.Empty(t, d.Steps)
	require.Nil(t, d.Certificate)
	require.Contains(t, d.Conclusion, "a bug in Requorum")
	require.Equal(t, fleet.Halted, d.Record.Blocked.Cause)

	poisoned.Cluster = *d.Record
	require.Nil(t, next(poisoned, nil).Record, "it is not written again at each look")
	poisoned.Cluster.Spec.Members = 3
	require.Nil(t, next(poisoned, nil).Record.Blocked, "it goes on once the cause is gone")
}

func TestAHaltedClusterThatServesIsNotCalledBlocked(t *testing.T) {
	seen := plan.Observation{Cluster: fleet.Cluster{State: fleet.State{Phase: fleet.Open}}, Volumes: map[fleet.VolumeID]plan.Seen{"a.1": {Member: &message.MemberState{Proved: true}}}}
	require.Nil(t, plan.Halt(seen, fleet.Refuse(fleet.Invalid, "a bug")).Record)
}
