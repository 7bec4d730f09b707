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
	others       map[fleet.OperatorID]finding
}

type finding struct {
	paths []string
	at    time.Time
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
	down, fallen := Down{}, Down{}
	for _, place := range j.findings.own {
		votes, path := 1, place.Path()
		for _, other := range j.findings.others {
			_, agrees := slices.BinarySearch(other.paths, path)
			votes += count(agrees && now.Sub(other.at) < findingLife)
		}
		if votes < fleet.Majority(operators) {
			continue
		}
		down[place] = true
		if !was[place] {
			fallen[place] = true
		}
	}
	for _, p := range j.beats.places {
		if fallen[p.place] {
			j.miss(p, now)
		}
	}
	j.down.Store(&down)
	return fallen
}

func (j *Judge) miss(p *listened, now time.Time) {
	j.sweeping.Lock()
	defer j.sweeping.Unlock()
	for _, id := range p.machines {
		m := j.entry(id)
		m.Lock()
		m.missed, m.fell, m.skipUntil, m.sparedUntil = now, p.heard, time.Time{}, time.Time{}
		m.Unlock()
	}
}

// Of returns what a cluster's members are to be told.
func (d Down) Of(c *fleet.Cluster, site func(fleet.MachineID) fleet.Site) (word message.Down) {
	for _, m := range c.Members {
		if d[site(m.Machine).RackPlace()] {
			word.Members = append(word.Members, m.ID)
		}
	}
	for _, m := range c.Mirrors {
		if m.Of.Generation() == c.Generation && d[site(m.Keeper).RackPlace()] {
			word.Keepers = append(word.Keepers, m.Keeper)
		}
	}
	return word
}

// OperatorDown reports whether an operator that has gone unheard for so long fell with a place, so long ago. It need not be
// known to be in that place: it will do that it fell silent before the verdict. Later on, any operator may be too busy to answer.
func OperatorDown(unheard, sinceVerdict time.Duration, inPlace bool) bool {
	return unheard >= overdue && (inPlace || unheard-sinceVerdict >= overdue)
}
