package plan

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

func TestHostsAreRankedAsARepairRanksThem(t *testing.T) {
	s := laidOut(3, 0, 1, 2, 1, 0)
	for n := 1; n <= 5; n++ {
		s.machine(n, func(m *Machine) { m.Ready, m.Volumes = true, 10-n })
	}
	hosts := func(v scheduling.Volume) (ids []fleet.MachineID) {
		for _, m := range Hosts(v, []fleet.MachineID{"m2"}, slices.Collect(maps.Values(s.Machines))) {
			ids = append(ids, m.ID)
		}
		return ids
	}
	require.Equal(t, []fleet.MachineID{"m5", "m3", "m4", "m2"}, hosts(scheduling.Volume{Machine: "m1"}))
	require.Equal(t, []fleet.MachineID{"m5"}, hosts(scheduling.Volume{Machine: "m1", Zone: "z0"}))
	s.machine(5, func(m *Machine) { m.Drained = true })
	s.machine(3, func(m *Machine) { m.Volumes = m.Capacity })
	s.machine(4, func(m *Machine) { m.Ready = false })
	require.Equal(t, []fleet.MachineID{"m2"}, hosts(scheduling.Volume{Machine: "m1"}))
}
