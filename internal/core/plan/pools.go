package plan

import (
	"maps"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// To a cluster, every machine outside its pool is drained. So it gets no member, mirror or standby there, and whatever
// it has there is moved, as when its spec names another pool. No other rule knows of pools.

// Grounds are the fleet's machines as the clusters of one pool see them. They are shared, and never changed.
type Grounds struct {
	Machines  map[fleet.MachineID]Machine
	Zones     Zones
	Remainder *Remainder
}

// GroundsOf returns those of a pool.
func GroundsOf(pool fleet.Pool, machines map[fleet.MachineID]Machine) Grounds {
	machines = maps.Clone(machines)
	for id, m := range machines {
		m.Drained = m.Drained || m.Pool != pool
		machines[id] = m
	}
	return Grounds{machines, zonesOf(machines), RemainderOf(machines)}
}

// leftToRecover is how many machines a recovery wants: one for its source, and one for each of two mirrors.
const leftToRecover = 3

// Weakens refuses a pool in which a cluster would outlive less than it could on all of the machines. None of those may be drained.
func Weakens(spec fleet.Spec, machines []scheduling.Machine) *fleet.Refusal {
	var pooled []scheduling.Machine
	for _, m := range machines {
		if m.Pool == spec.Pool {
			pooled = append(pooled, m)
		}
	}
	if len(pooled) < spec.Members {
		return fleet.Refuse(fleet.Mismatch, "each of the %d members of %s needs a machine of its own, and %s has %d: add some with `requorum join --pool %s`",
			spec.Members, spec.Name, spec.Pool.Phrase(), len(pooled), spec.Pool)
	}
	for _, placeOf := range []func(fleet.Site) fleet.Place{func(s fleet.Site) fleet.Place { return s.Zone.Place() }, fleet.Site.RackPlace} {
		own, all := breadthOf(pooled, placeOf, spec.Members), breadthOf(machines, placeOf, spec.Members)
		switch level := own.fullest.Level(); {
		case own.apart < all.apart:
			return fleet.Refuse(fleet.Mismatch, "in %s, the members of %s would have to share a %s more than in the rest of the fleet: add machines to the pool outside %s %s",
				spec.Pool.Phrase(), spec.Name, level, level, own.fullest.Name())
		case own.apart < spec.Members && own.left < all.left:
			return fleet.Refuse(fleet.Mismatch, "if %s %s died, %s would have %d machines left for %s to recover on, and it needs %d: add machines to the pool elsewhere",
				level, own.fullest.Name(), spec.Pool.Phrase(), own.left, spec.Name, all.left)
		}
	}
	return nil
}

// breadth is how some machines lie over the zones, or over the racks.
type breadth struct {
	// apart is how many of a cluster's members fit with no majority in one place.
	apart int
	// left is how many machines outlive the fullest place, up to leftToRecover.
	left    int
	fullest fleet.Place
}

func breadthOf(machines []scheduling.Machine, placeOf func(fleet.Site) fleet.Place, members int) (b breadth) {
	in := map[fleet.Place]int{}
	for _, m := range machines {
		place := placeOf(m.Site())
		if in[place]++; in[place] < fleet.Majority(members) {
			b.apart++
		}
		if in[place] > in[b.fullest] {
			b.fullest = place
		}
	}
	b.apart, b.left = min(b.apart, members), min(len(machines)-in[b.fullest], leftToRecover)
	return b
}
