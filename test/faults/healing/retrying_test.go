package healing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill/drilltest"
)

// The clients of the first cluster are at the leader, and those of the second lose theirs twice. The checks of every request
// would find a write that was applied twice, and a watch with a gap or a repeat.
func TestEveryPromiseHoldsThroughTheRetryingGateway(t *testing.T) {
	t.Parallel()
	r := drilltest.Pass(t, drilltest.Scenario(t, `
fleet:
  rebalance: false
  clusters:
    - {name: exposed, layout: [z0, z0, z1], gateway: retry}
    - {name: spread, layout: [z0, z1, z2], gateway: retry}
traffic:
  writesPerSecond: 200
  crowds: [{clients: 5}]
groups:
  - {name: exposed, generation: new}
  - {name: spread, generation: same}
faults:
  - {at: 3s, do: signal, signal: KILL, members: leader}
  - {do: whole}
  - {do: signal, signal: KILL, members: z1}
  - {do: whole}
  - {after: 1s, do: kill, target: z0}
  - {after: 2s, do: revive, target: z0}
`))
	for cause := range r.Summary.Failures {
		require.NotEqual(t, "connection cut", cause)
	}
}
