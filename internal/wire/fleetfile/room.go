package fleetfile

import (
	"fmt"

	"requorum/internal/core/fleet"
)

// anywhere is the place that holds every other.
const anywhere = "the topology"

// room counts what the clusters read so far need of each machine, rack and zone.
type room struct {
	topology Topology
	machines map[string]int
	parent   map[string]string
	volumes  map[string]int
}

func newRoom(t Topology) room {
	r := room{t, map[string]int{}, map[string]string{}, map[string]int{}}
	for _, m := range t.Machines() {
		r.parent[string(m.Machine)], r.parent[m.Rack], r.parent[m.Zone] = m.Rack, m.Zone, anywhere
		for place := string(m.Machine); place != ""; place = r.parent[place] {
			r.machines[place]++
		}
	}
	return r
}

// take makes room for n clusters like spec. No two members of a cluster share a machine.
func (r room) take(spec fleet.Spec, n int) error {
	if len(spec.Layout) > 0 && len(spec.Layout) != spec.Members {
		return fmt.Errorf("the layout has %d places for %d members", len(spec.Layout), spec.Members)
	}
	members := map[string]int{}
	for i := range spec.Members {
		place := anywhere
		if len(spec.Layout) > 0 {
			place = spec.Layout[i]
			if r.parent[place] == "" {
				t := r.topology
				return fmt.Errorf("%.60q is no zone, rack or machine; the last machine is z%dr%dm%d", place, t.Zones-1, t.RacksPerZone-1, t.MachinesPerRack-1)
			}
		}
		for ; place != ""; place = r.parent[place] {
			members[place]++
			if members[place] > r.machines[place] {
				return fmt.Errorf("each member needs a machine of its own, and %s has only %d", place, r.machines[place])
			}
			r.volumes[place] += n
			if r.volumes[place] > r.machines[place]*r.topology.VolumesPerMachine {
				return fmt.Errorf("%s has room for only %d volumes, at %d a machine", place, r.machines[place]*r.topology.VolumesPerMachine, r.topology.VolumesPerMachine)
			}
		}
	}
	return nil
}
