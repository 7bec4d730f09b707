package reconcile

import (
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// A member notes its last promise on its machine (rule 7). When its volume moves, that must follow if it can.

// keepPromise remembers the highest promise that a member was heard to have made.
func (k *knowledge) keepPromise(id fleet.Identity, p fleet.Promise) {
	found := k.of(id.Volume)
	found.promised = found.promised.Merge(message.PromisedBy(id, p))
}

// withPromise finds what a job's volume must hold when it is read on the job's machine. It waits for the machine
// that the volume has left only while that may answer, since a dead one's volumes are needed most.
func (r *Reconciler) withPromise(j *job, then func(message.Promised)) {
	m := j.record.Member(j.step.Volume)
	if m == nil {
		then(message.Promised{})
		return
	}
	found, id := r.of(m.Volume), j.record.Identity(*m)
	left := r.view.Machine(m.Machine)
	if left.ID == "" || left.ID == j.step.Machine || left.Silent || left.CutOff {
		then(found.promised)
		return
	}
	goOn := func(None, error) {
		r.abandon(&j.calls)
		then(found.promised)
	}
	r.emit(AwaitSilence{call(r, &j.calls, 0, goOn), left.ID})
	r.emit(AskPromise{call(r, &j.calls, CommandTimeout, func(p fleet.Promise, err error) {
		if err == nil {
			r.keepPromise(id, p)
		}
		goOn(None{}, err)
	}), left.ID, id})
}
