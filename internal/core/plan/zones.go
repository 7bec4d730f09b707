package plan

import (
	"iter"
	"maps"
	"slices"

	"requorum/internal/core/fleet"
)

// stride is a prime above any zone's size, so steps of it reach each machine once.
const stride = 1_000_003

// Zones indexes the machines, so that placing a member takes no longer in a large fleet.
type Zones map[fleet.Zone]*zone

type zone struct {
	machines []fleet.MachineID
	// overdue says for each whether it is silent or suspect.
	overdue []bool
	// missed counts those that are.
	missed int
	// room is set if any of them has some, well if any of those is in a place that is, and live if any is heard.
	room, well, live bool
}

// Add indexes a machine. Adding them in the same order each time keeps the choices steady.
func (zs Zones) Add(m Machine) {
	z := zs[m.Zone]
	if z == nil {
		z = new(zone)
		zs[m.Zone] = z
	}
	z.overdue = append(z.overdue, m.overdue())
	if m.overdue() {
		z.missed++
	}
	z.well = z.well || m.wellWithRoom()
	z.machines, z.room, z.live = append(z.machines, m.ID), z.room || m.hasRoom(), z.live || !m.Silent
}

// dying reports whether most of its machines are overdue.
func (z *zone) dying() bool { return z != nil && 2*z.missed > len(z.machines) }

// has reports whether the text names a zone.
func (zs Zones) has(text string) bool {
	for name := range zs {
		if name.Place().Is(text) {
			return true
		}
	}
	return false
}

func (p *planner) zones() Zones {
	if p.Zones == nil {
		return zonesOf(p.Machines)
	}
	return p.Zones
}

func zonesOf(machines map[fleet.MachineID]Machine) Zones {
	zs := Zones{}
	for _, id := range slices.Sorted(maps.Keys(machines)) {
		zs.Add(machines[id])
	}
	return zs
}

// walk visits the machines, from a place that is the volume's own. Leaving out the overdue here spares a
// look-up for each machine of a zone that has died.
func (z *zone) walk(v fleet.VolumeID, overdueToo bool) iter.Seq[fleet.MachineID] {
	return func(yield func(fleet.MachineID) bool) {
		first := hash(string(v.Short()))
		for i := range z.machines {
			if at := (first + i*stride) % len(z.machines); (overdueToo || !z.overdue[at]) && !yield(z.machines[at]) {
				return
			}
		}
	}
}
