package reconcile

import (
	"errors"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

// A hot recovery does two things beside a write of the ledger, and not before or after it. Its first look waits for
// no read: the close is a compare-and-swap, and only the verdict needs the floors. And its source is sent the tail
// while the verdict is written, since a tail is checked by whoever uses it.

// ahead is what has been begun in that way.
type ahead struct {
	flooring, relaying task
	// relayed is the carry whose tail has arrived.
	relayed *message.CarryRequest
}

// mayGoAhead reports whether a look is expected to end in the close of a generation, or the release of a dead keeper's mirror.
func (l *look) mayGoAhead() bool {
	r, c := l.r, l.cluster
	if !r.reconciles || r.paused || r.looked || l.full || c.Phase != fleet.Open || c.Blocked != nil || c.Will.Unsettled() {
		return false
	}
	s := r.survey(c)
	if c.Will != nil && s.Stricken() { // the word of the will needs the floors
		return false
	}
	return s.ExpectsAlarm() || s.Hurried()
}

// wentTooFar reports whether a look that read nothing of the ledger has led to anything else.
func (l *look) wentTooFar(d *plan.Decision) bool {
	next := d.Record
	if !l.unread || next == nil {
		return l.unread
	}
	closes := next.Phase == fleet.Closing && onCourse(next)
	releases := next.Phase == fleet.Open && next.Blocked == nil && next.NeedsHeldFloor(*l.cluster) &&
		!slices.ContainsFunc(d.Steps, func(s plan.Step) bool { return s.NoteMirrors == nil })
	return !closes && !releases
}

// readFloorsAhead brings them into the view. Until it has, follow stands in for no look.
func (r *Reconciler) readFloorsAhead(c *fleet.Cluster) {
	var failure error
	answered := func(_ None, err error) {
		failure = errors.Join(failure, err)
		if r.flooring.pending() {
			return
		}
		if failure == nil {
			r.floorsRead, r.floorsAt = c.Generation, r.now
		}
		if len(r.trail.replies) > 0 && !r.awaitsEvidence() {
			r.signal()
		}
	}
	r.abandon(&r.flooring)
	r.emit(AskOperators{call(r, &r.flooring, 0, answered), c.UID})
	r.emit(ReadFloors{call(r, &r.flooring, 0, func(floors fleet.Floors, err error) {
		r.raiseFloors(c.UID, floors)
		answered(None{}, err)
	}), c.UID})
}

func (r *Reconciler) awaitsEvidence() bool { return r.flooring.pending() || r.awaitsMajority() }

// relayAhead sends the tail of a verdict that is about to be written. One that is too long to arrive in that time is sent again.
func (r *Reconciler) relayAhead(steps []plan.Step) {
	r.takeRelayed()
	if i := slices.IndexFunc(steps, func(s plan.Step) bool { return s.Carry != nil && len(s.Carry.Origin.Tail) > 0 }); i >= 0 {
		carry := steps[i].Carry
		r.emit(RelayTail{call(r, &r.relaying, ResendAfter, func(_ None, err error) {
			if err == nil {
				r.relayed = carry
			}
		}), steps[i].Machine, carry.To, carry.Origin.Tail})
	}
}

// takeRelayed ends that, and returns the carry if its tail has arrived.
func (r *Reconciler) takeRelayed() *message.CarryRequest {
	r.abandon(&r.relaying)
	relayed := r.relayed
	r.relayed = nil
	return relayed
}
