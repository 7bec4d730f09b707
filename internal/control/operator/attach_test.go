package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

func TestAnAttachThatCannotBeWithdrawnKeepsItsMachine(t *testing.T) {
	attach := func(v fleet.VolumeID, m fleet.MachineID) plan.Step {
		return plan.Step{Schedule: scheduling.Attach, Volume: v, Machine: m}
	}
	for _, state := range []jobState{queued, running, finished} {
		w, left := newWorker(&Operator{queues: newQueues(nil, true)}, "a"), attach("a.1", "m0")
		w.jobs[laneOf(left)] = &job{step: left, state: state, ticket: &ticket{}} // in no queue any more
		w.want(t.Context(), fleet.Cluster{}, []plan.Step{attach("a.1", "m1"), attach("a.2", "m0")})
		require.Len(t, w.jobs, 1)
		require.Equal(t, left, w.jobs[laneOf(left)].step)
	}
}
