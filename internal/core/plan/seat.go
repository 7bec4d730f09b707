package plan

import (
	"cmp"
	"maps"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// Seat picks a machine for each first member of some new clusters, or "" where none has room. Clusters
// that each choose for themselves fill a place unevenly, and near its capacity the last room is then on
// machines that already have one of the cluster's members. Those with the least choice go first.
func Seat(specs []fleet.Spec, existing []fleet.Cluster, machines []scheduling.Machine) map[fleet.ClusterName][]fleet.MachineID {
	load := map[fleet.MachineID]int{}
	for _, c := range existing {
		for _, seat := range c.Seats {
			load[seat]++
		}
		for _, m := range c.Members {
			load[cmp.Or(m.Machine, m.Seat)]++
		}
	}
	in := map[string][]*loaded{}
	for _, m := range machines {
		seat := &loaded{m, load[m.ID]}
		names := []string{""}
		for _, place := range m.Site().Places() {
			names = append(names, place.Name(), place.Path())
		}
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			in[name] = append(in[name], seat)
		}
	}
	type claim struct {
		cluster fleet.ClusterName
		index   int
		choice  []*loaded
	}
	byChoice, seats, taken := map[int][]claim{}, map[fleet.ClusterName][]fleet.MachineID{}, map[fleet.ClusterName]*spread{}
	for _, spec := range specs {
		seats[spec.Name], taken[spec.Name] = make([]fleet.MachineID, spec.Members), new(spread)
		for i, want := range wants(spec) {
			byChoice[len(in[want])] = append(byChoice[len(in[want])], claim{spec.Name, i, in[want]})
		}
	}
	for _, n := range slices.Sorted(maps.Keys(byChoice)) {
		for _, c := range byChoice[n] {
			if m := bestSeat(c.choice, *taken[c.cluster]); m != nil {
				m.load++
				seats[c.cluster][c.index] = m.ID
				taken[c.cluster].add(m.Site())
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

// loaded is a machine and the number of members that it has or has been given.
type loaded struct {
	scheduling.Machine
	load int
}

// bestSeat goes by exact loads, where choose must blur them.
func bestSeat(choice []*loaded, taken spread) (best *loaded) {
	var bestCost cost
	for _, m := range choice {
		if m.load >= m.Capacity {
			continue
		}
		if c := taken.cost(m.Site(), m.load); c.sharing == 0 && (best == nil || c.compare(bestCost) < 0) {
			best, bestCost = m, c
		}
	}
	return best
}

// recruitFirst adds the members of a cluster that has never opened.
func (p *planner) recruitFirst() {
	for _, want := range wants(p.Cluster.Spec) {
		p.recruit(want)
	}
	p.next.Seats = nil
}

// takeSeat returns the next machine that was picked for a first member, if one is left.
func (p *planner) takeSeat() (seat fleet.MachineID) {
	if len(p.next.Seats) > 0 {
		seat, p.next.Seats = p.next.Seats[0], p.next.Seats[1:]
	}
	return seat
}

// destination is a member's seat if that can still take it, and otherwise the best machine now.
func (p *planner) destination(m fleet.Member) fleet.MachineID {
	seat, zone := p.machineFor(m, m.Seat), p.Volumes[m.Volume].Where.Zone
	// Whoever picked the seat may have heard of a new machine first. Without it the layout would be lost.
	unheardOf := m.Seat != "" && seat.ID == ""
	over := p.wait(p.watchOf(unmounted, m.Volume, unheardOf, absentGrace))
	if unheardOf && !over {
		return ""
	}
	if !seat.wellWithRoom() || !seat.takes(p.demandOf(m)) || seat.Failing || zone != "" && zone != seat.Zone || p.neighbours(m).in(m.Seat.Place()) > 0 {
		return p.choose(m)
	}
	p.bound[m.Volume] = m.Seat
	return m.Seat
}
