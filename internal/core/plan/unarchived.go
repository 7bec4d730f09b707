package plan

import (
	"math"

	"requorum/internal/core/fleet"
)

// A new member's log begins at its copy of the database, and a new mirror's at the members' floors. So the copies
// that they replace may be the last with some entries, and those stay until the store has them (rule 18).

// Archiving is what the agents have said of a cluster's archive. The zero value is that of a cluster with none.
type Archiving struct {
	On bool
	// Through is the last entry that the store is known to have with all before it. It is zero while there is a gap.
	Through fleet.Index
	// Late is set if the store has been behind for longer than a round or two.
	Late bool
}

// Spares returns the last entry that no copy need keep for the archive's sake.
func (a Archiving) Spares() fleet.Index {
	if !a.On {
		return math.MaxInt64
	}
	return a.Through
}

// Lags reports whether the archive may end before the log of some member or mirror begins.
func (a Archiving) Lags(c *fleet.Cluster) bool {
	begins := max(1, c.VotersChanged)
	for i := range c.Mirrors {
		if m := &c.Mirrors[i]; m.Awaited() && m.Of.Generation() == c.Generation {
			begins = max(begins, m.From)
		}
	}
	return a.Spares() < begins
}

// Holds reports whether a cluster's spare copies on a machine stay for the archive's sake. They give way to a lack of room.
func (a Archiving) Holds(c *fleet.Cluster, on Machine) bool {
	return a.Lags(c) && on.ID != "" && !on.Room.Disk.Short()
}

// HoldsVolume is Holds for a retired volume, which also takes one of its machine's places.
func (a Archiving) HoldsVolume(c *fleet.Cluster, r fleet.Retired, on Machine) bool {
	return !c.Deleting && !r.Deleting && !r.Fresh && on.Volumes < on.Capacity && a.Holds(c, on)
}

// keepsForArchive returns the entry after which a new copy of the log on a machine must begin, for the archive's sake.
func (p *planner) keepsForArchive(on fleet.MachineID) fleet.Index {
	if p.Machines[on].Room.Disk.Short() {
		return Archiving{}.Spares()
	}
	return p.Archiving.Spares()
}

// storeNeeds reports whether a mirror that no member uses may be all that leads from the store to the others.
func (p *planner) storeNeeds(mirror fleet.Mirror) bool {
	return p.AwaitsBase || p.Archiving.Holds(&p.next, p.Machines[mirror.Keeper])
}

// takesBacklog reports whether a new mirror is being sent so much that it may come into force long after the other.
// A generation that opened meanwhile would not outlive its voter and that other.
func (p *planner) takesBacklog(mirror fleet.Mirror) bool {
	const long = 1 << 20
	s := p.status(mirror)
	return !s.Aligned && s.Sending >= long && !p.late(mirror) && !p.Machines[mirror.Keeper].Suspect && !p.broken(mirror)
}
