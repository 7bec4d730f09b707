package plan

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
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
	zones vacancies
	racks map[fleet.Zone]vacancies
	// ample has those of each zone whose reserves are whole, the least loaded first.
	ample map[fleet.Zone][]fleet.MachineID
	// databaseBytes is the size of the cluster that is asked about.
	databaseBytes int64
}

type vacancies map[fleet.Place][]fleet.MachineID

// NewTopology indexes the machines.
func NewTopology(machines map[fleet.MachineID]Machine) Topology {
	t := Topology{machines: machines, zones: vacancies{}, racks: map[fleet.Zone]vacancies{}, ample: ampleMachines(machines)}
	for id, m := range machines {
		if !m.hasRoom() {
			continue
		}
		if t.racks[m.Zone] == nil {
			t.racks[m.Zone] = vacancies{}
		}
		zone, rack := m.Zone.Place(), m.Site().RackPlace()
		t.zones[zone], t.racks[m.Zone][rack] = append(t.zones[zone], id), append(t.racks[m.Zone][rack], id)
	}
	return t
}

// For returns the topology as a cluster with a database of that size finds it.
func (t Topology) For(databaseBytes int64) Topology {
	t.databaseBytes = databaseBytes
	return t
}

// Relocation returns the next move for a healthy cluster, or nil: off a drained, shared or sick machine,
// and then, if rebalancing, off a slow machine, out of a zone or rack that holds a majority, or off a machine that is short of bytes.
// It tries no machine that has lately failed it.
func (t Topology) Relocation(c fleet.Cluster, rebalance bool, now time.Time) *Relocation {
	var members spread
	for _, m := range c.Members {
		members.add(t.machines[m.Machine].Site())
	}
	free := func(id fleet.MachineID) bool {
		return members.in(id.Place()) == 0 && t.machines[id].wellWithRoom() && !t.machines[id].Pace.Slow && t.machines[id].welcomes(t.databaseBytes)
	}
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
	for _, m := range c.Members {
		if t.machines[m.Machine].Health != detect.Sick {
			continue
		}
		if to, found := t.zones.emptiest(members, free); found {
			return &Relocation{Volume: m.Volume, To: to.Path(), Why: "its place is sick"}
		}
	}
	if !rebalance {
		return nil
	}
	if move := t.offSlowMachine(c, members, untroubled); move != nil {
		return move
	}
	leave := func(m fleet.Member, from fleet.Place, others vacancies) *Relocation {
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
	return t.relief(c, members, untroubled)
}

// relief moves a member off a machine that has run short, to one of its zone that is as well spread.
func (t Topology) relief(c fleet.Cluster, members spread, fit func(fleet.MachineID) bool) *Relocation {
	need := room.ForMember(t.databaseBytes)
	for _, m := range c.Members {
		at := t.machines[m.Machine]
		if !at.Room.Relieved(need) {
			continue
		}
		for _, id := range t.ample[at.Zone] {
			to := t.machines[id]
			if members.staysSpread(at, to) && to.Room.Ample(need) && fit(id) {
				return &Relocation{Volume: m.Volume, To: id.Place().Path(), Why: "its machine was short of disk or memory"}
			}
		}
	}
	return nil
}

// staysSpread reports whether a member's move within its zone leaves the members as well spread over the racks.
func (s spread) staysSpread(from, to Machine) bool {
	return to.Rack == from.Rack || s.in(to.Site().RackPlace()) < s.in(from.Site().RackPlace())
}

// ampleMachines keeps a few of each zone, so that a fleet with many short ones is no slower to review.
func ampleMachines(machines map[fleet.MachineID]Machine) map[fleet.Zone][]fleet.MachineID {
	ample, loads := map[fleet.Zone][]fleet.MachineID{}, map[fleet.MachineID]int{}
	for id, m := range machines {
		if m.hasRoom() && m.Room.Ample(room.Need{}) {
			ample[m.Zone], loads[id] = append(ample[m.Zone], id), m.Room.Load()
		}
	}
	for zone, ids := range ample {
		slices.SortFunc(ids, func(a, b fleet.MachineID) int { return cmp.Or(cmp.Compare(loads[a], loads[b]), cmp.Compare(a, b)) })
		ample[zone] = ids[:min(len(ids), candidates)]
	}
	return ample
}

// emptiest returns the place with the fewest of a cluster's members, among those that have a fit machine.
func (r vacancies) emptiest(members spread, fit func(fleet.MachineID) bool) (best fleet.Place, found bool) {
	for place, machines := range r {
		if slices.ContainsFunc(machines, fit) && (!found || cmp.Or(cmp.Compare(members.in(place), members.in(best)), cmp.Compare(place.Name(), best.Name())) < 0) {
			best, found = place, true
		}
	}
	return best, found
}
