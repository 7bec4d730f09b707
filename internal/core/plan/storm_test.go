package plan

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
	"requorum/internal/core/scheduling"
)

// placeStorm has 4,000 clusters of 2 to 8 GiB each choose one of 1,000 machines, from a view that is renewed
// after every 200. It returns the most that one machine must receive.
func placeStorm(measured bool) (most int64) {
	machines, received, random := map[fleet.MachineID]Machine{}, map[fleet.MachineID]int64{}, rand.New(rand.NewPCG(1, 1))
	for n := range 1000 {
		m := Machine{Machine: scheduling.Machine{ID: machineID(n), Zone: fleet.Zone(fmt.Sprint("z", n%3)), Rack: fleet.Rack(fmt.Sprint("r", n%30)), Capacity: 39}, Volumes: 17}
		if measured {
			m.Room.Disk = room.Disk{Size: 400 * gib, Free: 315 * gib}
		}
		machines[m.ID] = m
	}
	zones, chosen := zonesOf(machines), []fleet.MachineID{}
	for n := range 4000 {
		p := planner{Observation: Observation{Machines: machines, Zones: zones}, bound: map[fleet.VolumeID]fleet.MachineID{}}
		size := 2*gib + random.Int64N(6*gib)
		if measured {
			p.Cluster.Origin.Bytes = size
		}
		to := p.choose(fleet.Member{Volume: fleet.NewVolumeID(fleet.ClusterName(fmt.Sprint("c", n)), 4), Fresh: true})
		chosen, received[to] = append(chosen, to), received[to]+size
		most = max(most, received[to])
		for ; n%200 == 199 && len(chosen) > 0; chosen = chosen[1:] {
			m := machines[chosen[0]]
			m.Volumes++
			if measured {
				m.Room.Coming.Disk = received[m.ID]
			}
			machines[m.ID] = m
		}
	}
	return most
}

func TestAStormsCopiesAreSpreadByTheirBytes(t *testing.T) {
	const mean = 20 * gib
	byBytes, byCount := placeStorm(true), placeStorm(false)
	t.Logf("the busiest machine receives %d GiB, and %d by count alone", byBytes/gib, byCount/gib)
	require.Less(t, byBytes, int64(2*mean))
	require.Less(t, byBytes, byCount)
}

func BenchmarkPlacingAStorm(b *testing.B) {
	for b.Loop() {
		placeStorm(true)
	}
}
