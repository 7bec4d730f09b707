package plan

import (
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// Detachable reports whether a volume that is kept is on a drained machine, and can leave it.
func Detachable(r fleet.Retired, where scheduling.Volume, on Machine) bool {
	return r.Keep && on.Drained && where.Status == scheduling.Available && !where.Local
}

// Unwatched reports whether a kept volume with another cluster's data is on no machine. Only an agent could
// show, once that cluster is deleted, that the volume may go too.
func Unwatched(r fleet.Retired, where scheduling.Volume) bool {
	return r.Foreign && where.Status == scheduling.Available && where.Machine == ""
}

// detachKept takes kept volumes off drained machines. Nothing runs on them, and whatever reads one attaches it again.
func (p *planner) detachKept() {
	if p.out.Verdict != None && p.out.Verdict != Repair || p.Cluster.Deleting || p.Cluster.Dispute != "" {
		return // a recovery or a person may be reading them
	}
	for i, r := range p.next.Retired {
		if !p.Cluster.HasRetired(r.Volume) {
			continue
		}
		s := p.Volumes[r.Volume]
		busy := s.Moving != nil || slices.ContainsFunc(p.out.Steps, func(step Step) bool { return step.Volume == r.Volume }) // as with its seal
		if Detachable(r, s.Where, p.Machines[s.Where.Machine]) && !busy && (s.Agent != nil || p.silent(r.Volume)) {
			p.do(r.Volume, admission.Background, Step{Schedule: scheduling.Detach, Machine: s.Where.Machine, Unused: true})
			p.next.Retired[i].Foreign = r.Foreign || p.anothers(r.Volume) != ""
		} else if Unwatched(r, s.Where) && !busy {
			p.bring(fleet.Member{Volume: r.Volume}, admission.Background)
		}
	}
}

// Undrainable returns a cluster that can't get off the drained machines, however the others are moved,
// or nothing. A member on a silent machine needs a new place whether that is drained or not, and is left out.
func Undrainable(clusters []fleet.Cluster, machines []Machine) fleet.ClusterName {
	e := evacuation{guests: map[fleet.MachineID][]*fleet.Cluster{}}
	emptied := map[fleet.MachineID]bool{}
	for _, m := range machines {
		emptied[m.ID] = m.Drained && !m.Silent
		if m.hasRoom() {
			e.hosts = append(e.hosts, m)
		}
	}
	for i, c := range clusters {
		staying, leaving := 0, 0
		for _, m := range c.Members {
			if emptied[m.Machine] {
				leaving++
			} else if m.Machine != "" && m.Evict == nil {
				staying++
			}
		}
		// One whose replacement has a place already needs no other.
		for range min(leaving, c.Spec.Members-staying) {
			if !c.Deleting && !e.place(&clusters[i], map[fleet.MachineID]bool{}) {
				return c.Spec.Name
			}
		}
	}
	return ""
}

// evacuation is a bipartite matching of the members that must move to the room on other machines.
type evacuation struct {
	hosts  []Machine
	guests map[fleet.MachineID][]*fleet.Cluster
}

// place finds a machine for one more member of the cluster, if need be by sending a guest there elsewhere.
func (e evacuation) place(c *fleet.Cluster, tried map[fleet.MachineID]bool) bool {
	fits := func(host Machine) bool {
		return !tried[host.ID] && !slices.Contains(e.guests[host.ID], c) &&
			!slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return m.Machine == host.ID && m.Evict == nil })
	}
	for _, host := range e.hosts {
		if host.Volumes+len(e.guests[host.ID]) < host.Capacity && fits(host) {
			e.guests[host.ID] = append(e.guests[host.ID], c)
			return true
		}
	}
	for _, host := range e.hosts {
		if !fits(host) {
			continue
		}
		tried[host.ID] = true
		for i, guest := range e.guests[host.ID] {
			if e.place(guest, tried) {
				e.guests[host.ID][i] = c
				return true
			}
		}
	}
	return false
}
