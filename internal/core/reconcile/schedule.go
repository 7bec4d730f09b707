package reconcile

import (
	"cmp"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

const (
	scheduleTimeout = time.Minute
	// retryAfter is the pause that a full queue of the scheduler's asks for.
	retryAfter = time.Second
)

// clearAndSchedule has the agent check whose data a step would destroy, once that has its turn at the scheduler (rule 18).
func (r *Reconciler) clearAndSchedule(j *job) {
	s := j.step
	if s.Owner == "" {
		r.schedule(j)
		return
	}
	r.emit(ClearForDeletion{call(r, &j.calls, testifyTimeout, func(_ None, err error) {
		r.of(s.Volume).deleteRefused = asRefusal(err)
		if err != nil {
			r.end(j, nil, err)
		} else {
			r.schedule(j)
		}
	}), s.Machine, message.VolumeRef{UID: s.Owner, Volume: s.Volume}})
}

// schedule makes a scheduler call that may have waited long. The newest reports can veto it.
func (r *Reconciler) schedule(j *job) {
	s := j.step
	switch silent := r.view.Machine(s.Machine).Silent; {
	case s.Schedule == scheduling.Detach && !silent && !s.Unused:
		r.end(j, nil, fleet.Refuse(fleet.Mismatch, "%s answers again", s.Machine))
		return
	case (s.Schedule == scheduling.Attach || s.Schedule == scheduling.Start) && silent:
		r.end(j, nil, fleet.Refuse(fleet.Mismatch, "%s has fallen silent", s.Machine))
		return
	}
	if s.Class == admission.Down { // in a large storm, nothing else may bring the look that hedges it
		r.after(&j.watch, plan.SlowMove, r.signal)
	}
	request := s.Call()
	if s.Schedule == scheduling.Delete { // even one that was not mounted may be by then
		request.Owner = cmp.Or(s.Owner, j.record.UID)
	}
	r.emit(Schedule{call(r, &j.calls, scheduleTimeout, func(_ None, err error) {
		if fleet.ReasonOf(err) == fleet.Busy {
			r.emit(BackOff{j.resource, retryAfter})
		}
		r.end(j, nil, err)
	}), request, j.turn, j.record})
}
