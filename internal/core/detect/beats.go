package detect

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// A few machines of each rack beat to every operator. A whole rack or zone that falls silent at once, while the others
// go on, is a sign that needs no long wait. The judge counts that silence only while it hears the rest of the fleet
// on time. So it blames nobody when it is itself stalled or cut off, or when everything is starved together.

const (
	// BeatEvery is the time between one machine's beats. Those of a rack take Turns, which are evenly spaced.
	BeatEvery, Turns = 45 * time.Millisecond, 3
	// ListenEvery is how often a judge counts the time. A longer gap, in which it may have been stalled, counts as longestStep.
	ListenEvery, longestStep = BeatEvery / Turns, 2 * BeatEvery / Turns
	// punctual is how lately a machine must have beaten to be on time.
	punctual = BeatEvery + longestStep
	// A smaller rack or zone keeps the slow path, since its silence is too often a stall.
	smallestRack, smallestZone = Turns, 2
	// zoneBeaters is as many as a zone needs. Beyond that, a rack that is too small to be judged has none.
	zoneBeaters = 2 * Turns
	// Machines fall silent at once if their last beats are within together.
	together = 2 * Beat
	// Where many machines are late each by itself, as on a starved host, those of a small place will be late together by chance.
	// For Grace after that its silence must be starvedFactor times as long.
	starvedFactor = 5
)

// Beater is a machine whose beats a judge wants.
type Beater struct {
	Machine fleet.MachineID
	Turn    int
}

// beats is what a judge has heard of them.
type beats struct {
	from   map[fleet.MachineID]*beater
	all    []*beater
	places []*listened
	// counted is when the time last was, and chosen when the beaters were.
	counted, chosen time.Time
}

type beater struct {
	turn  int
	heard time.Time
	// in is the smallest place of its that is judged. It has been late while another there was not since lateFrom.
	in       *listened
	lateFrom time.Time
	// faltered is when that last went on for longer than a judge takes to read the beats that end a common stall.
	faltered time.Time
}

func (b *beater) noteLateness(now time.Time) {
	if age := now.Sub(b.heard); age <= punctual || age > Timeout || b.in.heard.Sub(b.heard) <= BeatEvery {
		return
	}
	if b.lateFrom.Before(b.heard) {
		b.lateFrom = now
	}
	if now.Sub(b.lateFrom) > ListenEvery/2 {
		b.faltered = now
	}
}

// headcount counts some beaters: those that have lately been heard, those that are on time, and those that have lately faltered.
type headcount struct{ living, onTime, faltering int }

func countHeads(beaters []*beater, now time.Time) (t headcount) {
	for _, b := range beaters {
		age := now.Sub(b.heard)
		t = headcount{t.living + count(age < Timeout), t.onTime + count(age < punctual), t.faltering + count(age < Timeout && now.Sub(b.faltered) < Grace)}
	}
	return t
}

// listened is a rack or a zone.
type listened struct {
	place    fleet.Place
	zone     fleet.Zone
	machines []fleet.MachineID
	beaters  []*beater
	// racks are a zone's.
	racks []fleet.Place
	silence
}

// silence is the time since a place was heard. It counts for lasted. For the rest, which is deaf, the judge heard too few others.
type silence struct {
	heard        time.Time
	lasted, deaf time.Duration
	// foretold is set once Falling has had it, found once Listen has, and explained once Unjudged has.
	foretold, found, explained bool
}

func (j *Judge) chooseBeaters(now time.Time, racks map[fleet.Place]*rack) {
	j.listening.Lock()
	defer j.listening.Unlock()
	if now.Sub(j.beats.chosen) >= Timeout || len(j.beats.from) == 0 {
		j.beats.chosen = now
		j.beats.choose(racks)
	}
}

// choose picks the beaters. Every operator picks the same, so that a machine wakes once for all of them.
func (b *beats) choose(racks map[fleet.Place]*rack) {
	from, silences := b.from, map[fleet.Place]silence{}
	for _, p := range b.places {
		silences[p.place] = p.silence
	}
	b.from, b.all, b.places = map[fleet.MachineID]*beater{}, nil, nil
	add := func(place fleet.Place, zone fleet.Zone) *listened {
		b.places = append(b.places, &listened{place: place, zone: zone, silence: silences[place]})
		return b.places[len(b.places)-1]
	}
	zones := map[fleet.Zone]*listened{}
	for _, place := range slices.SortedFunc(maps.Keys(racks), func(p, q fleet.Place) int {
		return cmp.Or(cmp.Compare(racks[p].zone, racks[q].zone), cmp.Compare(p.Name(), q.Name()))
	}) {
		r := racks[place]
		if zones[r.zone] == nil {
			zones[r.zone] = add(r.zone.Place(), r.zone)
		}
		zone, own := zones[r.zone], new(listened)
		if len(r.live) >= smallestRack {
			own = add(place, r.zone)
		}
		for _, site := range r.live {
			own.machines = append(own.machines, site.Machine)
		}
		slices.Sort(own.machines)
		zone.machines, zone.racks = append(zone.machines, own.machines...), append(zone.racks, place)
		for _, id := range own.machines[:min(Turns, len(own.machines))] {
			if len(own.machines) >= smallestRack || len(zone.beaters) < zoneBeaters {
				next := cmp.Or(from[id], new(beater))
				next.turn, b.from[id] = len(zone.beaters)%Turns, next
				next.in = zone
				if len(own.machines) >= smallestRack {
					next.in = own
				}
				own.beaters, zone.beaters, b.all = append(own.beaters, next), append(zone.beaters, next), append(b.all, next)
			}
		}
	}
}

// Beaters returns the machines whose beats the judge wants.
func (j *Judge) Beaters() (all []Beater) {
	j.listening.Lock()
	defer j.listening.Unlock()
	for _, id := range slices.Sorted(maps.Keys(j.beats.from)) {
		all = append(all, Beater{id, j.beats.from[id].turn})
	}
	return all
}

// Beat takes one.
func (j *Judge) Beat(id fleet.MachineID, now time.Time) {
	j.listening.Lock()
	defer j.listening.Unlock()
	if b := j.beats.from[id]; b != nil {
		b.heard = now
	}
}

// heardSince counts the beaters that have been.
func heardSince(beaters []*beater, t time.Time) (n int) {
	for _, b := range beaters {
		n += count(b.heard.After(t))
	}
	return n
}

// advance adds the time since its last call to each place's silence.
func (b *beats) advance(now time.Time) {
	step := min(now.Sub(b.counted), longestStep)
	b.counted = now
	all := countHeads(b.all, now)
	for _, p := range b.places {
		own := countHeads(p.beaters, now)
		switch others, onTime := all.living-own.living, all.onTime-own.onTime; {
		case p.found: // the recoveries that follow make the judge hard of hearing
			p.lasted += step
		case onTime < smallestZone || 3*onTime < 2*others:
			p.deaf += step
		case 3*(all.faltering-own.faltering) > others && len(p.beaters) < zoneBeaters:
			p.lasted += step / starvedFactor
		default:
			p.lasted += step
		}
		for _, from := range p.beaters {
			p.hear(from.heard, now)
		}
	}
	for _, from := range b.all {
		from.noteLateness(now)
	}
}

func (p *listened) hear(at, now time.Time) {
	if at.After(p.heard) {
		p.silence = silence{heard: at, lasted: min(p.lasted, now.Sub(at))}
	}
}

// fellAtOnce reports whether the place's silence means anything. After a break in the judge's own network, each
// connection comes back in its own time, so a place must then be heard again before it is judged.
func (p *listened) fellAtOnce() bool {
	least := smallestRack
	if p.place.Level() == fleet.ZoneLevel {
		least = min(max(len(p.beaters), smallestZone), smallestRack)
	}
	return p.deaf <= Slow && !p.heard.IsZero() && heardSince(p.beaters, p.heard.Add(-together)) >= least
}

// Listen counts the time, and returns the paths of the places that this judge finds silent, in order. It is due every ListenEvery.
func (j *Judge) Listen(now time.Time, suspectAfter time.Duration) (silent []string) {
	j.listening.Lock()
	defer j.listening.Unlock()
	j.beats.advance(now)
	j.findings.own, j.findings.falling = nil, nil
	early := min(suspectAfter, max(suspectAfter-AnswerWait-ListenEvery/2, punctual))
	for _, p := range j.beats.places {
		if age := now.Sub(p.heard); age < min(early, Beat) || age > suspectAfter+DownLife || len(p.machines) < smallestZone {
			continue
		}
		for _, id := range p.machines { // most don't beat, and any one's report speaks for the place
			m := j.entry(id)
			m.Lock()
			p.hear(m.heard, now)
			m.sparedUntil = now.Add(min(suspectAfter-now.Sub(p.heard), Timeout))
			m.Unlock()
		}
		if v := j.Verdict(); !p.fellAtOnce() || v.Health == Sick && v.Zone == p.zone { // lost packets hold beats up
			continue
		}
		if p.lasted >= suspectAfter {
			p.found, j.findings.own = true, append(append(j.findings.own, p.place), p.racks...)
		} else if p.lasted >= early && !p.foretold {
			p.foretold, j.findings.falling = true, append(append(j.findings.falling, p.place), p.racks...)
		}
	}
	return pathsOf(j.findings.own)
}

// Unjudged is a place that has been silent for a Timeout, of which the judge counted too little. It was Deaf while it heard too few others.
type Unjudged struct {
	Place         fleet.Place
	Counted, Deaf time.Duration
}

// Unjudged returns each such place once, so that people can learn why it took the slow path.
func (j *Judge) Unjudged(now time.Time, suspectAfter time.Duration) (all []Unjudged) {
	j.listening.Lock()
	defer j.listening.Unlock()
	for _, p := range j.beats.places {
		p.explained = p.explained || j.Down()[p.place]
		// After a stall of the judge's own, every place seems silent until its beats have been read.
		if !p.explained && !p.heard.IsZero() && p.lasted+p.deaf > punctual && now.Sub(p.heard) >= Timeout && p.lasted < min(suspectAfter, Timeout/2) {
			p.explained, all = true, append(all, Unjudged{p.place, p.lasted, p.deaf})
		}
	}
	return all
}

func pathsOf(places []fleet.Place) (paths []string) {
	for _, p := range places {
		paths = append(paths, p.Path())
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
