package hosts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// Release 9e8158b wrote these files for four machines, a cluster called shop and a deleted one called gone.
func TestTheFilesThatAReleaseLeftAreReadWhole(t *testing.T) {
	r, err := openRegistry("testdata/9e8158b/hosts.json")
	require.NoError(t, err)
	require.Len(t, r.machines, 4)
	require.Equal(t, map[fleet.ClusterName]int{"shop": 19586, "gone": 28197}, r.ports)
	require.Len(t, r.volumes, 6)
	require.Equal(t, volumeRecord{Machine: "m4", Port: 7413, Stage: inUse}, r.volumes["shop.1-132ca342"].value)
	require.Equal(t, deleted, r.volumes["gone.1-47fa9f1e"].value.Stage)

	machine, err := Site("testdata/9e8158b/machine").Read()
	require.NoError(t, err)
	require.Equal(t, *machine.Machine, r.machines["m1"].value.Machine)
	operator, err := Site("testdata/9e8158b/operator").Read()
	require.NoError(t, err)
	require.Equal(t, machine.Operators, operator.Operator.Addresses())
	require.Len(t, operator.Operator.Zones, 3)
}
