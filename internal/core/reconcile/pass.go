package reconcile

import (
	"errors"
	"reflect"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

// maxLook is how far a look can outlast its time-outs and still be acted on. The operator itself
// may have been paused in the middle of it.
const maxLook = 4 * time.Second

// maxOpeningDelay is how long after its look an override's opening may still be written. A majority may return in any wait (rule 10).
const maxOpeningDelay = 500 * time.Millisecond

// pass looks, decides and acts once. It ends with endPass.
func (r *Reconciler) pass(urgent bool) {
	r.settle()
	seen := r.follow()
	if seen != nil {
		r.emit(Hurry{})
		r.decide(&decision{seen: seen, thorough: true})
		return
	}
	r.awaitTurn(urgent, func() {
		r.trail = trail{}
		r.settle()
		r.shut = false
		r.lookAndDecide(urgent || r.thorough())
	})
}

// settle takes in what has ended, since the pass that begins now covers it.
func (r *Reconciler) settle() {
	r.signalled = false
	r.reap()
}

func (r *Reconciler) lookAndDecide(thorough bool) {
	r.observe(thorough, func(l *look, err error) {
		if err == nil {
			l.passOverEdits()
		}
		switch {
		case errors.Is(err, errNoAlarm):
			r.endPass(Passed{}, 0)
		case err != nil:
			r.endPass(Passed{Err: err}, 0)
		case !l.stands():
			r.record = l.current
			r.endPass(Passed{}, 0)
		default:
			r.looked, r.doubtful = true, false
			r.decide(&decision{seen: &l.seen, thorough: thorough, look: l})
		}
	})
}

// stands reports whether a look that has ended may still be acted on.
func (l *look) stands() bool {
	r := l.r
	return l.current.Version == r.record.Version && r.now.Sub(l.askedAt) <= maxLook+r.view.Patience() && (!r.reconciles || r.hasCharge(&l.current.Cluster))
}

// decision is the planner's, with what it was made from.
type decision struct {
	plan.Decision
	seen     *plan.Observation
	thorough bool
	// look is nil if the observation came from follow.
	look *look
}

// decide asks the planner, and again with whatever it turns out to need from the backup store.
func (r *Reconciler) decide(d *decision) {
	d.Decision = r.planner(*d.seen, r.memory)
	if !d.WantsArchive {
		r.weighBackup(d)
		return
	}
	last, _ := r.record.GivenUp() // the archive is of the history that last opened
	r.emit(FindArchive{call(r, &r.passing, 0, func(found *fleet.Archive, err error) {
		d.seen.Archive, d.seen.ArchiveListed = found, err == nil
		if err == nil {
			d.Decision = r.planner(*d.seen, r.memory)
		}
		r.weighBackup(d)
	}), &last, r.turn})
}

func (r *Reconciler) weighBackup(d *decision) {
	if !d.thorough || d.Verdict != plan.Blocked || r.record.Blocked != nil {
		r.act(d)
		return
	}
	r.emit(FindBackup{call(r, &r.passing, 0, func(found *fleet.Backup, _ error) {
		d.seen.Backup = found
		d.Decision = r.planner(*d.seen, r.memory)
		r.act(d)
	}), &r.record.Cluster})
}

// act writes a decision's record, and then takes its steps.
func (r *Reconciler) act(d *decision) {
	if d.look != nil && d.look.needsSecondLook(d.Record) {
		r.doubtful = true
		r.endPass(Passed{}, 0)
		return
	}
	if d.look != nil && d.look.wentTooFar(&d.Decision) {
		r.endPass(Passed{}, 0)
		return
	}
	was := r.record
	r.memory = d.Memory
	r.emit(Decided{d.seen, was.Version, &d.Decision, d.look != nil})
	pause := r.pace(d, r.urgent(&was.Cluster))
	switch {
	case d.Forget:
		r.emit(Forget{call(r, &r.passing, 0, func(_ None, err error) { r.endPass(Passed{Err: err}, pause) }), was})
	case d.Record == nil:
		r.unopened = nil
		r.takeSteps(d, pause)
	case d.Record.OpensOverride(was.Cluster):
		r.openOverride(d, pause)
	default:
		next := &Record{*d.Record, was.Version}
		r.tellStore(next, func() { r.write(d, next, pause) })
	}
}

// openOverride writes an override's opening, or looks again if the backup store has held it up. The store is told once
// for each generation, so one that is always slow can't keep the cluster shut.
func (r *Reconciler) openOverride(d *decision, pause time.Duration) {
	next, refused := &Record{*d.Record, r.record.Version}, r.unopened != nil
	late := func() bool { return r.now.Sub(d.seen.Now) > maxOpeningDelay }
	switch {
	case r.told == nil || r.told.Opened != next.Opened || !reflect.DeepEqual(r.told.Origin, next.Origin):
		r.tellStore(next, func() {
			if refused || late() {
				r.told = next
				r.forgetFailedReads()
				r.lookAgain(d)
			} else {
				r.write(d, next, pause)
			}
		})
	case late():
		r.lookAgain(d)
	default:
		r.told = nil // a ledger that refuses the write may have been rebuilt
		r.write(d, next, pause)
	}
}

// lookAgain drops a decision, and goes on with a full look.
func (r *Reconciler) lookAgain(d *decision) {
	r.trail, r.doubtful = trail{}, true
	r.settle()
	r.lookAndDecide(d.thorough)
}

// tellStore has the backup store take a record before it opens an override's generation (rule 16). It is told of the end
// of a dispute too, since it may have snapshots of the copies that lost. No recovery but an override waits for the store.
func (r *Reconciler) tellStore(next *Record, then func()) {
	was := r.record
	tell := TellStore{Was: was, Next: next, Again: r.unopened != nil}
	tell.Choice = was.Dispute != "" && next.Dispute == ""
	tell.Override = next.OpensOverride(was.Cluster)
	tell.First = was.Opened == 0 && next.Opened != 0
	if !tell.Choice && !tell.Override && !tell.First {
		r.unopened = nil
		then()
		return
	}
	tell.Call = call(r, &r.passing, 0, func(_ None, err error) {
		r.unopened = err
		if err != nil {
			r.endPass(Passed{Err: err}, 0)
		} else {
			then()
		}
	})
	r.emit(tell)
}

func (r *Reconciler) write(d *decision, next *Record, pause time.Duration) {
	if onCourse(&next.Cluster) {
		r.releaseTurn() // or a zone's recoveries would begin in waves, one for each of the ledger's commits
	}
	if onCourse(&next.Cluster) && len(d.Steps) > 0 && len(r.trail.replies) == 0 && !r.trail.surprised {
		r.following, r.signalled = true, false // their replies bring the next pass
	}
	if d.Certificate != nil {
		r.relayAhead(d.Steps)
	}
	r.emit(Write{call(r, &r.passing, 0, func(stored *Record, err error) {
		if err != nil {
			r.trail = trail{}
			if l := d.look; l != nil && l.passOverEdits() && l.stands() {
				r.decide(d)
			} else {
				r.endPass(Passed{Err: err}, 0)
			}
			return
		}
		r.emit(Recorded{r.record, stored, d.seen.Now})
		r.record = stored
		if d.Certificate != nil {
			r.floorsRead = stored.Generation // it has none yet
		}
		r.takeSteps(d, pause)
	}), next, d.Certificate, d.Found})
}

func (r *Reconciler) takeSteps(d *decision, pause time.Duration) {
	r.trail.extend(d, r.record.Version)
	r.acted = r.record
	commanded := r.want(d.Steps)
	// A new record may allow more. But a command's end brings a look anyway.
	if d.Record != nil && !commanded {
		pause = 0
	}
	r.endPass(Passed{Acted: true}, pause)
}
