package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
)

func TestABackupWaitsForAMachinesAddress(t *testing.T) {
	h, c := testHints(t), fleet.NewCluster("u", fleet.Spec{Name: "a"})
	h.o.hints, c.Members = h, []fleet.Member{{Volume: "a.1", Machine: "m", Role: fleet.Voter}}
	h.take("m", api.Report{Full: true, Volumes: []api.VolumeHint{hint(true, 90)}}, true)
	require.Empty(t, h.o.servingOrder(c))
	h.picture.Store(&picture{machines: map[fleet.MachineID]plan.Machine{"m": {Machine: scheduling.Machine{ID: "m", Agent: "m:1"}}}})
	require.Len(t, h.o.servingOrder(c), 1)
}
