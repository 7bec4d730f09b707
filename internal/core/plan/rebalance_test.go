package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// From any layout in any topology, the planner's own choices reach one that needs no more moves.
func TestRebalancingConverges(t *testing.T) {
	for seed := range uint64(2000) {
		random, machines := rand.New(rand.NewPCG(seed, 0)), map[fleet.MachineID]Machine{}
		zones, racks, size := 1+random.IntN(3), 1+random.IntN(3), 3+2*random.IntN(2)
		var ids []fleet.MachineID
		for i := range zones * racks * 2 {
			// In every other topology, each zone has the same rack names, and those are zones' and machines' too.
			zone, rack, id := fleet.Zone(fmt.Sprint("n", i%zones)), fleet.Rack(fmt.Sprint("n", i/zones%racks)), fleet.MachineID(fmt.Sprint("n", i))
			if seed%2 == 0 {
				rack, id = fleet.Rack(zone)+"r"+rack, "m"+id
			}
			ids, machines[id] = append(ids, id), Machine{Machine: scheduling.Machine{ID: id, Zone: zone, Rack: rack, Capacity: 1}}
		}
		if len(ids) <= size {
			continue
		}
		p := &planner{Observation: Observation{Machines: machines, Volumes: map[fleet.VolumeID]Seen{}}, bound: map[fleet.VolumeID]fleet.MachineID{}}
		place := func(m *fleet.Member, at fleet.MachineID) {
			m.Machine, p.Volumes[m.Volume] = at, Seen{Where: scheduling.Volume{Machine: at}}
		}
		for _, i := range random.Perm(len(ids))[:size] {
			place(p.recruit(""), ids[i])
		}
		for moves := 0; ; moves++ {
			r := NewTopology(machines).Relocation(p.next, true, p.Now)
			if r == nil {
				break
			}
			require.Less(t, moves, size, "seed %d", seed)
			p.next.Members = slices.DeleteFunc(p.next.Members, func(m fleet.Member) bool { return m.Volume == r.Volume })
			m := p.recruit(r.To)
			place(m, p.choose(*m))
		}
		held := map[fleet.Place]int{}
		for _, m := range p.next.Members {
			at := machines[m.Machine].Site()
			held[at.Zone.Place()]++
			held[at.RackPlace()]++
			require.True(t, zones < 3 || held[at.Zone.Place()] < fleet.Majority(size), "seed %d: %v", seed, p.next.Members)
			require.True(t, zones*racks < 3 || held[at.RackPlace()] < fleet.Majority(size), "seed %d: %v", seed, p.next.Members)
		}
	}
}

func TestAWellSpreadClusterStaysWhateverItsPlacesAreCalled(t *testing.T) {
	for name, rackOf := range map[string]func(Machine) fleet.Rack{
		"each rack is named for its machine": func(m Machine) fleet.Rack { return fleet.Rack(m.ID) },
		"each rack is named for its zone":    func(m Machine) fleet.Rack { return fleet.Rack(m.Zone) },
		"all racks have one name":            func(Machine) fleet.Rack { return "r0" },
		"no rack has a name":                 func(Machine) fleet.Rack { return "" },
	} {
		s := healthy(3)
		for n := 1; n <= 5; n++ {
			s.machine(n, func(m *Machine) { m.Rack = rackOf(*m) })
		}
		s.machine(4, func(m *Machine) { m.Zone, m.Rack = "z1", "spare" })
		require.Nil(t, NewTopology(s.Machines).Relocation(s.Cluster, true, s.Now), name)
	}
}
