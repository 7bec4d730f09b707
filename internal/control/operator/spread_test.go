package operator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/lab/known"
)

func TestEachMachineHearsOfADeadZoneFromTwoOperators(t *testing.T) {
	eachIsToldTwice := func(size int) error {
		machines, tellers := map[fleet.MachineID]plan.Machine{}, map[fleet.MachineID]int{}
		for i := range size {
			machines[fleet.MachineID(fmt.Sprint("m", i))] = plan.Machine{}
		}
		for id, other := range map[fleet.OperatorID]fleet.OperatorID{"a": "b", "b": "a"} {
			o := &Operator{id: id, hints: new(hints)}
			o.hints.picture.Store(&picture{machines: machines})
			for machine, s := range (&listener{o: o}).standings(tidings{others: []fleet.OperatorID{other}}) {
				if s.ours {
					tellers[machine]++
				}
			}
		}
		require.Len(t, tellers, size)
		for machine, count := range tellers {
			if count < 2 {
				return fmt.Errorf("%s has one teller", machine)
			}
		}
		return nil
	}
	require.NoError(t, eachIsToldTwice(toldByAll))
	known.Bug{Name: "one-operator-tells-each-machine", Symptom: "has one teller"}.Always(t, eachIsToldTwice(toldByAll+1))
}
