package plan

import (
	"iter"
	"maps"
	"slices"

	"requorum/internal/fleet"
)

// stride is a prime above any zone's size, so steps of it reach each machine once.
const stride = 1_000_003

// Zones indexes the machines, so that placing a member takes no longer in a large fleet.
type Zones map[string]*zone

type zone struct {
	machines []fleet.MachineID
	// room is set if any of them has some.
	room bool
}

// Add indexes a machine. Adding them in the same order each time keeps the choices steady.
func (zs Zones) Add(m Machine) {
	z := zs[m.Zone]
	if z == nil {
		z = new(zone)
		zs[m.Zone] = z
	}
	z.machines, z.room = append(z.machines, m.ID), z.room || m.hasRoom()
}

func zonesOf(machines map[fleet.MachineID]Machine) Zones {
	zs := Zones{}
	for _, id := range slices.Sorted(maps.Keys(machines)) {
		zs.Add(machines[id])
	}
	return zs
}

// walk visits every machine, from a place that is the volume's own.
func (z *zone) walk(v fleet.VolumeID) iter.Seq[fleet.MachineID] {
	return func(yield func(fleet.MachineID) bool) {
		first := hash(string(v))
		for i := range z.machines {
			if !yield(z.machines[(first+i*stride)%len(z.machines)]) {
				return
			}
		}
	}
}
