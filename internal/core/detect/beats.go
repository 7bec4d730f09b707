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
	// beatingRacks bounds a zone's beats, and so what they cost an operator. Its other racks are missed by their reports,
	// unless one in lagShare is at once.
	beatingRacks, lagShare = 24, 20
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

func (t headcount) mostlySilent() bool { return 3*t.onTime < t.living }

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
	machines []*entry
	beaters  []*beater
	// racks are a zone's.
	racks []fleet.Place
	silence
}

// silence is the time since a place was heard. It counts for lasted. For the rest, which is deaf, the judge heard too few others.
type silence struct {
	heard        time.Time
	lasted, deaf time.Duration
	// overdue is set once a rack with no beats has missed enough reports.
	overdue bool
	// foretold is set once Falling has had it, found once Listen has, and explained once Unjudged has.
	foretold, found, explained bool
	// long is set once it has lasted for the fleet's suspectAfter. stalled has the last two times that such a silence turned out to be a stall.
	long    bool
	stalled [2]time.Time
}

func (j *Judge) chooseBeaters(now time.Time, racks map[fleet.Place]*rack) {
	j.listening.Lock()
	defer j.listening.Unlock()
	// A new choice would forget a place whose machines are silent by now, and with it a finding that still lacks its verdict.
	pending := len(j.findings.own) > 0 && len(j.Down()) == 0
	if now.Sub(j.beats.chosen) >= Timeout && !pending || len(j.beats.from) == 0 {
		j.beats.chosen = now
		j.beats.choose(racks, j.entry)
	}
}

// choose picks the beaters. Every operator picks the same, so that a machine wakes once for all of them.
func (b *beats) choose(racks map[fleet.Place]*rack, entryOf func(fleet.MachineID) *entry) {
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
			own.machines = append(own.machines, entryOf(site.Machine))
		}
		slices.SortFunc(own.machines, func(m, n *entry) int { return cmp.Compare(m.id, n.id) })
		beats := len(own.machines) >= smallestRack && len(zone.beaters) < beatingRacks*Turns
		zone.machines, zone.racks = append(zone.machines, own.machines...), append(zone.racks, place)
		for _, m := range own.machines[:min(Turns, len(own.machines))] {
			if id := m.id; beats || len(zone.beaters) < zoneBeaters {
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

// advance adds the time since its last call to each place's silence, and returns what that counted for.
func (b *beats) advance(now time.Time) (step time.Duration) {
	step = min(now.Sub(b.counted), longestStep)
	b.counted = now
	all, reportsLag := countHeads(b.all, now), b.reportsLag(now)
	var zone headcount // each comes before its racks
	for _, p := range b.places {
		own := countHeads(p.beaters, now)
		if p.place.Level() == fleet.ZoneLevel {
			zone = own
		} else if zone.mostlySilent() && all.onTime-zone.onTime >= smallestZone {
			own = zone // the rest of it is no sign that the judge is hard of hearing
		}
		switch others, onTime := all.living-own.living, all.onTime-own.onTime; {
		case p.found: // the recoveries that follow make the judge hard of hearing
			p.lasted += step
		case onTime < smallestZone || 3*onTime < 2*others, reportsLag && len(p.beaters) == 0:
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
	return step
}

// reportsLag reports whether so many racks have just missed their reports that the judge may be behind with them, though not with the beats.
func (b *beats) reportsLag(now time.Time) bool {
	racks, overdue := 0, 0
	for _, p := range b.places {
		if len(p.beaters) == 0 && now.Sub(p.heard) < Timeout {
			racks, overdue = racks+1, overdue+count(p.overdue)
		}
	}
	return overdue > max(1, racks/lagShare)
}

func (p *listened) hear(at, now time.Time) {
	if at.After(p.heard) {
		if p.long && at.Sub(p.heard) < Timeout {
			p.stalled = [2]time.Time{p.stalled[1], now}
		}
		p.silence = silence{heard: at, lasted: min(p.lasted, max(0, now.Sub(at))), stalled: p.stalled}
	}
}

// hearReports lets any machine's report speak for the place. It says whether enough of them fell silent at once for that to mean
// anything. A rack with no beats must first miss as many reports as it would have beaters, and wait is how long that takes.
func (p *listened) hearReports(now time.Time, t Timing) (wait time.Duration, atOnce bool) {
	ages := make([]time.Duration, 0, 64)
	for _, m := range p.machines {
		m.Lock()
		heard := m.heard
		m.Unlock()
		p.hear(heard, now)
		if len(p.beaters) == 0 {
			ages = append(ages, now.Sub(heard))
		}
	}
	if p.heard.IsZero() || len(p.beaters) > 0 {
		return 0, !p.heard.IsZero() && p.beatersFellAtOnce()
	}
	silence := now.Sub(p.heard)
	ages = slices.DeleteFunc(ages, func(age time.Duration) bool { return age-silence > t.longestGap() })
	if len(ages) < smallestRack {
		return t.longestGap(), false
	}
	slices.Sort(ages)
	return t.longestGap() - (ages[len(ages)-smallestRack] - silence), true
}

// unremarkable is a silence that is not worth going through the place's reports for.
func (p *listened) unremarkable(early time.Duration) time.Duration {
	if len(p.beaters) == 0 {
		return min(2*early, Beat)
	}
	return min(early, Beat)
}

func (p *listened) beatersFellAtOnce() bool {
	least := smallestRack
	if p.place.Level() == fleet.ZoneLevel {
		least = min(max(len(p.beaters), smallestZone), smallestRack)
	}
	return heardSince(p.beaters, p.heard.Add(-together)) >= least
}

func (p *listened) spare(until time.Time) {
	for _, m := range p.machines {
		m.Lock()
		m.sparedUntil = until
		m.Unlock()
	}
}

// Listen counts the time, and returns the paths of the places and machines that this judge finds silent, in order. It is due every ListenEvery.
func (j *Judge) Listen(now time.Time, suspectAfter time.Duration) (silent []string) {
	j.listening.Lock()
	defer j.listening.Unlock()
	step := j.beats.advance(now)
	j.findings.own, j.findings.falling, j.findings.hushed = nil, nil, false
	earlyFor := func(patience time.Duration) time.Duration {
		return min(patience, max(patience-AnswerWait-ListenEvery/2, punctual))
	}
	for _, p := range j.beats.places {
		patience := p.patience(suspectAfter, now)
		over := func() bool { return now.Sub(p.heard) > patience+DownLife }
		j.findings.hushed = j.findings.hushed || len(p.beaters) > 1 && now.Sub(p.heard) > BeatEvery+ListenEvery/2 && !over()
		if now.Sub(p.heard) < p.unremarkable(earlyFor(suspectAfter)) || over() && len(p.beaters) > 0 || len(p.machines) < smallestZone {
			continue
		}
		wait, atOnce := p.hearReports(now, j.Timing())
		if now.Sub(p.heard) < wait || over() {
			continue
		}
		p.overdue = true
		if len(p.beaters) == 0 {
			wait += j.Allowance(now) // reports have lately been no clock to go by
		}
		p.spare(now.Add(min(patience-now.Sub(p.heard), Timeout)))
		// Lost packets hold beats up. And after a break in the judge's own network, each connection comes back in
		// its own time, so a place must then be heard again before it is judged.
		if v := j.Verdict(); !atOnce || p.deaf > Slow || v.Health == Sick && v.Zone == p.zone {
			continue
		}
		p.long = p.lasted >= wait+suspectAfter
		if p.lasted >= wait+patience {
			p.found, j.findings.own = true, append(append(j.findings.own, p.place), p.racks...)
		} else if p.lasted >= wait+earlyFor(patience) && !p.foretold {
			p.foretold, j.findings.falling = true, append(append(j.findings.falling, p.place), p.racks...)
		}
	}
	j.gatherPieces(suspectAfter)
	j.watchMachines(now, step, suspectAfter)
	found := slices.Clone(j.findings.own)
	for _, id := range j.losses.own {
		found = append(found, id.Place())
	}
	return pathsOf(found)
}

// Hushed reports whether the last Listen found a place that has missed a beat, or worse. A verdict may follow.
func (j *Judge) Hushed() bool {
	j.listening.Lock()
	defer j.listening.Unlock()
	return j.findings.hushed || j.losses.nearly || len(j.findings.own)+len(j.findings.falling) > 0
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
		if !p.explained && len(p.beaters) > 0 && !p.heard.IsZero() && p.lasted+p.deaf > punctual && now.Sub(p.heard) >= Timeout && p.lasted < min(suspectAfter, Timeout/2) {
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
