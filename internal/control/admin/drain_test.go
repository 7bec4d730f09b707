package admin_test

import (
	"fmt"
	"testing"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/known"
	"requorum/internal/wire/api"
)

func TestADrainMovesWhatAnOverrideKept(t *testing.T) {
	bed := admintest.Start(t)
	look := admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0")
	look.Record.Retired = []fleet.Retired{{Volume: "billing.7", Keep: true}}
	look.Record.Mirrors = []fleet.Mirror{{ID: "kept", Of: fleet.Identity{Volume: "billing.8"}, Keeper: "z0r0m1", State: fleet.InForce, Keep: true}}
	bed.Add(look)
	bed.Place(scheduling.Volume{ID: "billing.7", Status: scheduling.Available, Machine: "z0r0m1", Local: true})
	drained := give(t, bed, api.Drain, api.DrainRequest{Machines: []fleet.MachineID{"z0r0m1"}})
	for name, staying := range map[string][]fleet.VolumeID{"a-drain-leaves-a-local-volume": drained.Staying, "a-drain-leaves-a-kept-mirror": drained.Mirrored} {
		var result error
		if len(staying) > 0 {
			result = fmt.Errorf("what was kept of %v stays on the machine", staying)
		}
		known.Bug{Name: name, Symptom: "stays on the machine"}.Always(t, result)
	}
}
