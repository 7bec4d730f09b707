package plan

import (
	"cmp"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// Whoever places a volume ranks machines by spread.cost: a new cluster's seats, a repair, a recovery, a
// salvage and a rebuild of the ledger.

// spread is where some of a cluster's members are.
type spread struct {
	// places has the zone, rack and machine of each, and wanted the place asked for by each that is nowhere yet.
	places []fleet.Place
	wanted []string
}

func (s *spread) add(at fleet.Site) {
	places := at.Places()
	s.places = append(s.places, places[:]...)
}

// in counts those in a place.
func (s spread) in(place fleet.Place) (n int) {
	for _, other := range s.places {
		if other == place {
			n++
		}
	}
	for _, want := range s.wanted {
		if want != "" && place.Is(want) {
			n++
		}
	}
	return n
}

// cost is how badly a machine would do for one more member.
type cost struct {
	// sharing, inZone and inRack count the cluster's other members.
	sharing, inZone, inRack int
	// unwell is set for a place that gets a member only if no other can.
	unwell int
	// against is what speaks against the machine more than a worse spread does, and doubt what speaks less.
	against, doubt int
	// late is by how many bytes a large copy would end after the others.
	late int64
	// sends is set if the member's copy is large, and the machine must send such a one. It could not pass the member's on meanwhile.
	sends int
	load  int
}

func (s spread) cost(at fleet.Site, load int) cost {
	return cost{sharing: s.in(at.Machine.Place()), inZone: s.in(at.Zone.Place()), inRack: s.in(at.RackPlace()), load: load}
}

func (a cost) compare(b cost) int {
	return cmp.Or(
		cmp.Compare(a.sharing, b.sharing), cmp.Compare(a.unwell, b.unwell), cmp.Compare(a.against, b.against),
		cmp.Compare(a.inZone, b.inZone), cmp.Compare(a.inRack, b.inRack), cmp.Compare(a.doubt, b.doubt),
		cmp.Compare(a.late, b.late), cmp.Compare(a.sends, b.sends), cmp.Compare(a.load, b.load),
	)
}

// Hosts lists the other machines that a volume could be attached to, the best first, for a caller that has
// only the scheduler's word on them. siblings are where the cluster's other volumes are.
func Hosts(v scheduling.Volume, siblings []fleet.MachineID, machines []Machine) (hosts []scheduling.Machine) {
	var taken spread
	for _, m := range machines {
		for _, sibling := range siblings {
			if sibling == m.ID {
				taken.add(m.Site())
			}
		}
	}
	machines = slices.DeleteFunc(slices.Clone(machines), func(m Machine) bool {
		return !m.Ready || !m.hasRoom() || m.ID == v.Machine || v.Zone != "" && v.Zone != m.Zone
	})
	slices.SortStableFunc(machines, func(a, b Machine) int {
		return taken.cost(a.Site(), a.Volumes).compare(taken.cost(b.Site(), b.Volumes))
	})
	for _, m := range machines {
		hosts = append(hosts, m.Machine)
	}
	return hosts
}
