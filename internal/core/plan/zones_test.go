package plan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

func TestPlacementInALargeZoneMissesNothingAndSpreads(t *testing.T) {
	const size = 50 * candidates
	machines := map[fleet.MachineID]Machine{}
	for i := range size {
		id := fleet.MachineID(fmt.Sprint("m", i))
		machines[id] = Machine{Machine: scheduling.Machine{ID: id, Zone: "z", Rack: fleet.Rack(fmt.Sprint("r", i/16)), Capacity: 1}}
	}
	chosen := func(want string, volumes int) map[fleet.MachineID]bool {
		all, zones := map[fleet.MachineID]bool{}, zonesOf(machines)
		for i := range volumes {
			p := &planner{Observation: Observation{Machines: machines, Zones: zones}, bound: map[fleet.VolumeID]fleet.MachineID{}}
			all[p.choose(fleet.Member{Volume: fleet.NewVolumeID("c", uint32(i)), Fresh: true, Want: want})] = true
		}
		return all
	}
	require.Greater(t, len(chosen("", 400)), 200)
	require.Equal(t, map[fleet.MachineID]bool{"m777": true}, chosen("m777", 20))
	for id, m := range machines {
		if id != "m5" {
			m.Volumes = m.Capacity
			machines[id] = m
		}
	}
	require.Equal(t, map[fleet.MachineID]bool{"m5": true}, chosen("", 20), "the last machine with room")
}
