package plan

import (
	"cmp"
	"hash/fnv"
	"slices"

	"requorum/internal/admission"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

// scatter blurs the machines' loads by up to this many volumes. Hundreds of clusters choose from one
// stale view of the loads, and would otherwise all pick the emptiest machine.
const scatter = 8

// candidates is how many of a zone's machines, all as well spread as can be, are compared by load.
const candidates = 32

// bring takes a member's volume one step toward being placed on a live machine. It is attached where
// the member will next run, so that one move serves both the testimony and the start.
func (p *planner) bring(m fleet.Member, class admission.Class) {
	s := p.Volumes[m.Volume]
	verb, to := orchestrator.Verb(""), s.Where.Machine
	switch {
	case s.Moving != nil || s.placed():
	case m.Fresh && s.Where.Version == 0:
		verb, to = orchestrator.Create, p.destination(m)
	case s.Where.Status != orchestrator.Available:
	case s.Where.Machine == "":
		verb, to = orchestrator.Attach, p.destination(m)
	case s.atHand():
		verb = orchestrator.Start
	case p.silent(m.Volume) && p.choose(m) != "":
		verb = orchestrator.Detach
	}
	if verb != "" && to != "" {
		p.do(m.Volume, class, Step{Schedule: verb, Machine: to})
	}
}

// silent reports whether nothing is heard from the machine that has the volume.
func (p *planner) silent(v fleet.VolumeID) bool {
	s := p.Volumes[v]
	return s.Agent == nil && !s.BadCertificate && p.Machines[s.Where.Machine].Silent
}

// gone reports whether the volume no longer exists.
func (p *planner) gone(v fleet.VolumeID) bool {
	s := p.Volumes[v]
	missing := s.Where.Status == orchestrator.Gone && !s.atHand()
	return missing && s.Where.Version != 0 || p.lasted("gone", v, missing, absentGrace)
}

// movable reports whether a volume that no agent answers for could be brought to one.
func (p *planner) movable(v fleet.VolumeID) bool {
	s := p.Volumes[v]
	unmounted := p.lasted("unmounted", v, s.Agent != nil && !s.Agent.Mounted && s.Moving == nil, absentGrace)
	return !s.atHand() && !unmounted && s.Where.Status != orchestrator.Unreachable && !p.gone(v)
}

// progress ranks a volume by how soon it could run: lower is sooner.
func (p *planner) progress(v fleet.VolumeID) int {
	s := p.Volumes[v]
	ranks := []bool{s.placed(), s.atHand(), s.Moving != nil && s.Moving.Verb == orchestrator.Attach, s.Where.Machine == "", s.Moving != nil, true}
	return slices.Index(ranks, true)
}

// choose picks a live machine for a member: where it is wanted, else the zone and then the rack with
// the fewest of its cluster's members, and never a machine that has another. It may find none.
func (p *planner) choose(m fleet.Member) fleet.MachineID {
	taken := p.neighbours(m)
	only := p.Volumes[m.Volume].Where.Zone
	var best fleet.MachineID
	var bestCost [5]int
	// Two members on one machine are better than a cluster that stays down. One moves on later.
	mayShare := !m.Fresh && p.Cluster.Phase != fleet.Opening && p.quorum() == nil
	if p.Zones == nil {
		p.Zones = zonesOf(p.Machines)
	}
	for name, zone := range p.Zones {
		if !zone.room || only != "" && only != name {
			continue
		}
		ideal := 0
		for id := range zone.walk(m.Volume) {
			machine := p.Machines[id]
			if !machine.hasRoom() || taken[string(id)] > 0 && !mayShare {
				continue
			}
			cost := [5]int{0, taken[machine.Zone], taken[machine.Rack], 0, machine.Volumes + jitter(m.Volume, id)}
			unwanted := m.Want != "" && !machine.In(m.Want)
			if unwanted {
				cost[0] = 1
			}
			cost[0] += 2 * taken[string(id)]
			if m.Fresh && p.gaveUpOn(id) {
				cost[3] = 1
			}
			if best == "" || cmp.Or(slices.Compare(cost[:], bestCost[:]), cmp.Compare(id, best)) < 0 {
				best, bestCost = id, cost
			}
			// No other machine in the zone can beat such a one, except by its load.
			if (!unwanted || p.Zones[m.Want] != nil) && taken[string(id)]+cost[2]+cost[3] == 0 {
				if ideal++; ideal == candidates {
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

// gaveUpOn reports whether a machine has one of the cluster's retired volumes. What ailed that member
// may be the machine, so its successor goes elsewhere if that is as well spread.
func (p *planner) gaveUpOn(id fleet.MachineID) bool {
	return slices.ContainsFunc(p.next.Retired, func(r fleet.Retired) bool { return p.Volumes[r.Volume].Where.Machine == id })
}

// neighbours counts the cluster's other members in each machine, rack and zone.
func (p *planner) neighbours(m fleet.Member) map[string]int {
	taken := map[string]int{}
	for _, other := range p.next.Members {
		s := p.Volumes[other.Volume]
		at := cmp.Or(p.bound[other.Volume], s.Where.Machine)
		if s.Moving != nil && s.Moving.Verb != orchestrator.Detach {
			at = s.Moving.Machine
		}
		machine, known := p.Machines[at]
		switch {
		case other.Volume == m.Volume:
		case !known:
			taken[other.Want]++
		case other.Evict == nil:
			taken[machine.Zone]++
			taken[machine.Rack]++
			taken[string(at)]++
		case p.Volumes[other.Volume].Member != nil:
			taken[string(at)]++
		}
	}
	return taken
}

func jitter(v fleet.VolumeID, m fleet.MachineID) int { return hash(string(m)+string(v)) % scatter }

func hash(text string) int {
	h := fnv.New64a()
	_, _ = h.Write([]byte(text)) // never fails
	return int(h.Sum64() * 0x9e3779b97f4a7c15 >> 32)
}
