package place

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// holdersPerZone lets a zone take a decision with two holders dead, and be read with one dead.
const holdersPerZone = 4

// Site is all that could hold a floor.
type Site struct {
	Machines  []scheduling.Machine
	Operators fleet.OperatorZones
	Store     bool
	Drained   []fleet.MachineID
}

// Ideal returns the set that the site would have if every holder answered.
func (s Site) Ideal(now Set) Set { return s.choose(now, func(Holder) bool { return true }) }

// Wanted returns the set that the site should have, or none if it has too few places. It names only holders that
// have a floor of this history, so that one which shows none later is known to have lost it.
func (s Site) Wanted(now Set, h fleet.LedgerHistory, floors Floors) Set {
	return s.choose(now, func(holder Holder) bool {
		f, heard := floors[holder]
		return h.Shared(f) > 0 || !heard && now.Has(holder)
	})
}

// Without returns the set less the zones whose holders are all gone, if three places remain. A takeover
// needs all places but one, so this is what lets a second zone die. A zone is wanted again once it answers.
func (s Set) Without(gone func(Holder) bool) Set {
	left := maps.Clone(s)
	maps.DeleteFunc(left, func(name Name, holders []Holder) bool {
		return name != Store && !slices.ContainsFunc(holders, func(holder Holder) bool { return !gone(holder) })
	})
	if len(left) < fewest || len(left) == fewest && left.Has(TheStore) && gone(TheStore) {
		return s
	}
	return left
}

// choose passes over drained machines, which may soon be gone, unless their zone or the site would then have too few.
func (s Site) choose(now Set, fit func(Holder) bool) Set {
	zones, staying := s.zones(now), map[fleet.Zone][]scheduling.Machine{}
	for zone, machines := range zones {
		staying[zone] = slices.DeleteFunc(slices.Clone(machines), func(m scheduling.Machine) bool { return slices.Contains(s.Drained, m.ID) })
		if len(holdersOf(staying[zone], fit)) == 0 {
			staying[zone] = machines
		}
	}
	if set := s.group(staying, fit); set != nil {
		return set
	}
	return s.group(zones, fit)
}

// group counts zones. A site with too few counts racks, and one with too few of those counts machines.
func (s Site) group(zones map[fleet.Zone][]scheduling.Machine, fit func(Holder) bool) Set {
	var chosen []scheduling.Machine
	for _, machines := range zones {
		chosen = append(chosen, holdersOf(machines, fit)...)
	}
	others := Set{}
	if s.Store && fit(TheStore) {
		others[Store] = []Holder{TheStore}
	}
	if len(zones) == fewest-1 {
		maps.Copy(others, s.thirdZone(zones, fit))
	}
	groupings := []func(scheduling.Machine) Name{byZone, byRack, byMachine}
	if len(zones)+len(others) >= fewest { // zones that have yet to answer are no reason to count the racks of one
		groupings = groupings[:1]
	}
	for _, nameOf := range groupings {
		set := maps.Clone(others)
		for _, m := range slices.SortedFunc(slices.Values(chosen), func(a, b scheduling.Machine) int { return cmp.Compare(a.ID, b.ID) }) {
			set[nameOf(m)] = append(set[nameOf(m)], Holder{Machine: m.ID})
		}
		if len(set) >= fewest {
			return set
		}
	}
	return nil
}

func byZone(m scheduling.Machine) Name    { return Name("zone " + m.Zone) }
func byRack(m scheduling.Machine) Name    { return Name("rack " + m.Rack) }
func byMachine(m scheduling.Machine) Name { return Name("machine " + m.ID) }

// zones has the machines that are ready. A zone with none keeps its holders until they are removed from the fleet.
func (s Site) zones(now Set) map[fleet.Zone][]scheduling.Machine {
	ready, kept := map[fleet.Zone][]scheduling.Machine{}, map[fleet.Zone][]scheduling.Machine{}
	for _, m := range s.Machines {
		if m.Ready && m.Agent != "" {
			ready[m.Zone] = append(ready[m.Zone], m)
		} else if now.Has(Holder{Machine: m.ID}) {
			kept[m.Zone] = append(kept[m.Zone], m)
		}
	}
	maps.Copy(kept, ready)
	return kept
}

// holdersOf takes the same machines of a zone each time, from as many racks as it can.
func holdersOf(machines []scheduling.Machine, fit func(Holder) bool) (chosen []scheduling.Machine) {
	rank := func(m scheduling.Machine) uint32 { return crc32.ChecksumIEEE([]byte(m.ID)) }
	left := slices.DeleteFunc(slices.Clone(machines), func(m scheduling.Machine) bool { return !fit(Holder{Machine: m.ID}) })
	inRack := map[fleet.Rack]int{}
	for len(left) > 0 && len(chosen) < holdersPerZone {
		best := slices.MinFunc(left, func(a, b scheduling.Machine) int {
			return cmp.Or(cmp.Compare(inRack[a.Rack], inRack[b.Rack]), cmp.Compare(rank(a), rank(b)), cmp.Compare(a.ID, b.ID))
		})
		inRack[best.Rack]++
		chosen, left = append(chosen, best), slices.DeleteFunc(left, func(m scheduling.Machine) bool { return m.ID == best.ID })
	}
	return chosen
}

// thirdZone is the operators outside a site's two zones, as one place. No other site counts its operators,
// since their floors may be put back together with the ledger.
func (s Site) thirdZone(zones map[fleet.Zone][]scheduling.Machine, fit func(Holder) bool) Set {
	var names []string
	var holders []Holder
	for _, id := range slices.Sorted(maps.Keys(s.Operators)) {
		if zone := s.Operators[id]; zone != "" && zones[fleet.Zone(zone)] == nil && fit(Holder{Operator: id}) {
			names, holders = append(names, string(id)), append(holders, Holder{Operator: id})
		}
	}
	if holders == nil {
		return nil
	}
	return Set{Name("operator " + strings.Join(names, " or ")): holders}
}
