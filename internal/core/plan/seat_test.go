package plan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

func TestSeatsFillARackToItsLastVolume(t *testing.T) {
	var machines []scheduling.Machine
	for i := range 24 {
		zone := fmt.Sprint("z", i/8)
		machines = append(machines, scheduling.Machine{ID: machineID(i), Zone: fleet.Zone(zone), Rack: fleet.Rack(fmt.Sprint(zone, "r", i/4%2)), Capacity: 39})
	}
	var specs []fleet.Spec
	for i := range 82 {
		spec := fleet.Spec{Name: fleet.ClusterName(fmt.Sprint("c", i)), Members: 3}
		if i >= 30 { // 52 times 3 is all that the rack takes, and those with no layout come first
			spec.Members, spec.Layout = 5, []string{"z1", "z0r0", "z0r0", "z0r0", "z2"}
		}
		specs = append(specs, spec)
	}
	load, seats := map[fleet.MachineID]int{}, Seat(specs, nil, machines)
	for _, spec := range specs {
		zones := map[fleet.Zone]bool{}
		for i, want := range wants(spec) {
			at := slices.IndexFunc(machines, func(m scheduling.Machine) bool { return m.ID == seats[spec.Name][i] })
			require.GreaterOrEqual(t, at, 0, "%s has a member with no seat", spec.Name)
			require.True(t, want == "" || machines[at].Site().In(want), spec.Name)
			zones[machines[at].Zone] = true
			load[machines[at].ID]++
			require.LessOrEqual(t, load[machines[at].ID], 39)
		}
		require.Len(t, zones, 3, spec.Name)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(seats[spec.Name]))), spec.Members, spec.Name)
	}

	var waiting []fleet.Cluster
	for _, s := range seats {
		waiting = append(waiting, fleet.Cluster{State: fleet.State{Seats: s}})
	}
	late := Seat([]fleet.Spec{{Name: "late", Members: 3, Layout: []string{"z0r0", "z1", "z2"}}}, waiting, machines)["late"]
	require.Empty(t, late[0], "seats that are not taken yet count")
	require.NotEmpty(t, late[1])
}

func TestAFirstMemberTakesItsSeatUnlessTheMachineIsSilent(t *testing.T) {
	s := healthy(3)
	s.Cluster, s.Volumes = fleet.NewCluster("uid", s.Cluster.Spec), map[fleet.VolumeID]Seen{}
	s.Cluster.Seats = []fleet.MachineID{"m5", "m4", "m3"}
	s.next()
	require.Equal(t, []string{"create c.1 on m5", "create c.2 on m4", "create c.3 on m3"}, s.next())
	s.machine(3, func(m *Machine) { m.Silent = true })
	require.Contains(t, []string{"create c.3 on m1", "create c.3 on m2"}, s.next()[2])
}

func TestAFirstMemberWaitsAWhileToHearOfItsSeat(t *testing.T) {
	s := healthy(3)
	s.Cluster, s.Volumes = fleet.NewCluster("uid", s.Cluster.Spec), map[fleet.VolumeID]Seen{}
	s.Cluster.Seats = []fleet.MachineID{"m5", "m4", "new"}
	s.next()
	require.Equal(t, []string{"create c.1 on m5", "create c.2 on m4"}, s.next())
	require.Len(t, s.after(absentGrace), 3, "the machine may have been removed")
}
