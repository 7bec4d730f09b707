package detect

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

const (
	// viewLife is how long another operator's view counts. One in a sick zone hears the others seldom.
	viewLife = 2 * Grace
	// A verdict outlasts its evidence by firstHold, and by twice as long after each relapse. One that comes
	// over longestHold after the last has ended is no relapse.
	firstHold, longestHold = 30 * Timeout, 600 * Timeout
	// A zone is failing once it has lost two racks within lostLately, with one in lostShare of its machines.
	lostLately, lostShare = 600 * Timeout, 12
)

// Health is how a rack or zone fares. Whether its machines are silent is another matter.
type Health string

// The healths.
const (
	Well Health = ""
	// Failing is a zone that is losing its racks. Leaders and mirrors leave it, and it gets no new member.
	Failing Health = "failing"
	// Sick is a place whose network loses or delays packets. A cluster that can do without it takes it for dead.
	Sick Health = "sick"
	// Maintained is no verdict, but a person's word. It is left as a failing zone is, and its members are waited for.
	Maintained Health = "maintenance"
)

// Verdict is the one zone, or the racks of one, that is not well. The zero value says that all are.
type Verdict struct {
	Health Health     `json:"health"`
	Zone   fleet.Zone `json:"zone"`
	// Racks is empty if the verdict is on the whole zone.
	Racks []fleet.Rack `json:"racks,omitempty"`
	// Machines are sick by themselves, wherever they are.
	Machines []fleet.MachineID `json:"machines,omitempty"`
}

// Of returns the health of a machine's place.
func (v Verdict) Of(s fleet.Site) Health {
	if slices.Contains(v.Machines, s.Machine) {
		return Sick
	}
	if s.Zone == v.Zone && (len(v.Racks) == 0 || slices.Contains(v.Racks, s.Rack)) {
		return v.Health
	}
	return Well
}

func (v Verdict) equal(w Verdict) bool {
	return v.Health == w.Health && v.Zone == w.Zone && slices.Equal(v.Racks, w.Racks) && slices.Equal(v.Machines, w.Machines)
}

// covers reports whether v says all that w does.
func (v Verdict) covers(w Verdict) bool {
	whole := len(v.Racks) == 0
	return v.Zone == w.Zone && (v.Health == w.Health || v.Health == Sick) &&
		(whole || len(w.Racks) > 0 && !slices.ContainsFunc(w.Racks, func(r fleet.Rack) bool { return !slices.Contains(v.Racks, r) }))
}

// places is what a judge knows of racks and zones.
type places struct {
	paths
	own     View
	rounded time.Time
	others  map[fleet.OperatorID]heardView
	// mutualSince is when two zones began to accuse each other.
	mutualSince time.Time
	// lost has when each silent rack fell so.
	lost map[fleet.Place]time.Time

	machines sickMachines
	verdict  Verdict
	// upheld is when the verdict last had evidence, and hold is how long it outlasts that.
	upheld time.Time
	hold   time.Duration
	// last is the zone of the latest verdict, even one that has ended.
	last fleet.Zone
	// met has the operators that have been heard since this one started, and inherited is when it took a verdict over from one.
	met       map[fleet.OperatorID]bool
	inherited time.Time
}

type heardView struct {
	View
	at time.Time
}

// rack has the machines of one.
type rack struct {
	zone         fleet.Zone
	live, silent []fleet.Site
	// late are those that have lately both missed a report and been heard.
	late []fleet.MachineID
	// heard is set if any of them reports in time, known if any ever did, and unsuspected if any is no worse than late.
	heard, known, unsuspected bool
}

// Sampled returns the machines whose echoes the judge wants.
func (j *Judge) Sampled() []fleet.MachineID {
	j.placing.Lock()
	defer j.placing.Unlock()
	return slices.Sorted(maps.Keys(j.places.to))
}

// Echoed takes an echo, and returns the wait before that machine's next.
func (j *Judge) Echoed(id fleet.MachineID, e Echo) time.Duration {
	j.placing.Lock()
	defer j.placing.Unlock()
	return j.places.take(id, e)
}

// View is this judge's own, for the others.
func (j *Judge) View() View {
	j.placing.Lock()
	defer j.placing.Unlock()
	return j.places.own
}

// BadEchoes says for each sampled machine under the verdict how many of its echoes were, round by round with the latest first.
func (j *Judge) BadEchoes() map[fleet.MachineID][]string {
	j.placing.Lock()
	defer j.placing.Unlock()
	all := map[fleet.MachineID][]string{}
	for id, p := range j.places.to {
		for _, round := range p.tally {
			if round.all > 0 && j.Verdict().Of(p.site) != Well {
				all[id] = append(all[id], fmt.Sprintf("%d/%d", round.bad, round.all))
			}
		}
	}
	return all
}

// TakeView takes another operator's.
func (j *Judge) TakeView(of fleet.OperatorID, v View, now time.Time) {
	j.placing.Lock()
	defer j.placing.Unlock()
	p := &j.places
	if !p.met[of] && v.Ruling != nil {
		p.inherit(*v.Ruling, now)
	}
	p.others[of], p.met[of] = heardView{v, now}, true
}

// Verdict is that of the last Weigh.
func (j *Judge) Verdict() Verdict { return *j.verdict.Load() }

// Weigh judges the racks and zones of those machines, for an operator in a zone, and reports whether the verdict
// has changed. It is due every Beat, and when a machine falls silent.
func (j *Judge) Weigh(now time.Time, self fleet.OperatorID, from fleet.Zone, sites []fleet.Site) (changed bool) {
	racks := j.racksOf(now, sites)
	j.chooseBeaters(now, racks)
	j.placing.Lock()
	defer j.placing.Unlock()
	p := &j.places
	if now.Sub(p.rounded) > roundEvery-Beat/2 {
		p.own, p.rounded = p.endRound(from), now
		p.sample(self, racks, p.machines)
	}
	was, found := j.Verdict(), p.sick(now)
	failing, sure := p.failing(now, racks)
	if found.Health == Well && sure {
		found = failing
	}
	p.rule(now, found)
	verdict := p.verdict
	if verdict.Health == Well {
		verdict = failing // which is not held, if its rack is heard again
	}
	p.machines = p.machines.after(now, p.views(), &p.paths, verdict)
	verdict.Machines = slices.Sorted(maps.Keys(p.machines))
	j.verdict.Store(&verdict)
	p.own.Ruling = p.ruling(now)
	if verdict.Health == Sick && was.Health != Sick || len(verdict.Machines) > len(was.Machines) {
		j.lateness.Store(new(lateness)) // it was the place's, and not this operator's
	}
	return !verdict.equal(was)
}

// racksOf also notes where each machine is.
func (j *Judge) racksOf(now time.Time, sites []fleet.Site) map[fleet.Place]*rack {
	racks := map[fleet.Place]*rack{}
	for _, site := range sites {
		r := racks[site.RackPlace()]
		if r == nil {
			r = &rack{zone: site.Zone}
			racks[site.RackPlace()] = r
		}
		m := j.entry(site.Machine)
		m.Lock()
		m.site, r.heard, r.known = site, r.heard || m.state == Heard && !m.heard.IsZero(), r.known || !m.heard.IsZero()
		r.unsuspected = r.unsuspected || m.state < Suspect
		if m.state == Silent {
			r.silent = append(r.silent, site)
		} else {
			r.live = append(r.live, site)
		}
		if now.Sub(m.heard) < lateLately && now.Sub(m.missed) < lateLately {
			r.late = append(r.late, site.Machine)
		}
		m.Unlock()
	}
	return racks
}

// rule makes a finding the verdict, or lets the last one run out.
func (p *places) rule(now time.Time, found Verdict) {
	since := now.Sub(p.upheld)
	holds := p.verdict.Health != Well && since < p.hold
	switch {
	case found.Health == Well:
		if !holds {
			p.verdict = Verdict{}
		}
	case found.equal(p.verdict):
		p.upheld = now
	case holds && (p.verdict.covers(found) || p.verdict.Health == Sick && found.Health == Failing):
	default:
		if found.Zone != p.last || since > p.hold+longestHold {
			p.hold = firstHold
		} else if p.verdict.Health == Well {
			p.hold = min(2*p.hold, longestHold)
		}
		p.verdict, p.upheld, p.last = found, now, found.Zone
	}
}

// views has this judge's own first.
func (p *places) views() []View {
	views := []View{p.own}
	for _, id := range slices.Sorted(maps.Keys(p.others)) {
		views = append(views, p.others[id].View)
	}
	return views
}

// sick returns the place that the operators' views accuse, if there is just one.
func (p *places) sick(now time.Time) Verdict {
	maps.DeleteFunc(p.others, func(_ fleet.OperatorID, v heardView) bool { return now.Sub(v.at) > viewLife })
	// From inside a sick zone, any other may look worst for a while.
	views := slices.DeleteFunc(p.views(), func(v View) bool { return p.verdict.Of(fleet.Site{Zone: v.From}) == Sick })
	zones, mutual := accused(views), feud(views)
	if mutual == "" {
		p.mutualSince = time.Time{}
	} else {
		p.mutualSince = cmp.Or(p.mutualSince, now)
	}
	racks := accusedRacks(views)
	switch v := p.verdict; {
	case len(zones) == 1:
		return Verdict{Health: Sick, Zone: zones[0]}
	case v.Health == Sick && !racks.covers(v) && !p.unmeasured(now) && !p.mended(v, views):
		return v
	// A zone that is falling sick can look like that for a round or two.
	case mutual != "" && now.Sub(p.mutualSince) >= Grace:
		return Verdict{Health: Sick, Zone: mutual}
	}
	return racks
}

// mended reports whether a sick place has shown itself well. An operator inside it hears its own zone well all along.
func (p *places) mended(v Verdict, views []View) bool {
	if slices.ContainsFunc(views, func(w View) bool { return slices.Equal(w.Poor, []fleet.Zone{v.Zone}) }) {
		return false
	}
	if len(v.Racks) > 0 || v.Zone != p.own.From {
		return p.clear(v)
	}
	return p.zones[v.Zone] == nil || slices.ContainsFunc(views, func(w View) bool { return slices.Contains(w.Well, v.Zone) })
}

// witness reports whether the view shows two zones that hear each other, so that the fault is not its operator's own.
func (v View) witness() bool {
	return len(v.Poor) <= 1 && (len(v.Well) > 1 || len(v.Well) == 1 && v.From != "" && v.Well[0] != v.From)
}

// accused returns the zones that every witness outside them finds poor.
func accused(views []View) (zones []fleet.Zone) {
	for _, v := range views {
		if !v.witness() || len(v.Poor) == 0 || v.Poor[0] == v.From || slices.Contains(zones, v.Poor[0]) {
			continue
		}
		if !slices.ContainsFunc(views, func(w View) bool { return w.witness() && w.From != v.Poor[0] && !slices.Equal(w.Poor, v.Poor) }) {
			zones = append(zones, v.Poor[0])
		}
	}
	return zones
}

// feud returns the first of two zones that hear only each other poorly. Leaving either one avoids the link between them.
func feud(views []View) fleet.Zone {
	for _, a := range views {
		for _, b := range views {
			mutual := a.From < b.From && slices.Equal(a.Poor, []fleet.Zone{b.From}) && slices.Equal(b.Poor, []fleet.Zone{a.From})
			if mutual && a.witness() && b.witness() && !slices.ContainsFunc(views, func(c View) bool {
				return c.witness() && c.From != a.From && c.From != b.From && (!slices.Contains(c.Well, a.From) || !slices.Contains(c.Well, b.From))
			}) {
				return a.From
			}
		}
	}
	return ""
}

// accusedRacks returns the racks that are poor for every operator which finds no whole zone so, if they are in one zone.
func accusedRacks(views []View) (found Verdict) {
	views = slices.DeleteFunc(slices.Clone(views), func(v View) bool { return len(v.Poor) > 0 || len(v.Well)+len(v.PoorRacks) == 0 })
	if len(views) == 0 {
		return found
	}
	for zone, racks := range views[0].PoorRacks {
		racks = slices.DeleteFunc(slices.Clone(racks), func(r fleet.Rack) bool {
			return slices.ContainsFunc(views, func(v View) bool { return !slices.Contains(v.PoorRacks[zone], r) })
		})
		if len(racks) > 0 && found.Health != Well {
			return Verdict{}
		} else if len(racks) > 0 {
			found = Verdict{Health: Sick, Zone: zone, Racks: racks}
		}
	}
	return found
}

// failing returns the zone that is losing its racks, if there is just one. A zone that dies all at once
// is only silent, and is welcome back as soon as it returns. It is not sure while the second rack is only suspect.
func (p *places) failing(now time.Time, racks map[fleet.Place]*rack) (found Verdict, sure bool) {
	type losses struct {
		racks, suspect, machines, of int
		fresh, heard                 bool
	}
	zones, lost := map[fleet.Zone]losses{}, map[fleet.Place]time.Time{}
	for place, r := range racks {
		z := zones[r.zone]
		z.of, z.heard = z.of+len(r.live)+len(r.silent), z.heard || r.heard
		if len(r.live) == 0 && r.known {
			lost[place] = cmp.Or(p.lost[place], now)
		}
		if at, is := lost[place]; is && now.Sub(at) < lostLately {
			z.racks, z.machines, z.fresh = z.racks+1, z.machines+len(r.silent), z.fresh || at.Equal(now)
		} else if !is && !r.unsuspected && r.known {
			z.suspect, z.machines, z.fresh = z.suspect+1, z.machines+len(r.live)+len(r.silent), true
		}
		zones[r.zone] = z
	}
	p.lost = lost
	for zone, z := range zones {
		goesOn := p.verdict.Health != Well && p.verdict.Zone == zone
		if z.racks == 0 || z.racks+z.suspect < 2 || z.machines*lostShare < z.of || !goesOn && (!z.fresh || !z.heard) {
			continue
		}
		if found.Health != Well {
			return Verdict{}, false
		}
		found, sure = Verdict{Health: Failing, Zone: zone}, z.racks >= 2
	}
	return found, sure
}
