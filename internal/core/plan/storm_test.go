package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
	"requorum/internal/core/scheduling"
)

// storm is some clusters that each need one new member, and machines in two zones to put them on.
type storm struct {
	machines int
	sizes    func(random *rand.Rand) []int64
	// perCount is how many clusters begin to choose between two counts of the bookings.
	perCount int
	free     int64
	// tied is how many in ten must go to the first zone.
	tied int
}

// placed is how a storm ended.
type placed struct {
	// most is what the busiest machine receives, and least what it would with perfect foresight, or a lower bound of that.
	most, least    int64
	writes, counts int
	unplaced       int
}

// harborline has 5,600 members of 2 to 8 GiB, which choose within two seconds.
var harborline = storm{machines: 666, perCount: 700, free: 315 * gib, sizes: func(random *rand.Rand) (all []int64) {
	for range 5600 {
		all = append(all, 2*gib+random.Int64N(6*gib))
	}
	return all
}}

// fewLarge has copies of two sizes, on disks that hold little more than two of the larger.
var fewLarge = storm{machines: 30, perCount: 14, free: 20 * gib, sizes: func(random *rand.Rand) []int64 {
	all := slices.Concat(slices.Repeat([]int64{10 * gib}, 5), slices.Repeat([]int64{5 * gib / 2}, 51))
	random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}}

// place has every cluster that waits take one pass after each count, all from the same bookings.
func (s storm) place(seed uint64) (result placed) {
	machines, sizes := map[fleet.MachineID]Machine{}, s.sizes(rand.New(rand.NewPCG(seed, 1)))
	for n := range s.machines {
		m := Machine{Machine: scheduling.Machine{ID: machineID(n), Zone: fleet.Zone(fmt.Sprint("z", n%2)), Rack: fleet.Rack(fmt.Sprint("r", n%30)), Capacity: 39}, Volumes: 17}
		m.Room.Disk = room.Disk{Size: s.free * 23 / 20, Free: s.free}
		machines[m.ID] = m
	}
	clusters, zones, made := make([]fleet.Cluster, len(sizes)), zonesOf(machines), map[fleet.VolumeID]fleet.MachineID{}
	for n := range clusters {
		c := &clusters[n]
		c.Phase, c.Opened, c.Spec.Members, c.Origin.Bytes = fleet.Open, 1, 3, sizes[n]
		c.Members = []fleet.Member{{Volume: fleet.NewVolumeID(fleet.ClusterName(fmt.Sprint("c", seed, "-", n)), 4), Role: fleet.Joining, Fresh: true}}
		if n%10 < s.tied {
			c.Members[0].Want = "z0"
		}
	}
	for changed := true; changed; result.counts++ {
		booked, begun := Bookings{}, clusters[:min((result.counts+1)*s.perCount, len(clusters))]
		for n := range begun {
			booked.Count(&begun[n], func(v fleet.VolumeID) (fleet.MachineID, int64) { return made[v], 0 })
		}
		changed = len(begun) < len(clusters)
		for n, c := range begun {
			m := c.Members[0]
			if made[m.Volume] != "" {
				continue
			}
			p := planner{
				Observation: Observation{Cluster: c, Machines: machines, Zones: zones, Booked: booked}, next: c.Clone(), bound: map[fleet.VolumeID]fleet.MachineID{},
				out: Decision{Memory: Memory{}, Problems: map[fleet.VolumeID]*fleet.Refusal{}},
			}
			p.bring(m, admission.Repair)
			begun[n] = p.next
			if p.next.Members[0].Seat != m.Seat {
				result.writes, changed = result.writes+1, true
			}
			for _, step := range p.out.Steps {
				made[m.Volume], changed = step.Machine, true
			}
		}
	}
	received, sum := map[fleet.MachineID]int64{}, int64(0)
	for n, c := range clusters {
		at := made[c.Members[0].Volume]
		if at == "" {
			result.unplaced++
			continue
		}
		received[at], sum = received[at]+sizes[n], sum+sizes[n]
		result.most = max(result.most, received[at])
	}
	result.least = max(sum/int64(s.machines), sum*int64(s.tied)/10/int64(s.machines/2), slices.Max(sizes))
	return result
}

func TestAStormsCopiesAreSpreadEvenlyByTheirBytes(t *testing.T) {
	lopsided := harborline
	lopsided.tied = 8
	for name, s := range map[string]storm{"harborline": harborline, "few large": fewLarge, "lopsided": lopsided} {
		r := s.place(1)
		t.Logf("%s: %+v", name, r)
		require.Zero(t, r.unplaced, name)
		require.LessOrEqual(t, float64(r.most), 1.3*float64(r.least), name)
		require.Less(t, r.writes, 3*len(s.sizes(rand.New(rand.NewPCG(1, 1)))), "%s: members pick again too often", name)
	}
}

func TestALargeCopyPrefersAMachineThatHasNoneToSend(t *testing.T) {
	machines := map[fleet.MachineID]Machine{}
	for n := range 6 {
		m := Machine{Machine: scheduling.Machine{ID: machineID(n), Zone: "z", Rack: fleet.Rack(fmt.Sprint("r", n)), Capacity: 39}}
		m.Room.Disk = room.Disk{Size: 300 * gib, Free: 200 * gib}
		machines[m.ID] = m
	}
	growing := func(name string) (c fleet.Cluster) {
		c.Phase, c.Opened, c.Spec.Members, c.Origin.Bytes = fleet.Open, 1, 3, 8*gib
		c.Members = []fleet.Member{{Volume: fleet.NewVolumeID(fleet.ClusterName(name), 4), Role: fleet.Joining, Fresh: true}}
		return c
	}
	for idle := range machines {
		booked := Bookings{}
		for id := range machines {
			other := growing(string(id))
			if other.Members = append(other.Members, fleet.Member{Volume: "voter", Role: fleet.Voter}); id == idle {
				other.Members = other.Members[1:] // which needs no copy
			}
			booked.Count(&other, func(v fleet.VolumeID) (fleet.MachineID, int64) {
				return map[fleet.VolumeID]fleet.MachineID{"voter": id}[v], 0
			})
		}
		c := growing("own")
		p := planner{Observation: Observation{Cluster: c, Machines: machines, Zones: zonesOf(machines), Booked: booked}, next: c.Clone(), bound: map[fleet.VolumeID]fleet.MachineID{}}
		require.Equal(t, idle, p.choose(c.Members[0]))
	}
}

func TestAStormLeavesEveryDiskItsReserve(t *testing.T) {
	tight := fewLarge
	tight.machines, tight.free = 12, 14*gib
	for seed := range uint64(20) {
		r := tight.place(seed)
		require.Positive(t, r.unplaced, "there is room for all, so nothing is shown")
		require.LessOrEqual(t, r.most, tight.free-room.Disk{Size: tight.free * 23 / 20}.Reserve())
	}
}

func BenchmarkPlacingAStorm(b *testing.B) {
	for b.Loop() {
		harborline.place(1)
	}
}
