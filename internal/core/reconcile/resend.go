package reconcile

import (
	"errors"
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

// ResendAfter is how long a recovery's command may go unanswered before it is sent again. It is above
// api.AlignWait, which a sound call may take, and below the second that the planner waits for a freeze.
const ResendAfter = 750 * time.Millisecond

// worthRepeating reports whether a command does no harm if repeated, and a cluster may be waiting for it.
func worthRepeating(s *plan.Step) bool {
	// Whatever their class, these hold a lane that an override or a release may need.
	always := s.Testify != nil || s.TestifyMirror != nil || s.NoteMirrors != nil || s.Word != nil
	return always || (s.Carry != nil || s.Renew) && s.Class == admission.Down
}

// insist makes a call, and again after each wait with no answer and no progress, so that a lost request or reply
// does not cost the whole limit. A slow call looks like a lost one, so the earlier ones go on, and the waits grow.
// The first answer ends them all.
func insist[T any](r *Reconciler, j *job, limit time.Duration, effect func(Call[T]) Effect, then func(T, error)) {
	deadline, wait := r.now.Add(limit), ResendAfter
	answered := func(value T, err error) {
		r.abandon(&j.calls)
		then(value, err)
	}
	var check func()
	check = func() {
		if r.now.Sub(j.moved) >= wait && r.now.Before(deadline) {
			j.moved, wait = r.now, wait+wait/2
			r.emit(effect(call(r, &j.calls, deadline.Sub(r.now), func(value T, err error) {
				// A copy that could not get through says nothing of the first, which ends with the limit at the latest.
				if _, refused := errors.AsType[*fleet.Refusal](err); refused || err == nil {
					answered(value, err)
				}
			})))
		}
		if r.now.Before(deadline) {
			r.after(&j.calls, wait-r.now.Sub(j.moved), check)
		}
	}
	j.moved = r.now
	r.after(&j.calls, wait, check)
	r.emit(effect(call(r, &j.calls, limit, answered)))
}

func (r *Reconciler) progressed(id CallID) {
	for _, j := range r.jobs {
		if slices.ContainsFunc(r.waits, func(w wait) bool { return w.call == id && w.task == &j.calls }) {
			j.moved = r.now
		}
	}
}
