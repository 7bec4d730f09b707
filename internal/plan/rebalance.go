package plan

import (
	"cmp"
	"maps"
	"slices"

	"requorum/internal/fleet"
)

// Relocation is a healthy member that would be better somewhere else.
type Relocation struct {
	Volume  fleet.VolumeID
	To, Why string
}

// Topology is where there is room.
type Topology struct {
	machines map[fleet.MachineID]Machine
	// zones and racks list the live machines with room in each.
	zones, racks map[string][]fleet.MachineID
}

// NewTopology indexes the machines.
func NewTopology(machines map[fleet.MachineID]Machine) Topology {
	t := Topology{machines, map[string][]fleet.MachineID{}, map[string][]fleet.MachineID{}}
	for id, m := range machines {
		if m.hasRoom() {
			t.zones[m.Zone], t.racks[m.Rack] = append(t.zones[m.Zone], id), append(t.racks[m.Rack], id)
		}
	}
	return t
}

// Relocation returns the next move for a healthy cluster, or nil: off a drained or shared machine,
// and then, if rebalancing, out of a zone or rack that holds a majority.
func (t Topology) Relocation(c fleet.Cluster, rebalance bool) *Relocation {
	count := map[string]int{}
	for _, m := range c.Members {
		at := t.machines[m.Machine]
		count[at.Zone]++
		count[at.Rack]++
		count[string(at.ID)]++
	}
	for _, m := range c.Members {
		if at := t.machines[m.Machine]; (at.Drained || count[string(at.ID)] > 1) && emptiest(t.zones, count) != "" {
			return &Relocation{Volume: m.Volume, Why: "its machine is drained, or has another of the cluster's members"}
		}
	}
	if !rebalance {
		return nil
	}
	majority := fleet.Majority(len(c.Members))
	for _, m := range c.Members {
		zone := t.machines[m.Machine].Zone
		if count[zone] < majority {
			continue
		}
		if to := emptiest(t.zones, count); to != "" && count[to]+1 < count[zone] {
			return &Relocation{Volume: m.Volume, To: to, Why: "zone " + zone + " held a majority"}
		}
	}
	for _, m := range c.Members {
		at := t.machines[m.Machine]
		if count[at.Rack] < majority {
			continue
		}
		nearby := maps.Clone(t.racks)
		maps.DeleteFunc(nearby, func(_ string, ids []fleet.MachineID) bool { return t.machines[ids[0]].Zone != at.Zone })
		if to := emptiest(nearby, count); to != "" && count[to]+1 < count[at.Rack] {
			return &Relocation{Volume: m.Volume, To: to, Why: "rack " + at.Rack + " held a majority"}
		}
	}
	return nil
}

// emptiest returns the place with the fewest of a cluster's members among those that have a machine
// with none, or "".
func emptiest(places map[string][]fleet.MachineID, count map[string]int) (best string) {
	for place, machines := range places {
		free := slices.ContainsFunc(machines, func(id fleet.MachineID) bool { return count[string(id)] == 0 })
		if free && (best == "" || cmp.Or(cmp.Compare(count[place], count[best]), cmp.Compare(place, best)) < 0) {
			best = place
		}
	}
	return best
}
