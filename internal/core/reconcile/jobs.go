package reconcile

import (
	"errors"
	"reflect"
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

const (
	schedulerLane = "scheduler"
	// A step that fails is tried again after firstRetry, then twice as long, up to lastRetry.
	firstRetry, lastRetry = 20 * time.Millisecond, 2 * time.Second
	// A start or rewrite that shows no effect for firstPatience is sent again, then after twice as long.
	firstPatience = 10 * time.Second
)

// errGivenUp ends a step whose answer is no longer waited for. It is no finding about the step's volume.
var errGivenUp = errors.New("the wait for it was given up")

// lane holds one job at a time: a volume's scheduler call, or its step of one other kind.
type lane struct {
	kind   string
	volume fleet.VolumeID
	mirror fleet.MirrorID
}

func laneOf(s *plan.Step) lane {
	if s.Schedule != "" {
		return lane{kind: schedulerLane, volume: s.Volume}
	}
	return lane{s.Kind(), s.Volume, s.Mirror()}
}

type jobState int

const (
	queued jobState = iota
	running
	// finished: the look in progress may be older than its effect, so its lane stays taken.
	finished
	// reaped: the lane is free again, and remembers how long to wait if the step is wanted again.
	reaped
)

// job is a step that has been asked for.
type job struct {
	lane lane
	step *plan.Step
	// record is the one that the step followed from.
	record   *Record
	state    jobState
	resource Resource
	request  admission.Request
	// turn is zero unless it holds one, or waits for one.
	turn  CallID
	retry time.Duration
	// notBefore is when the same step may be tried again.
	notBefore      time.Time
	began          time.Time
	took, patience time.Duration
	// calls are those of the stage that it is in, and watch lasts as long as it runs.
	calls, watch task
	// moved is when one of those calls was last sent, or its stream last moved.
	moved time.Time
	// relaying is set while its tail is on the way.
	relaying bool
}

// forlorn reports whether to stop waiting for a start or a rewrite. They may rightly take many
// minutes, so one whose request or reply was lost, or whose disk hangs, would hold its lane and its
// machine's slot that long. An agent finishes what it has begun, so giving up costs nothing.
func (j *job) forlorn(now time.Time, c *fleet.Cluster, wanted *plan.Step) bool {
	switch {
	case j.state != running || j.step.Run == nil && j.step.Rewrite == nil:
		return false
	case c.Member(j.step.Volume) == nil || wanted != nil && wanted.Machine != j.step.Machine:
		return true
	}
	return wanted != nil && j.resource != restoring && now.Sub(j.began) > j.patience
}

// want makes the queued jobs match the steps. Jobs that are running carry on. It reports whether a
// new one is a short command that waits for no turn.
func (r *Reconciler) want(steps []plan.Step) (commanded bool) {
	wanted := make(map[lane]*plan.Step, len(steps))
	for i := range steps {
		wanted[laneOf(&steps[i])] = &steps[i]
	}
	asked := r.withdraw(wanted)
	for i := range steps {
		s := &steps[i]
		l := laneOf(s)
		// The end of an attach that fills the machine brings a new look.
		if wanted[l] != s || s.Schedule == scheduling.Attach && r.filling(s) {
			continue
		}
		j := r.takeLane(l, s)
		if j == nil {
			continue
		}
		if first, ok := asked[l]; ok {
			j.request.Queued = first
		}
		r.enqueue(j)
		commanded = commanded || j.resource == noResource && s.Rewrite == nil
	}
	return commanded
}

// withdraw drops the jobs that are not wanted as they are, and returns when each was first asked for.
func (r *Reconciler) withdraw(wanted map[lane]*plan.Step) map[lane]time.Time {
	c, asked := &r.record.Cluster, map[lane]time.Time{}
	for _, j := range r.jobs {
		if j.forlorn(r.now, c, wanted[j.lane]) {
			r.giveUp(j)
		}
	}
	r.jobs = slices.DeleteFunc(r.jobs, func(j *job) bool {
		s := wanted[j.lane]
		unwanted := j.state == reaped && s == nil || j.state == queued && (!reflect.DeepEqual(s, j.step) || j.request.Priority != c.Spec.Priority)
		if unwanted {
			asked[j.lane] = j.request.Queued
			r.abandon(&j.calls)
			r.release(j)
		}
		return unwanted
	})
	return asked
}

// takeLane returns a new job in the lane, or nil if that is taken or it is too soon to try the step again.
func (r *Reconciler) takeLane(l lane, s *plan.Step) *job {
	retry, patience := firstRetry, firstPatience
	if old := r.jobIn(l); old != nil {
		if old.state != reaped {
			return nil
		}
		if old.step.String() == s.String() {
			if wait := old.notBefore.Sub(r.now); wait > 0 {
				r.abandon(&old.watch)
				r.after(&old.watch, wait, r.signal)
				return nil
			}
			retry, patience = min(2*old.retry, lastRetry), min(max(old.patience, 2*old.took), LongTimeout)
		}
		r.jobs = slices.DeleteFunc(r.jobs, func(j *job) bool { return j == old })
	}
	j := &job{lane: l, step: s, record: r.record, resource: resourceOf(s, &r.record.Cluster), retry: retry, patience: patience}
	j.request = admission.Request{Class: s.Class, Priority: r.record.Spec.Priority, Since: r.since, HeadStart: s.HeadStart, Queued: r.now}
	r.jobs = append(r.jobs, j)
	return j
}

func (r *Reconciler) enqueue(j *job) {
	if shut := r.view.Load().Shut; j.step.Unawaited && j.resource == noResource && shut > 0 {
		r.letGatesOpen(j, r.now.Add(CalmFor/4+time.Duration(shut)*pollApart))
		return
	}
	if j.resource == noResource {
		r.begin(j)
		return
	}
	turn := call(r, &j.calls, 0, func(None, error) { r.begin(j) })
	j.turn = turn.ID
	r.emit(AwaitTurn{turn, j.resource, j.request})
}

// letGatesOpen begins a job once the fleet's other hot recoveries have opened their gates, since their first writes
// go first. The limit is for those that are stuck, and grows with how many there were.
func (r *Reconciler) letGatesOpen(j *job, limit time.Time) {
	j.request.Queued = r.now
	if r.view.Load().Shut == 0 || !r.now.Before(limit) {
		r.begin(j)
		return
	}
	r.after(&j.calls, min(max(pollApart, limit.Sub(r.now)/32), CalmFor/4), func() { r.letGatesOpen(j, limit) })
}

func (r *Reconciler) release(j *job) {
	if j.turn != 0 {
		r.emit(Release{j.turn})
	}
	j.turn = 0
}

// end finishes a job that was running. said is set if the reply tells the step's whole effect.
func (r *Reconciler) end(j *job, said reply, err error) {
	r.abandon(&j.calls, &j.watch)
	r.release(j)
	r.trail.heed(said, err)
	j.state, j.notBefore, j.took = finished, r.now.Add(j.retry), r.now.Sub(j.began)
	if !errors.Is(err, errGivenUp) {
		r.emit(StepEnded{j.step, j.record, j.began.Sub(j.request.Queued), j.took, err})
	}
	goesOn := err == nil && r.goOn(j)
	if !goesOn && (r.trail.surprised || !r.awaitsEvidence()) {
		r.signal()
	}
	if !r.reconciles {
		r.after(&r.background, 0, r.finishIfStepsEnded)
	}
}

// goOn takes the steps that follow a job's, unless the record has changed since. Their ends bring the next look.
func (r *Reconciler) goOn(done *job) (begun bool) {
	if done.record.Version != r.record.Version {
		return false
	}
	for _, s := range done.step.Then {
		j := r.takeLane(laneOf(&s), &s)
		if j != nil {
			r.enqueue(j)
			begun = true
		}
	}
	return begun
}

// aboutToGoOn reports whether such steps wait for a job that has only just been asked for.
func (r *Reconciler) aboutToGoOn() bool {
	return slices.ContainsFunc(r.jobs, func(j *job) bool {
		return j.state <= running && len(j.step.Then) > 0 && r.now.Sub(j.request.Queued) < routineDelay
	})
}

func (r *Reconciler) jobIn(l lane) *job {
	if i := slices.IndexFunc(r.jobs, func(j *job) bool { return j.lane == l }); i >= 0 {
		return r.jobs[i]
	}
	return nil
}

// filling reports whether another of the cluster's volumes is bound for the step's machine. An attach
// that leaves its queue during a look can't be withdrawn, and the plan from that look may give its
// machine to another member.
func (r *Reconciler) filling(s *plan.Step) bool {
	return slices.ContainsFunc(r.jobs, func(j *job) bool {
		return j.state != reaped && j.step.Schedule == scheduling.Attach && j.step.Machine == s.Machine && j.step.Volume != s.Volume
	})
}

// reap frees the lanes of finished jobs, since the look that begins now will see their effects. A
// step that is wanted again counts as having failed, whatever it returned, so nothing can spin.
func (r *Reconciler) reap() {
	for _, j := range r.jobs {
		if j.state == finished {
			j.state = reaped
		}
	}
}

// commanding reports whether an agent or a member is carrying out one of the cluster's steps, or is about to.
func (r *Reconciler) commanding() bool {
	return slices.ContainsFunc(r.jobs, func(j *job) bool { return j.lane.kind != schedulerLane && j.state <= running })
}

// onlyQueued reports whether the cluster has steps, and all of them wait their turn.
func (r *Reconciler) onlyQueued() bool {
	return len(r.jobs) > 0 && !slices.ContainsFunc(r.jobs, func(j *job) bool { return j.state != queued })
}
