package reconcile

import (
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// A member notes its last promise on its machine (rule 7). When its volume moves, that must follow if it can.

// keepPromise remembers the highest promise that a member was heard to have made.
func (k *knowledge) keepPromise(id fleet.Identity, p fleet.Promise) {
	found := k.of(id.Volume)
	found.promised = found.promised.Merge(message.PromisedBy(id, p))
}

// permitted has the machines that each volume's permits have gone to. A member may run and move on again
// before a quorum has put its machine on record.
type permitted map[fleet.VolumeID][]fleet.MachineID

// withPromise finds what a job's volume must hold when it is read on the job's machine.
func (r *Reconciler) withPromise(j *job, then func(message.Promised)) {
	m := j.record.Member(j.step.Volume)
	if m == nil {
		then(message.Promised{})
		return
	}
	left := r.permitted[m.Volume]
	if j.step.Run != nil && !slices.Contains(left, j.step.Machine) {
		r.permitted[m.Volume] = append(left, j.step.Machine)
	}
	if !slices.Contains(left, m.Machine) {
		left = append(slices.Clip(left), m.Machine)
	}
	r.askPromises(j, j.record.Identity(*m), left, then)
}

// askPromises waits for a machine that the volume has left only while that may answer, since a dead one's
// volumes are needed most.
func (r *Reconciler) askPromises(j *job, id fleet.Identity, left []fleet.MachineID, then func(message.Promised)) {
	i := slices.IndexFunc(left, func(on fleet.MachineID) bool {
		m := r.view.Machine(on)
		return m.ID != "" && m.ID != j.step.Machine && !m.Silent && !m.CutOff
	})
	if i < 0 {
		then(r.of(id.Volume).promised)
		return
	}
	goOn := func(None, error) {
		r.abandon(&j.calls)
		r.askPromises(j, id, left[i+1:], then)
	}
	r.emit(AwaitSilence{call(r, &j.calls, 0, goOn), left[i]})
	r.emit(AskPromise{call(r, &j.calls, CommandTimeout, func(p fleet.Promise, err error) {
		if err == nil {
			r.keepPromise(id, p)
		}
		goOn(None{}, err)
	}), left[i], id})
}
