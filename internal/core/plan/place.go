package plan

import (
	"cmp"
	"hash/fnv"
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
	"requorum/internal/core/scheduling"
)

// scatter blurs the machines' loads by up to this many volumes. Hundreds of clusters choose from one
// stale view of the loads, and would otherwise all pick the emptiest machine.
const scatter = 8

// candidates is how many of a zone's machines, all as well spread as can be, are compared by load. Large copies go by exact
// bytes, which nothing blurs. They compare fewer, or all would pick the same machine (journal/decisions/placing-by-bytes.md).
const candidates, candidatesIfLarge = 32, 8

// bring takes a member's volume one step toward being placed on a live machine. It is attached where
// the member will next run, so that one move serves both the testimony and the start.
func (p *planner) bring(m fleet.Member, class admission.Class) {
	s := p.Volumes[m.Volume]
	verb, to := scheduling.Verb(""), s.Where.Machine
	switch {
	case s.Moving != nil || s.placed():
	case p.uncreated(m) && p.settlesSeat(m):
		verb = scheduling.Create
		to = p.settledSeat(m)
	case m.Fresh && s.Where.Version == 0:
		verb = scheduling.Create
		to = p.destination(m)
		// With the choice on record, operators that race don't each spread the new members their own way.
		if kept := p.next.Member(m.Volume); kept != nil && kept.Seat == "" {
			kept.Seat = to
		}
	case s.Where.Status != scheduling.Available:
	case s.Where.Machine == "":
		verb = scheduling.Attach
		to = p.destination(m)
	case s.atHand():
		verb = scheduling.Start
	case p.silent(m.Volume):
		next := p.choose(m)
		if next != "" {
			verb = scheduling.Detach
		}
	}
	if verb == "" || to == "" {
		return
	}
	step := Step{Schedule: verb, Machine: to}
	if verb == scheduling.Create || verb == scheduling.Attach {
		step.Apart = p.elsewhere(m, to)
	}
	p.do(m.Volume, class, step)
}

// elsewhere lists the other members that, as far as this operator knows, are not on a machine or bound for it.
func (p *planner) elsewhere(m fleet.Member, id fleet.MachineID) (volumes []fleet.VolumeID) {
	for _, other := range p.next.Members {
		if other.Volume != m.Volume && p.boundFor(other.Volume) != id && p.Volumes[other.Volume].Where.Machine != id {
			volumes = append(volumes, other.Volume)
		}
	}
	return volumes
}

// boundFor is the machine that a volume is on its way to, or else on.
func (p *planner) boundFor(v fleet.VolumeID) fleet.MachineID {
	s := p.Volumes[v]
	if s.Moving != nil && s.Moving.Verb != scheduling.Detach {
		return s.Moving.Machine
	}
	return cmp.Or(p.bound[v], s.Where.Machine)
}

// silent reports whether nothing is heard from the machine that has the volume.
func (p *planner) silent(v fleet.VolumeID) bool {
	s := p.Volumes[v]
	return s.Agent == nil && !s.BadCertificate && p.Machines[s.Where.Machine].Silent
}

// gone reports whether the scheduler has said that the volume no longer exists.
func (p *planner) gone(v fleet.VolumeID) bool {
	s := p.Volumes[v]
	return s.Where.Status == scheduling.Gone && !s.atHand()
}

// absence holds while the scheduler puts a volume on a machine that is without it.
// An older word proves nothing: the volume may have moved in a call whose reply was lost. Nor does the first
// word of a scheduler that is back, which may have that call still to finish.
func (p *planner) absence(v fleet.VolumeID) watch {
	s := p.Volumes[v]
	absent := s.Agent != nil && !s.Agent.Mounted && s.Moving == nil
	return p.watchOf(unmounted, v, absent && !s.WhereDoubted, absentGrace+s.WhereAge)
}

// movable reports whether a volume that no agent answers for could be brought to one.
func (p *planner) movable(v fleet.VolumeID) bool {
	s := p.Volumes[v]
	if s.Where.Local && p.silent(v) { // its machine may have said that it will be back, but nothing can fetch it
		return false
	}
	missing := p.lasted(p.absence(v))
	// One that is tied to a zone where no machine could take it is as good as out of reach.
	home, tied := p.zones()[s.Where.Zone]
	if tied && s.Where.Zone != "" && !home.room && s.Moving == nil && (s.Where.Machine == "" || p.silent(v)) {
		return false
	}
	return !s.atHand() && !missing && s.Where.Status != scheduling.Unreachable && !p.gone(v)
}

// progress ranks a volume by how soon it could run: lower is sooner.
func (p *planner) progress(v fleet.VolumeID) int {
	s := p.Volumes[v]
	ranks := []bool{s.placed(), s.atHand(), s.Moving != nil && s.Moving.Verb == scheduling.Attach, s.Where.Machine == "", s.Moving != nil, true}
	return slices.Index(ranks, true)
}

// choose picks a live machine for a member: where it is wanted, else the zone and then the rack with
// the fewest of its cluster's members, and never a machine that has another, or lacks the bytes. It may find none.
func (p *planner) choose(m fleet.Member) fleet.MachineID {
	taken, asks := p.neighbours(m), p.demandOf(m)
	only := p.Volumes[m.Volume].Where.Zone
	var best fleet.MachineID
	var bestCost cost
	// Two members on one machine are better than a cluster that stays down. One moves on later.
	mayShare := !m.Fresh && p.Cluster.Phase != fleet.Opening && p.quorum() == nil || p.next.HasRetired(m.Volume) // which is only read
	due, regrowing := p.deadlineFor(m), p.regrowing()
	wantsZone := m.Want != "" && p.zones().has(m.Want)
	for name, zone := range p.zones() {
		if !zone.room || only != "" && only != name {
			continue
		}
		ideal := 0
		for id := range zone.walk(m.Volume, true) {
			machine := p.machineFor(m, id)
			// A zone's machines fall silent one by one, and a volume that is tied to it must not be detached for the last.
			if !machine.takes(asks) || only != "" && machine.Suspect {
				continue
			}
			site := machine.Site()
			c := taken.cost(site, machine.Volumes+machine.Room.Load()+jitter(m.Volume, id))
			if c.sharing > 0 && !mayShare {
				continue
			}
			// A worse spread is better than a member that can't keep up, and rebalancing mends it later.
			setbacks, unwanted := p.setbacksAt(site, false), m.Want != "" && !site.In(m.Want)
			if machine.Failing || !machine.Room.HasMemory(asks.Need) {
				setbacks++
			}
			c.late = due.lateness(machine, asks)
			if asks.Large() && p.Booked[id].sends {
				c.sends++
			}
			if !machine.Room.Fits(asks.Need, room.Regrowth) { // the copy would take some of the reserve
				setbacks++
			}
			c.against = 2 * setbacks
			if unwanted {
				c.against++
			}
			if !machine.wellWithRoom() {
				c.unwell++
			}
			if m.Fresh && p.gaveUpOn(id) || machine.Pace.Slow {
				c.doubt += 2
			}
			// Other members take what room is left on those machines, and a large copy must go by bytes.
			if machine.Unsteady && regrowing && !asks.Large() {
				c.doubt++
			}
			if best == "" || cmp.Or(c.compare(bestCost), cmp.Compare(id, best)) < 0 {
				best, bestCost = id, c
			}
			// No other machine in the zone can beat such a one, except by its load.
			if (!unwanted || wantsZone) && c.sharing+c.unwell+setbacks+c.inRack+c.doubt == 0 {
				ideal++
				if ideal == candidates || asks.Large() && ideal == candidatesIfLarge {
					break
				}
			}
		}
	}
	if best == "" {
		p.out.Problems[m.Volume] = fleet.Refuse(fleet.NotPlaced, "no live machine has room for it")
	}
	p.bound[m.Volume] = best
	return best
}

// anyMachineBesides reports whether a machine other than a member's own will do.
func (p *planner) anyMachineBesides(m fleet.Member, willDo func(Machine) bool) bool {
	own := p.machineOf(m)
	for id, machine := range p.Machines {
		if id != own && willDo(machine) {
			return true
		}
	}
	return false
}

// gaveUpOn reports whether a machine has one of the cluster's retired volumes. What ailed that member
// may be the machine, so its successor goes elsewhere if that is as well spread.
func (p *planner) gaveUpOn(id fleet.MachineID) bool {
	return slices.ContainsFunc(p.next.Retired, func(r fleet.Retired) bool { return p.Volumes[r.Volume].Where.Machine == id })
}

// neighbours are the cluster's other members.
func (p *planner) neighbours(m fleet.Member) (taken spread) {
	for _, other := range p.next.Members {
		at := p.boundFor(other.Volume)
		machine, known := p.Machines[at]
		switch {
		case other.Volume == m.Volume:
		case !known:
			taken.wanted = append(taken.wanted, other.Want)
		case other.Evict == nil:
			taken.add(machine.Site())
		// A successor may take the machine of the stopped member that it replaces, which leaves first.
		case p.Volumes[other.Volume].Member != nil, !m.Fresh && other.Role != fleet.Joining:
			taken.places = append(taken.places, at.Place())
		}
	}
	return taken
}

func jitter(v fleet.VolumeID, m fleet.MachineID) int {
	return hash(string(m)+string(v.Short())) % scatter
}

func hash(text string) int {
	h := fnv.New64a()
	_, _ = h.Write([]byte(text)) // never fails
	return int(h.Sum64() * 0x9e3779b97f4a7c15 >> 32)
}
