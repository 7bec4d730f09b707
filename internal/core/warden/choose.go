package warden

import (
	"cmp"
	"maps"
	"slices"

	"requorum/internal/core/fleet"
)

const (
	// most is enough to lose a zone of three and two more. With fewer than fewest, one machine could mint alone.
	most, fewest = 15, 3
	// maxEarlier bounds the sets that have yet to hear of their replacement.
	maxEarlier = 8
)

// Candidate is a machine of the fleet.
type Candidate struct {
	fleet.Warden
	Zone fleet.Zone
	Rack fleet.Rack
	// Away is set once it has been silent for long.
	Away bool
	// Drained is set if it may soon be gone. It then sits only if too few others can.
	Drained bool
}

// Renew returns the sets that a fleet of these machines should have, given those that it has.
func Renew(sets fleet.WardenSets, machines []Candidate) fleet.WardenSets {
	machines = slices.SortedFunc(slices.Values(machines), func(a, b Candidate) int { return cmp.Compare(a.Machine, b.Machine) })
	if sets.Lost && len(machines) > 0 {
		// Any machine may be a warden that the ledger has lost, and any two may be most of a set.
		anyone := fleet.WardenSet{Quorum: fleet.Majority(fewest)}
		for _, m := range machines {
			anyone.Wardens = append(anyone.Wardens, m.Warden)
		}
		sets.Earlier, sets.Lost = append(slices.Clone(sets.Earlier), anyone), false
	}
	machines = slices.DeleteFunc(machines, func(m Candidate) bool { return m.Away })
	next := choose(sets.Current, slices.DeleteFunc(slices.Clone(machines), func(m Candidate) bool { return m.Drained }))
	if len(next) < fewest {
		next = choose(sets.Current, machines)
	}
	if len(next) < fewest || slices.Equal(next, sets.Current.Wardens) || len(sets.Earlier) >= maxEarlier {
		return sets
	}
	if sets.Current.Quorum > 0 {
		sets.Earlier = append(slices.Clone(sets.Earlier), sets.Current)
	}
	sets.Current = fleet.WardenSet{Wardens: next, Quorum: fleet.Majority(len(next))}
	return sets
}

// choose fills each zone's seats with those who have them now, and then from its least used racks.
func choose(current fleet.WardenSet, machines []Candidate) (chosen []fleet.Warden) {
	zones := map[fleet.Zone][]Candidate{}
	for _, m := range machines {
		zones[m.Zone] = append(zones[m.Zone], m)
	}
	sitting := map[fleet.MachineID]bool{}
	for _, w := range current.Wardens {
		sitting[w.Machine] = true
	}
	for zone, n := range seats(zones, len(machines)) {
		left, inRack := zones[zone], map[fleet.Rack]int{}
		cost := func(m Candidate) int {
			if sitting[m.Machine] {
				return -1
			}
			return inRack[m.Rack]
		}
		for range n {
			best := slices.MinFunc(left, func(a, b Candidate) int { return cmp.Compare(cost(a), cost(b)) })
			left = slices.DeleteFunc(left, func(m Candidate) bool { return m == best })
			chosen = append(chosen, best.Warden)
			inRack[best.Rack]++
		}
	}
	slices.SortFunc(chosen, func(a, b fleet.Warden) int { return cmp.Compare(a.Machine, b.Machine) })
	return chosen
}

// seats shares them out by the zones' sizes, so that most of the wardens stand for most of the fleet.
func seats(zones map[fleet.Zone][]Candidate, machines int) map[fleet.Zone]int {
	seats, names, total := map[fleet.Zone]int{}, slices.Sorted(maps.Keys(zones)), min(most, machines)
	for range total {
		seats[slices.MaxFunc(names, func(a, b fleet.Zone) int {
			return cmp.Compare(len(zones[a])*(2*seats[b]+1), len(zones[b])*(2*seats[a]+1))
		})]++
	}
	// Rounding must not let a zone mint alone, and so bar the overrides that its loss calls for, unless it is most of the fleet.
	for _, zone := range names {
		for 2*seats[zone] > total && 2*len(zones[zone]) <= machines {
			seats[zone]--
			total--
		}
	}
	return seats
}
