package reconcile

import (
	"errors"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

// A look at a cluster that has lost its majority begins as soon as the reports are overdue. It reads the
// survivors, the floors and the record, asks nothing of the overdue, and ends with a survivor's alarm.
// Any other look stops waiting for overdue machines once the reports say what it would learn.

// recheckEvery is how often a look asks again whether it is in a hurry. News of the cluster's own
// volumes has it ask at once, but a keeper's silence does not.
const recheckEvery = 100 * time.Millisecond

// errNoAlarm voids a look that left out too much to be acted on without one.
var errNoAlarm = errors.New("no survivor raised an alarm")

// hurry is what a look has given up waiting for.
type hurry struct {
	// hurried is set once the reports have said so, and early if it began before the alarm.
	hurried, early bool
	// proofless is set once it asks for no commit, which a member that has raised its alarm, or is stalled, can't give.
	proofless bool
}

// judgeHurry comes before any question is asked.
func (l *look) judgeHurry() {
	if l.full {
		return
	}
	survey := l.r.survey(l.cluster)
	l.hurried = survey.Hurried()
	l.early = !l.hurried && l.r.reconciles && !l.r.paused && survey.ExpectsAlarm()
	if l.hurried || l.early {
		l.cut()
	} else if survey.Rejoining {
		l.skipAbsentJoiners()
	}
	l.recheck()
}

// skipAbsentJoiners keeps the members that a recovery left behind from delaying one that still runs.
func (l *look) skipAbsentJoiners() {
	for _, q := range l.inquiries {
		if (q.member == nil || q.member.Role == fleet.Joining) && l.r.view.Sighting(q.Where.Machine, "").State >= detect.Suspect {
			l.skimped = true
			q.giveUp()
		}
	}
}

func (l *look) recheck() {
	l.r.after(&l.timers, recheckEvery, func() {
		l.recheck()
		l.cutIfHurried()
	})
}

func (l *look) cutIfHurried() {
	if !l.full && l.r.survey(l.cluster).Hurried() {
		l.hurried = true
		l.cut()
	}
}

// cut ends the waits that are no use.
func (l *look) cut() {
	l.skimped, l.proofless = true, l.cluster.Phase == fleet.Open
	for _, q := range l.inquiries {
		if l.r.view.Sighting(q.Where.Machine, "").State >= detect.Suspect {
			q.giveUp()
		} else if l.proofless {
			l.r.abandon(&q.deferring, &q.proving)
		}
	}
}

// awaitAlarm ends an early look once the alarm has come, or can no longer be expected. An heir may end it before it is reported.
func (l *look) awaitAlarm() {
	cached := l.r.view.Cached()
	switch survey := l.r.survey(l.cluster); {
	case survey.Hurried():
		l.conclude()
	case survey.ExpectsAlarm() && (cached == nil || !cached.Will.Unsettled()):
		l.r.emit(Hurry{})
	default:
		l.close()
		l.done(l, errNoAlarm)
	}
}
