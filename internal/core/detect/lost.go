package detect

import (
	"maps"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// A machine is lost while most operators find it silent by itself, with no verdict on its rack. One verdict may name any number
// of machines. A healthy machine is that silent a few times an hour, so the verdict sets off only what is cheap to have done in
// vain: its peers elect another leader, and the gateways move its clients. Its volumes stay until it is Silent.
//
// The judge watches a machine only when there is a reason. Either it has missed a beat, or a member that waits for it has said so.

// One machine stalls more often than a whole place does, so it gets lossAfter more than the fleet's suspectAfter.
const lossAfter = AnswerWait

// Lost has the machines that are, with their zones. It is replaced, never changed.
type Lost map[fleet.MachineID]fleet.Zone

// Paths names them, in order.
func (l Lost) Paths() (paths []string) {
	for _, id := range slices.Sorted(maps.Keys(l)) {
		paths = append(paths, id.Place().Path())
	}
	return paths
}

// losses is what a judge knows of the machines that it watches. The listening lock guards it.
type losses struct {
	watched map[fleet.MachineID]*absentee
	// habits has the silences that watched machines have come back from.
	habits map[fleet.MachineID]Habit
	// own are the machines that this judge finds silent. nearly is set if another soon will be.
	own    []fleet.MachineID
	nearly bool
	// agreeing are the other operators that had a part in the last verdict.
	agreeing []fleet.OperatorID
}

// absentee is the silence of one watched machine. It is held to have begun at began, and any sign of life after heard ends it.
type absentee struct {
	*entry
	began, heard time.Time
	// The silence counts for lasted. For deaf, the judge heard too few other machines.
	lasted, deaf time.Duration
	// withRack is set once its whole rack has been found silent, which says all that there is to say.
	withRack bool
}

// Doubt takes a member's word that it has waited SaveWait or so for a peer on that machine. It reports whether the
// machine is to be asked for a sign of life, which then goes to Answers.
func (j *Judge) Doubt(id fleet.MachineID, now time.Time) (ask bool) {
	j.listening.Lock()
	defer j.listening.Unlock()
	m := j.find(id)
	if m == nil || j.beats.from[id] != nil || j.losses.watched[id] != nil {
		return false
	}
	m.Lock()
	site, state := m.site, m.state
	m.Unlock()
	// If its whole rack has fallen silent, that verdict comes first, and thousands of members have the same doubt.
	if state >= Suspect || slices.ContainsFunc(j.beats.places, func(p *listened) bool {
		return site.Within(p.place) && len(p.beaters) > 0 && now.Sub(p.heard) > punctual
	}) {
		return false
	}
	const missedFor = Unusual + AnswerWait
	j.losses.watched[id] = &absentee{entry: m, began: now.Add(-missedFor), heard: now, lasted: missedFor}
	return true
}

// Answers takes a sign of life from a machine that was doubted.
func (j *Judge) Answers(id fleet.MachineID, now time.Time) {
	j.listening.Lock()
	defer j.listening.Unlock()
	if w := j.losses.watched[id]; w != nil {
		j.losses.end(w, now)
	}
}

func (l *losses) end(w *absentee, heard time.Time) {
	l.habits[w.id] = l.habits[w.id].With(heard.Sub(w.began), heard)
	delete(l.watched, w.id)
}

// watchMachines adds a step to the silence of each machine that is watched, and finds those that have been silent for long enough.
func (j *Judge) watchMachines(now time.Time, step, suspectAfter time.Duration) {
	l := &j.losses
	for id, b := range j.beats.from {
		if age := now.Sub(b.heard); age > punctual && age < Timeout && l.watched[id] == nil {
			l.watched[id] = &absentee{entry: j.entry(id), began: b.heard, heard: b.heard, lasted: min(age, punctual+step) - step}
		}
	}
	l.own, l.nearly = nil, false
	outside := map[fleet.Zone]headcount{}
	for id, w := range l.watched {
		w.Lock()
		site, heard := w.site, w.entry.heard
		w.Unlock()
		switch beater := j.beats.from[id]; {
		case beater != nil && beater.heard.After(w.heard):
			l.end(w, beater.heard)
			continue
		case heard.After(w.heard) && (beater == nil || heard.Sub(beater.heard) > Beat): // or else each gap between its reports would lose it
			l.end(w, heard)
			continue
		case heard.After(w.heard): // only its beats are held up, or this was its last word
			w.began, w.heard, w.lasted = heard, heard, min(w.lasted, now.Sub(heard))
		}
		patience := l.habits[id].Patience(j.beats.patienceAt(site, suspectAfter, now)+lossAfter, now)
		if now.Sub(w.began) > patience+DownLife {
			delete(l.watched, id)
			continue
		}
		if _, counted := outside[site.Zone]; !counted {
			outside[site.Zone] = j.beats.outside(site.Zone, now)
		}
		w.count(step, outside[site.Zone], w.lasted >= patience)
		w.withRack = w.withRack || slices.Contains(j.findings.own, site.RackPlace())
		if w.withRack || w.deaf > Slow || j.Verdict().Of(site) == Sick {
			continue
		}
		l.nearly = l.nearly || w.lasted >= patience-AnswerWait
		if w.lasted >= patience {
			l.own = append(l.own, id)
		}
	}
	slices.Sort(l.own)
}

// count adds a step as a place's silence would. Once the machine has been found, the work that follows may make the judge hard of hearing.
func (w *absentee) count(step time.Duration, others headcount, found bool) {
	switch {
	case found:
		w.lasted += step
	case others.onTime < smallestZone || 3*others.onTime < 2*others.living:
		w.deaf += step
	case 3*others.faltering > others.living:
		w.lasted += step / starvedFactor
	default:
		w.lasted += step
	}
}

// outside counts the beaters of the other zones, or all of them if those are too few.
func (b *beats) outside(zone fleet.Zone, now time.Time) headcount {
	others := countHeads(slices.DeleteFunc(slices.Clone(b.all), func(from *beater) bool { return from.in.zone == zone }), now)
	if others.living < smallestZone {
		return countHeads(b.all, now)
	}
	return others
}

// Lost is the verdict of the last AgreeOnMachines.
func (j *Judge) Lost() Lost { return *j.lost.Load() }

// AgreeOnMachines is Agree for single machines. It returns those that have just been lost.
func (j *Judge) AgreeOnMachines(now time.Time, operators int) (fallen Lost) {
	j.listening.Lock()
	defer j.listening.Unlock()
	was, l := j.Lost(), &j.losses
	if len(was)+len(l.own) == 0 {
		return nil
	}
	lost, fallen := Lost{}, Lost{}
	l.agreeing = nil
	for _, id := range l.own {
		w, voters := l.watched[id], j.findings.agreeOn(id.Place(), now)
		if w == nil || 1+len(voters) < fleet.Majority(operators) {
			continue
		}
		w.Lock()
		lost[id] = w.site.Zone
		w.Unlock()
		l.agreeing = append(l.agreeing, voters...)
		if _, known := was[id]; !known {
			fallen[id] = lost[id]
			j.miss([]*entry{w.entry}, w.began, now)
		}
	}
	j.lost.Store(&lost)
	return fallen
}

// AgreesOnLoss reports whether another operator had a part in the last verdict on single machines.
func (j *Judge) AgreesOnLoss(id fleet.OperatorID) bool {
	j.listening.Lock()
	defer j.listening.Unlock()
	return slices.Contains(j.losses.agreeing, id)
}

// Took reports whether another operator fell with the lost machines of its zone, where gone machines are missed in all. One
// machine's loss says nothing of it. It must have had no part in the verdict, and have left a question from before it unanswered.
func (l Lost) Took(a Absence, gone int) bool {
	return gone > 1 && !a.Agrees && a.Unheard-a.SinceVerdict >= overdue && a.Unheard >= overdue+AnswerWait/2 && l.Touches(a.Zone)
}

// Touches reports whether any of them is in a zone.
func (l Lost) Touches(zone fleet.Zone) bool {
	for _, in := range l {
		if in == zone {
			return true
		}
	}
	return false
}
