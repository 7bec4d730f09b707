package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

func TestAKeptVolumeLeavesADrainedMachineOnceItIsSealed(t *testing.T) {
	s := healthy(3)
	s.retired(9, nil)
	s.Cluster.Retired[0].Keep = true
	require.Empty(t, s.next())

	s.machine(4, func(m *Machine) { m.Drained = true })
	s.see(9, func(v *Seen) { v.Agent.SealedThrough = 0 })
	require.NotContains(t, s.next(), "detach c.9 on m4")
	s.see(9, func(v *Seen) { v.Agent.SealedThrough = 1 })
	require.Equal(t, []string{"detach c.9 on m4"}, s.next())
	require.True(t, s.last.Steps[0].Unused, "or the operator would wait for the machine to fall silent")

	s.see(9, func(v *Seen) { v.Where.Local = true })
	require.Empty(t, s.next())
	s.see(9, func(v *Seen) { v.Where.Local, v.Where.Machine, v.Agent = false, "", nil })
	require.Empty(t, s.next())
	require.True(t, s.Cluster.HasRetired(vol(9)))
}

func TestADrainNeedsAnotherMachineForEachMember(t *testing.T) {
	// Each cluster is the machines of its members, and each machine its free room. The machine d is drained.
	for name, c := range map[string]struct {
		clusters []string
		room     map[rune]int
		stuck    fleet.ClusterName
	}{
		"a spare machine":               {[]string{"abd"}, map[rune]int{'a': 9, 'b': 9, 'c': 1}, ""},
		"room only beside its members":  {[]string{"abd"}, map[rune]int{'a': 9, 'b': 9}, "abd"},
		"two that need the same place":  {[]string{"abd", "bad"}, map[rune]int{'a': 9, 'b': 9, 'c': 1}, "bad"},
		"one has to make way":           {[]string{"xyd", "xbd"}, map[rune]int{'a': 1, 'b': 1}, ""},
		"a cluster that is not touched": {[]string{"abc"}, map[rune]int{}, ""},
	} {
		var machines []Machine
		for _, id := range "abcd" {
			machines = append(machines, Machine{Machine: scheduling.Machine{ID: fleet.MachineID(id), Capacity: c.room[id]}, Drained: id == 'd'})
		}
		var clusters []fleet.Cluster
		for _, on := range c.clusters {
			cluster := fleet.Cluster{Spec: fleet.Spec{Name: fleet.ClusterName(on), Members: 3}}
			for _, id := range on {
				cluster.Members = append(cluster.Members, fleet.Member{Machine: fleet.MachineID(id)})
			}
			clusters = append(clusters, cluster)
		}
		require.Equal(t, c.stuck, Undrainable(clusters, machines), name)
	}
}
