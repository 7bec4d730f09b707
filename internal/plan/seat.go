package plan

import (
	"cmp"
	"maps"
	"slices"

	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

// Seat picks a machine for each first member of some new clusters, or "" where none has room. Clusters
// that each choose for themselves fill a place unevenly, and near its capacity the last room is then on
// machines that already have one of the cluster's members. Those with the least choice go first.
func Seat(specs []fleet.Spec, existing []fleet.Cluster, machines []orchestrator.Machine) map[fleet.ClusterName][]fleet.MachineID {
	load := map[fleet.MachineID]int{}
	for _, c := range existing {
		for _, seat := range c.Seats {
			load[seat]++
		}
		for _, m := range c.Members {
			load[cmp.Or(m.Machine, m.Seat)]++
		}
	}
	in := map[string][]*bench{}
	for _, m := range machines {
		b := &bench{m, load[m.ID]}
		for _, place := range []string{"", m.Zone, m.Rack, string(m.ID)} {
			in[place] = append(in[place], b)
		}
	}
	type claim struct {
		cluster fleet.ClusterName
		index   int
		choice  []*bench
	}
	byChoice, seats, taken := map[int][]claim{}, map[fleet.ClusterName][]fleet.MachineID{}, map[fleet.ClusterName][]*bench{}
	for _, spec := range specs {
		seats[spec.Name] = make([]fleet.MachineID, spec.Members)
		for i, want := range wants(spec) {
			byChoice[len(in[want])] = append(byChoice[len(in[want])], claim{spec.Name, i, in[want]})
		}
	}
	for _, n := range slices.Sorted(maps.Keys(byChoice)) {
		for _, c := range byChoice[n] {
			if b := bestBench(c.choice, taken[c.cluster]); b != nil {
				b.load++
				seats[c.cluster][c.index], taken[c.cluster] = b.ID, append(taken[c.cluster], b)
			}
		}
	}
	return seats
}

// wants has the place of each first member, or "" for any.
func wants(spec fleet.Spec) []string {
	layout := make([]string, spec.Members)
	copy(layout, spec.Layout)
	return layout
}

// bench is a machine and the number of members that it has or has been given.
type bench struct {
	orchestrator.Machine
	load int
}

// bestBench spreads a cluster over zones and then racks, as choose does, but by exact loads.
func bestBench(choice, taken []*bench) (best *bench) {
	var bestCost [3]int
	for _, b := range choice {
		cost := [3]int{2: b.load}
		for _, other := range taken {
			if other.Zone == b.Zone {
				cost[0]++
			}
			if other.Rack == b.Rack {
				cost[1]++
			}
		}
		if (best == nil || slices.Compare(cost[:], bestCost[:]) < 0) && b.load < b.Capacity && !slices.Contains(taken, b) {
			best, bestCost = b, cost
		}
	}
	return best
}

// recruitFirst adds the members of a cluster that has never opened.
func (p *planner) recruitFirst() {
	for i, want := range wants(p.Cluster.Spec) {
		if m := p.recruit(want); i < len(p.Cluster.Seats) {
			m.Seat = p.Cluster.Seats[i]
		}
	}
	p.next.Seats = nil
}

// destination is a member's seat if that can still take it, and otherwise the best machine now.
func (p *planner) destination(m fleet.Member) fleet.MachineID {
	seat, zone := p.Machines[m.Seat], p.Volumes[m.Volume].Where.Zone
	if !seat.hasRoom() || zone != "" && zone != seat.Zone || p.neighbours(m)[string(m.Seat)] > 0 {
		return p.choose(m)
	}
	p.bound[m.Volume] = m.Seat
	return m.Seat
}
