package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

// From any layout in any topology, the planner's own choices reach one that needs no more moves.
func TestRebalancingConverges(t *testing.T) {
	for seed := range uint64(2000) {
		random, machines := rand.New(rand.NewPCG(seed, 0)), map[fleet.MachineID]Machine{}
		zones, racks, size := 1+random.IntN(3), 1+random.IntN(3), 3+2*random.IntN(2)
		var ids []fleet.MachineID
		for i := range zones * racks * 2 {
			zone := fmt.Sprint("z", i%zones)
			rack := fmt.Sprint(zone, "r", i/zones%racks)
			id := fleet.MachineID(fmt.Sprint(rack, "m", i))
			ids, machines[id] = append(ids, id), Machine{Machine: orchestrator.Machine{ID: id, Zone: zone, Rack: rack, Capacity: 1}}
		}
		if len(ids) <= size {
			continue
		}
		p := &planner{Observation: Observation{Machines: machines, Volumes: map[fleet.VolumeID]Seen{}}, bound: map[fleet.VolumeID]fleet.MachineID{}}
		place := func(m *fleet.Member, at fleet.MachineID) {
			m.Machine, p.Volumes[m.Volume] = at, Seen{Where: orchestrator.Volume{Machine: at}}
		}
		for _, i := range random.Perm(len(ids))[:size] {
			place(p.recruit(""), ids[i])
		}
		for moves := 0; ; moves++ {
			r := NewTopology(machines).Relocation(p.next, true)
			if r == nil {
				break
			}
			require.Less(t, moves, size, "seed %d", seed)
			p.next.Members = slices.DeleteFunc(p.next.Members, func(m fleet.Member) bool { return m.Volume == r.Volume })
			m := p.recruit(r.To)
			place(m, p.choose(*m))
		}
		held := map[string]int{}
		for _, m := range p.next.Members {
			at := machines[m.Machine]
			held[at.Zone]++
			held[at.Rack]++
			require.True(t, zones < 3 || held[at.Zone] < fleet.Majority(size), "seed %d: %v", seed, p.next.Members)
			require.True(t, zones*racks < 3 || held[at.Rack] < fleet.Majority(size), "seed %d: %v", seed, p.next.Members)
		}
	}
}
