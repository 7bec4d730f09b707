package detect

import (
	"cmp"
	"maps"
	"time"

	"requorum/internal/core/fleet"
)

// A verdict outlasts its evidence by up to ten minutes, and is kept only in memory. So each operator tells the others
// its own. One that has just started takes theirs over, and all go by the majority when they share the clusters.

// Ruling is an operator's verdict, with how long that still holds. It has ages, since the operators' clocks may differ.
type Ruling struct {
	// Place is the verdict on a zone or its racks.
	Place Verdict `json:"place,omitzero"`
	// Upheld is how long ago that last had evidence, and Hold is for how long it outlasts its evidence.
	Upheld time.Duration `json:"upheld,omitzero"`
	Hold   time.Duration `json:"hold,omitzero"`
	// Machines has how long ago the verdict on each sick machine last had evidence.
	Machines map[fleet.MachineID]time.Duration `json:"machines,omitempty"`
}

func (p *places) ruling(now time.Time) *Ruling {
	r := &Ruling{Machines: map[fleet.MachineID]time.Duration{}}
	if p.verdict.Health != Well {
		r.Place, r.Upheld, r.Hold = p.verdict, now.Sub(p.upheld), p.hold
	}
	for id, upheld := range p.machines {
		r.Machines[id] = now.Sub(upheld)
	}
	return r
}

// inherit takes over what another operator ruled before this one could hear it. A verdict of this one's own stands.
func (p *places) inherit(r Ruling, now time.Time) {
	if p.verdict.Health == Well && r.Place.Health != Well {
		p.verdict, p.upheld, p.hold, p.last = r.Place, now.Add(-r.Upheld), r.Hold, r.Place.Zone
		p.inherited = now
	}
	sick := sickMachines{}
	for id, age := range r.Machines {
		sick[id] = now.Add(-age)
	}
	maps.Copy(sick, p.machines)
	p.machines = sick
}

// unmeasured reports whether the verdict was taken over so lately that this operator can't yet have seen the place well.
// That must not count as evidence, or each restart would begin the verdict's time again.
func (p *places) unmeasured(now time.Time) bool {
	return now.Sub(p.inherited) < roundsKept*roundEvery
}

// MostFindSick reports whether most operators' verdicts are on that whole zone. Operators that hear each other
// all give the same answer, even while their own verdicts differ. One that tells no verdict, as in release 0.1, is not counted.
func (j *Judge) MostFindSick(zone fleet.Zone) bool {
	j.placing.Lock()
	defer j.placing.Unlock()
	told, sick := 0, 0
	own := cmp.Or(j.places.own.Ruling, new(Ruling))
	rulings := []*Ruling{own}
	for _, other := range j.places.others {
		rulings = append(rulings, other.Ruling)
	}
	for _, r := range rulings {
		if r != nil {
			told, sick = told+1, sick+count(r.Place.Of(fleet.Site{Zone: zone}) == Sick)
		}
	}
	return sick >= fleet.Majority(told)
}
