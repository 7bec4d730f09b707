package reconcile

import (
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

const (
	// routineDelay holds back the first look at a cluster that still seems to take writes, since the
	// same fault has probably taken others down.
	routineDelay = time.Second
	// retryPause follows a pass that failed.
	retryPause = 50 * time.Millisecond
)

// loop is the round of passes and rests.
type loop struct {
	// record is the newest that it knows.
	record *Record
	// reconciles is false for one that takes a single look or pass.
	reconciles, finished bool
	// paused is set for one that began in a pause. It is never in a hurry.
	paused bool
	// since is when the trouble began, and passed is when its last pass ended.
	since, passed time.Time
	standing      Standing
	// signalled is set if there is news that no pass has covered, and nudged if the record may have changed.
	signalled, nudged bool
	// following is set while it rests until the replies to a hot recovery's commands come. Reports then only echo those.
	following bool
	// shut is set from when a call that opens the cluster's gates fails, until the next look.
	shut bool
	// doubtful is set while the next look must be a full one.
	doubtful bool
	// looked is set once a look has ended, and look is the one under way.
	looked bool
	look   *look
	// turn is its place among the looks. routine is set while it waits for one among the clusters that take writes.
	turn    CallID
	routine bool
	// lastSurvey is of surveyed, which each Step clears.
	lastSurvey detect.Survey
	surveyed   *fleet.Cluster

	resting, passing, background task
}

func (r *Reconciler) start(e Start) {
	r.reconciles, r.since, r.passed = true, r.now, r.now
	if cached := r.view.Cached(); cached != nil {
		r.paused = r.view.Paused(&cached.Cluster)
		if cached.Will != nil {
			r.of(cached.Will.Heir.Volume).heir = e.Heir
		}
	}
	r.round()
}

func (r *Reconciler) note(e Note) {
	r.record, r.since = e.Record, r.now
	r.decide(&decision{seen: &plan.Observation{Now: r.now, Cluster: e.Record.Cluster, Paused: r.view.Paused(&e.Record.Cluster), Finding: e.Finding}})
}

// hasCharge reports whether the reconciler may go on. It ends when a pause begins or ends, so that no step which was queued
// before a pause is taken in it, and the waits of a recovery begin anew after it.
func (r *Reconciler) hasCharge(c *fleet.Cluster) bool {
	return r.view.Owns(c) && r.view.Paused(c) == r.paused
}

func (r *Reconciler) inspect(record *Record) {
	r.record = record
	r.observe(r.thorough(), func(l *look, err error) {
		r.emit(Observed{&l.seen, err})
		r.finish()
	})
}

// round begins a pass, unless the cluster can wait.
func (r *Reconciler) round() {
	cached := r.view.Cached()
	if cached != nil && (r.record == nil || cached.Version > r.record.Version) {
		r.record = &Record{cached.Clone(), cached.Version}
	}
	if cached == nil || !r.hasCharge(&r.record.Cluster) {
		r.finish()
		return
	}
	held := r.view.Load().HoldRepairs(r.now, r.passed)
	pause := max(routineDelay-r.now.Sub(r.since), held)
	urgent := r.urgent(&r.record.Cluster)
	if !r.paused {
		r.recount(standingOf(&r.record.Cluster, urgent))
	}
	if urgent || pause <= 0 {
		r.pass(urgent)
		return
	}
	switch survey := r.survey(&r.record.Cluster); {
	case r.paused:
		r.rest(pause)
	case r.aboutToGoOn(): // a look would only find the member between two steps
		r.rest(max(CatchUpEvery, held/2))
	case survey.Presses(held > 0):
		r.pass(false)
	case survey.Rejoining: // it is due as soon as the recoveries are over
		r.rest(min(held, max(CatchUpEvery, held/2)))
	default:
		r.rest(pause)
	}
}

func (r *Reconciler) endPass(outcome Passed, pause time.Duration) {
	r.releaseTurn()
	r.emit(outcome)
	r.passed = r.now
	switch {
	case !r.reconciles:
		r.finishIfStepsEnded()
	case outcome.Err != nil:
		r.rest(retryPause)
	default:
		r.rest(pause)
	}
}

// rest waits for news, a record that is not the reconciler's own, or the end of its share.
func (r *Reconciler) rest(pause time.Duration) {
	c := &r.record.Cluster
	if pause > 0 && len(r.jobs) == 0 && !NeedsLook(r.view, r.now, c) {
		r.finish()
		return
	}
	r.following = !r.paused && onCourse(c) && r.commanding()
	r.after(&r.resting, pause, r.wake)
}

func (r *Reconciler) wake() {
	r.abandon(&r.resting)
	r.following, r.signalled = false, false
	r.round()
}

func (r *Reconciler) wakeIfDue() {
	if !r.resting.pending() {
		return
	}
	if r.nudged && !r.signalled {
		cached := r.view.Cached()
		r.signalled = cached == nil || cached.Version > r.record.Version || !r.hasCharge(&cached.Cluster)
	}
	r.nudged = false
	if r.signalled {
		r.wake()
	}
}

func (r *Reconciler) signal() { r.signalled = true }

func (r *Reconciler) takeReport() {
	if r.following {
		r.nudged = true
	} else {
		r.takeNews()
	}
}

func (r *Reconciler) takeNews() {
	r.signal()
	if r.look != nil {
		r.look.cutIfHurried()
	}
	r.leaveLineIfDown()
}

// finish withdraws the steps that wait. Those that have been sent may still take effect.
func (r *Reconciler) finish() {
	r.abandonIf(func(wait) bool { return true })
	for _, j := range r.jobs {
		r.release(j)
	}
	r.releaseTurn()
	r.recount(Uncounted)
	r.finished, r.jobs = true, nil
	r.emit(Finished{})
}

func (r *Reconciler) finishIfStepsEnded() {
	if !r.commanding() {
		r.finish()
	}
}

func (r *Reconciler) recount(to Standing) {
	if to != r.standing {
		r.emit(Recount{r.standing, to})
		r.standing = to
	}
}

// survey is asked for several times in one Step, and is made once.
func (r *Reconciler) survey(c *fleet.Cluster) detect.Survey {
	if r.surveyed != c {
		r.surveyed, r.lastSurvey = c, detect.SurveyOf(*c, r.view.Sighting)
	}
	return r.lastSurvey
}

// urgent reports whether the cluster can't take writes without the operator.
func (r *Reconciler) urgent(c *fleet.Cluster) bool {
	return !r.paused && (r.shut || c.Phase != fleet.Open || c.Will.Unsettled() || r.survey(c).Urgent())
}

func (r *Reconciler) thorough() bool {
	s := r.survey(&r.record.Cluster)
	return r.shut || s.Urgent() || s.Down()
}

func (r *Reconciler) awaitTurn(urgent bool, then func()) {
	c := &r.record.Cluster
	holding := !r.paused && r.survey(c).Holding && r.now.Sub(r.since) < LongestHold // one that can't be added must not stay ahead
	need := NeedOf(c, urgent || holding, !r.looked || r.survey(c).Hurried() || holding, r.since, r.now)
	turn := call(r, &r.passing, 0, func(None, error) {
		r.routine = false
		then()
	})
	r.turn, r.routine = turn.ID, need.Class > admission.Hedge
	r.emit(AwaitTurn{turn, Looking, need})
}

// leaveLineIfDown asks again with more right, if the cluster has gone down while it waited among those that take
// writes. In a storm that line is minutes long.
func (r *Reconciler) leaveLineIfDown() {
	if !r.routine {
		return
	}
	cached := r.view.Cached()
	if cached != nil && NeedOf(&cached.Cluster, r.urgent(&cached.Cluster), true, r.since, r.now).Class <= admission.Hedge {
		r.abandon(&r.passing)
		r.endPass(Passed{}, 0)
	}
}

func (r *Reconciler) releaseTurn() {
	if r.turn != 0 {
		r.emit(Release{r.turn})
	}
	r.turn, r.routine = 0, false
}
