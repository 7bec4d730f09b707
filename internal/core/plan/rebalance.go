package plan

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// unfitMachine is stored in records, and so must not be reworded.
const unfitMachine = "its machine is drained, or has another of the cluster's members"

// relocates reports whether an eviction came from a Relocation, which is found again whenever there is room for it.
func relocates(e fleet.Eviction) bool { return e.To != "" || e.Why == unfitMachine }

// Relocation is a healthy member that would be better somewhere else.
type Relocation struct {
	Volume  fleet.VolumeID
	To, Why string
}

// Topology is where there is room.
type Topology struct {
	machines map[fleet.MachineID]Machine
	// zones lists the live machines with room in each, and racks does so for the racks of each zone.
	zones room
	racks map[fleet.Zone]room
}

type room map[fleet.Place][]fleet.MachineID

// NewTopology indexes the machines.
func NewTopology(machines map[fleet.MachineID]Machine) Topology {
	t := Topology{machines, room{}, map[fleet.Zone]room{}}
	for id, m := range machines {
		if !m.hasRoom() {
			continue
		}
		if t.racks[m.Zone] == nil {
			t.racks[m.Zone] = room{}
		}
		zone, rack := m.Zone.Place(), m.Site().RackPlace()
		t.zones[zone], t.racks[m.Zone][rack] = append(t.zones[zone], id), append(t.racks[m.Zone][rack], id)
	}
	return t
}

// Relocation returns the next move for a healthy cluster, or nil: off a drained or shared machine,
// and then, if rebalancing, out of a zone or rack that holds a majority. It tries no machine that has lately failed it.
func (t Topology) Relocation(c fleet.Cluster, rebalance bool, now time.Time) *Relocation {
	var members spread
	for _, m := range c.Members {
		members.add(t.machines[m.Machine].Site())
	}
	free := func(id fleet.MachineID) bool { return members.in(id.Place()) == 0 }
	untroubled := func(id fleet.MachineID) bool {
		return free(id) && setbacksAt(t.machines[id].Site(), &c, false, t.machines, now) == 0
	}
	for _, m := range c.Members {
		if at := t.machines[m.Machine]; at.Drained || members.in(at.ID.Place()) > 1 {
			if _, found := t.zones.emptiest(members, free); found {
				return &Relocation{Volume: m.Volume, Why: unfitMachine}
			}
		}
	}
	if !rebalance {
		return nil
	}
	leave := func(m fleet.Member, from fleet.Place, others room) *Relocation {
		if members.in(from) < fleet.Majority(len(c.Members)) {
			return nil
		}
		if to, found := others.emptiest(members, untroubled); found && members.in(to)+1 < members.in(from) {
			return &Relocation{Volume: m.Volume, To: to.Path(), Why: string(from.Level()) + " " + from.Name() + " held a majority"}
		}
		return nil
	}
	for _, m := range c.Members {
		if move := leave(m, t.machines[m.Machine].Zone.Place(), t.zones); move != nil {
			return move
		}
	}
	for _, m := range c.Members {
		at := t.machines[m.Machine]
		if move := leave(m, at.Site().RackPlace(), t.racks[at.Zone]); move != nil {
			return move
		}
	}
	return nil
}

// emptiest returns the place with the fewest of a cluster's members, among those that have a fit machine.
func (r room) emptiest(members spread, fit func(fleet.MachineID) bool) (best fleet.Place, found bool) {
	for place, machines := range r {
		if slices.ContainsFunc(machines, fit) && (!found || cmp.Or(cmp.Compare(members.in(place), members.in(best)), cmp.Compare(place.Name(), best.Name())) < 0) {
			best, found = place, true
		}
	}
	return best, found
}
