package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

func TestAnOperatorGoesOffWithTheMachinesOfItsHost(t *testing.T) {
	machines := []scheduling.Machine{{ID: "a1", Agent: "a:7400"}, {ID: "b1", Agent: "b:7400"}, {ID: "b2", Agent: "b:7700"}}
	operators := map[fleet.OperatorID]string{"op0": "a:7300", "op1": "b:7300", "op2": "c:7300"}
	beside := func(off ...fleet.MachineID) []string {
		return operatorsBeside(&fleet.Maintenance{Machines: off}, machines, operators)
	}
	require.Equal(t, []string{"op0"}, beside("a1"))
	require.Empty(t, beside("b1"))
	require.Equal(t, []string{"op1"}, beside("b1", "b2"))
}

func TestMaintenanceHidesNoOtherIncident(t *testing.T) {
	view := viewOf(map[message.State]int{message.Degraded: 2}, "z0")
	view.Clusters[0].Maintained = true
	require.NotNil(t, statusOf(view, fleet.Settings{}).Incident)
	view.Clusters[1].Maintained = true
	require.Nil(t, statusOf(view, fleet.Settings{}).Incident)
}
