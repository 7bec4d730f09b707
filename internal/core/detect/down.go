package detect

import (
	"maps"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// A rack or zone is down while most operators find it silent. That verdict starts all that would otherwise wait for a time-out.

// An operator repeats what it finds silent every RepeatEvery, and that counts for findingLife.
const RepeatEvery, findingLife = Beat / 2, 2 * Beat

// findings has the places that each operator finds silent.
type findings struct {
	own, falling []fleet.Place
	hushed       bool
	others       map[fleet.OperatorID]finding
}

type finding struct {
	paths []string
	at    time.Time
}

func (f finding) has(path string, now time.Time) bool {
	_, found := slices.BinarySearch(f.paths, path)
	return found && now.Sub(f.at) < findingLife
}

// agreeOn returns the other operators that find a place silent.
func (f *findings) agreeOn(place fleet.Place, now time.Time) (voters []fleet.OperatorID) {
	path := place.Path()
	for id, other := range f.others {
		if other.has(path, now) {
			voters = append(voters, id)
		}
	}
	return voters
}

// Down has the racks and zones that are. It is replaced, never changed.
type Down map[fleet.Place]bool

// Paths names them, in order.
func (d Down) Paths() []string { return pathsOf(slices.Collect(maps.Keys(d))) }

// TakeFinding takes what another operator's Listen returned.
func (j *Judge) TakeFinding(of fleet.OperatorID, silent []string, now time.Time) {
	j.listening.Lock()
	defer j.listening.Unlock()
	j.findings.others[of] = finding{silent, now}
}

// Falling returns the places that the last Listen first found silent for nearly long enough. It is nil if there are none.
func (j *Judge) Falling() (places Down) {
	j.listening.Lock()
	defer j.listening.Unlock()
	if len(j.findings.falling) > 0 {
		places = Down{}
	}
	for _, place := range j.findings.falling {
		places[place] = true
	}
	return places
}

// Down is the verdict of the last Agree.
func (j *Judge) Down() Down { return *j.down.Load() }

// Agree takes a place for down if this judge finds it silent, and with it most of so many operators. The machines of one
// that has just fallen are suspect from the next Sweep on, until each is heard again.
func (j *Judge) Agree(now time.Time, operators int) (fallen Down) {
	j.listening.Lock()
	defer j.listening.Unlock()
	was := j.Down()
	if len(was)+len(j.findings.own) == 0 {
		return nil
	}
	var agreeing []fleet.OperatorID
	down, fallen := Down{}, Down{}
	for _, place := range j.findings.own {
		voters := j.findings.agreeOn(place, now)
		if 1+len(voters) < fleet.Majority(operators) {
			continue
		}
		down[place], agreeing = true, append(agreeing, voters...)
		if !was[place] {
			fallen[place] = true
		}
	}
	for _, p := range j.beats.places {
		if fallen[p.place] {
			j.miss(p.machines, p.heard, now)
		}
	}
	slices.Sort(agreeing)
	j.agreeing.Store(new(slices.Compact(agreeing)))
	j.down.Store(&down)
	return fallen
}

// miss makes suspects of machines that fell silent at that time.
func (j *Judge) miss(machines []*entry, fell, now time.Time) {
	j.sweeping.Lock()
	defer j.sweeping.Unlock()
	for _, m := range machines {
		m.Lock()
		m.missed, m.fell, m.skipUntil, m.sparedUntil = now, fell, time.Time{}, time.Time{}
		if !m.judged.After(m.heard) {
			m.judged = now
		}
		m.Unlock()
	}
}

// WordFor returns what a cluster's members are to be told, given which machines are down.
func WordFor(c *fleet.Cluster, down func(fleet.MachineID) bool) (word message.Down) {
	for i := range c.Members {
		if m := &c.Members[i]; down(m.Machine) {
			word.Members = append(word.Members, m.ID)
		}
	}
	for i := range c.Mirrors {
		if m := &c.Mirrors[i]; m.Of.Generation() == c.Generation && down(m.Keeper) {
			word.Keepers = append(word.Keepers, m.Keeper)
		}
	}
	return word
}

// Of is WordFor the machines in these places.
func (d Down) Of(c *fleet.Cluster, site func(fleet.MachineID) fleet.Site) message.Down {
	return WordFor(c, func(id fleet.MachineID) bool { return d[site(id).RackPlace()] })
}

// Absence is what one operator knows of another's.
type Absence struct {
	// Zone is the other's, if that is known.
	Zone fleet.Zone
	// Unheard is how long it has not answered, and SinceVerdict how long ago a place last fell.
	Unheard, SinceVerdict time.Duration
	// Agrees is set if its own finding is part of the verdict.
	Agrees bool
}

// Took reports whether the other operator fell with a place. Unless its whole zone did, it must have fallen silent before
// the verdict and have had no part in it, since the work that a verdict brings can make any operator too busy to answer.
func (d Down) Took(a Absence) bool {
	if len(d) == 0 || a.Unheard < overdue {
		return false
	}
	if a.Zone != "" && d[a.Zone.Place()] {
		return true
	}
	return !a.Agrees && a.Unheard-a.SinceVerdict >= overdue && (a.Zone == "" || d.Touches(a.Zone))
}

// MayTake is Took for places that are only in doubt, with SinceVerdict counted from that. The operator has then gone
// unheard for a little less than they have. It is enough to begin an election in the ledger, which takes a majority anyway.
func (d Down) MayTake(a Absence) bool {
	return len(d) > 0 && a.SinceVerdict < Beat && a.Unheard >= punctual && (a.Zone == "" || d.Touches(a.Zone))
}

// Touches reports whether any of the racks is in a zone.
func (d Down) Touches(zone fleet.Zone) bool {
	for place := range d {
		if place.IsRackOf(zone) {
			return true
		}
	}
	return false
}

// Agreeing returns the other operators that had a part in the verdict of the last Agree.
func (j *Judge) Agreeing() []fleet.OperatorID { return *j.agreeing.Load() }

// Witnesses returns the other operators that find all of those places silent.
func (j *Judge) Witnesses(of Down, now time.Time) (ids []fleet.OperatorID) {
	j.listening.Lock()
	defer j.listening.Unlock()
	paths := of.Paths()
	for id, other := range j.findings.others {
		if !slices.ContainsFunc(paths, func(path string) bool { return !other.has(path, now) }) {
			ids = append(ids, id)
		}
	}
	return ids
}
