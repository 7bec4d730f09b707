package operator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

// Every operator tells every route, as the tests of package word show. This is about the machines that are on none.
func TestMachinesThatNoRouteReachesAreToldDirectly(t *testing.T) {
	const size = 1000
	tellersOf := func(unrouted int) map[fleet.MachineID]int {
		dead := plan.Machine{Machine: scheduling.Machine{ID: "dead", Zone: "z0", Rack: "r0"}}
		machines, routed, tellers := map[fleet.MachineID]plan.Machine{dead.ID: dead}, map[fleet.MachineID]bool{}, map[fleet.MachineID]int{}
		for i := range size {
			id := fleet.MachineID(fmt.Sprint("m", i))
			machines[id], routed[id] = plan.Machine{}, i >= unrouted
		}
		operators := []fleet.OperatorID{"a", "b"}
		for _, id := range operators {
			o := &Operator{id: id, hints: new(hints)}
			o.hints.picture.Store(&picture{machines: machines})
			for _, machine := range (&listener{o: o}).shareOf(tidings{down: detect.Down{dead.Site().RackPlace(): true}}, operators, routed) {
				require.False(t, routed[machine] || machine == dead.ID, "%s needs no call", machine)
				tellers[machine]++
			}
		}
		require.Len(t, tellers, unrouted)
		return tellers
	}
	for machine, count := range tellersOf(toldByAll) {
		require.Equal(t, 2, count, "a few are told by both, as %s should be", machine)
	}
	for machine, count := range tellersOf(size) {
		require.Equal(t, 1, count, "many are shared, as %s should be", machine)
	}
}
