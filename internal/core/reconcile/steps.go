package reconcile

import (
	"errors"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

// How long each kind of step may take.
const (
	CommandTimeout = 5 * time.Second
	LongTimeout    = 30 * time.Minute // restores, boots and hashes grow with the data
	testifyTimeout = 30 * time.Second
	// A tail is relayed in relayTimeout, and its source takes it and commits in carryTimeout.
	relayTimeout, carryTimeout = time.Minute, 20 * time.Second
)

func limitOf(s *plan.Step) time.Duration {
	switch {
	case s.Testify != nil, s.TestifyMirror != nil, s.Stop != nil:
		return testifyTimeout
	case s.Carry != nil:
		return carryTimeout
	case s.Rewrite != nil, s.Run != nil, s.Defragment != nil, s.Compare != nil, s.CompareOld != nil, s.Fill != nil, s.Feed != nil, s.StoreLastWrites != nil:
		return LongTimeout
	}
	return CommandTimeout
}

// begin takes a step whose turn has come. Some need a call or two before their own.
func (r *Reconciler) begin(j *job) {
	j.state, j.began = running, r.now
	s := *j.step
	if s.Schedule != "" {
		r.clearAndSchedule(j)
		return
	}
	// A call to a machine that falls silent would hang, and keep its lane. A member that lives without its agent is still asked.
	if s.Machine != "" && !r.view.Machine(s.Machine).Silent {
		r.emit(AwaitSilence{call(r, &j.watch, 0, func(None, error) { r.giveUp(j) }), s.Machine})
	}
	switch {
	case s.Testify != nil:
		r.withPromise(j, func(p message.Promised) {
			s.Testify = new(*s.Testify)
			s.Testify.Promised = p
			r.command(j, s, j.record)
		})
	case s.Run != nil:
		r.withPromise(j, func(p message.Promised) {
			s.Run = new(*s.Run)
			s.Run.Promised = p
			r.command(j, s, j.record)
		})
	case s.Carry != nil:
		relayed, tail := r.takeRelayed(), s.Carry.Origin.Tail
		if relayed == s.Carry {
			tail = nil
		}
		r.relayAndCommand(j, s.Carry.To, tail)
	case s.Rewrite != nil && s.Rewrite.Kind == fleet.AsSource:
		r.relayAndCommand(j, s.Rewrite.To, s.Rewrite.Origin.Tail)
	case s.Renew:
		r.openGate(j)
	default:
		r.command(j, s, j.record)
	}
}

// relayAndCommand first copies the entries that a source lacks to its machine (rule 14).
func (r *Reconciler) relayAndCommand(j *job, to fleet.Identity, tail []fleet.Stretch) {
	if len(tail) == 0 {
		r.command(j, *j.step, j.record)
		return
	}
	j.relaying = true
	insist(r, j, relayTimeout, func(c Call[None]) Effect { return RelayTail{c, j.step.Machine, to, tail} }, func(_ None, err error) {
		if err != nil {
			r.failRelay(j, err)
			return
		}
		j.relaying = false
		r.command(j, *j.step, j.record)
	})
}

// failRelay keeps only the text of the failure. A refusal would be taken for a finding about the source.
// The keepers are asked again, since one may no longer have what it said.
func (r *Reconciler) failRelay(j *job, err error) {
	clear(r.mirrors)
	r.take(j, Reply{}, errors.New(err.Error()))
}

// openGate tells a member's agent that the generation has opened, from the record that was last acted on.
func (r *Reconciler) openGate(j *job) {
	if m := r.acted.Member(j.step.Volume); m == nil || !r.acted.Leases(r.acted.Identity(*m)) {
		r.take(j, Reply{}, fleet.Refuse(fleet.Mismatch, "%s is no longer a member of an open generation", j.step.Volume))
		return
	}
	r.command(j, *j.step, r.acted)
}

func (r *Reconciler) command(j *job, s plan.Step, record *Record) {
	effect := func(c Call[Reply]) Effect { return Command{c, s, record} }
	then := func(found Reply, err error) { r.take(j, found, err) }
	switch {
	case s.Compare != nil:
		r.compare(j, effect)
	case worthRepeating(&s):
		insist(r, j, limitOf(&s), effect, then)
	default:
		r.emit(effect(call(r, &j.calls, limitOf(&s), then)))
	}
}

func (r *Reconciler) giveUp(j *job) {
	if j.relaying {
		r.failRelay(j, errGivenUp)
	} else {
		r.take(j, Reply{}, errGivenUp)
	}
}

// take keeps what a command has shown, and ends its job.
func (r *Reconciler) take(j *job, found Reply, err error) {
	r.keepOutcome(j, err)
	var said reply
	if err == nil {
		said = r.keepFinding(j, found)
	}
	r.end(j, said, err)
}

// keepOutcome notes how an attempt to start a member, to make a volume into one, or to open its gate has ended.
func (r *Reconciler) keepOutcome(j *job, err error) {
	s := j.step
	if s.Run != nil {
		r.mutes.forget(s.Member.Control)
	}
	switch {
	case s.Renew:
		r.shut = r.shut || err != nil && s.Class == admission.Down
	case errors.Is(err, errGivenUp):
	case s.Fill != nil && fleet.ReasonOf(err) != fleet.Busy:
		kept := r.of(s.Volume)
		kept.filledAs = append(kept.filledAs, s.Fill.Identity)
	case s.Feed != nil:
		r.of(s.Volume).fedAs = *s.Feed
	case s.Run != nil:
		kept := r.of(s.Volume)
		kept.startFailed, kept.startedAs = asRefusal(err), s.Run.Identity
	case s.Carry != nil:
		kept := r.of(s.Carry.To.Volume)
		kept.rewriteFailed, kept.rewroteFor = asRefusal(err), s.Carry.To
	case s.Rewrite != nil:
		kept := r.of(s.Rewrite.To.Volume)
		kept.rewriteFailed, kept.rewroteFor = asRefusal(err), s.Rewrite.To
	}
}

// keepFinding takes the reply of a command that has succeeded. It returns nil unless that tells the step's whole effect.
func (r *Reconciler) keepFinding(j *job, found Reply) reply {
	switch s, c := j.step, &j.record.Cluster; {
	case s.Testify != nil:
		kept := r.of(s.Volume)
		kept.testimony, kept.testifiedAt, kept.testifiedIn, kept.thorough = found.Testimony, r.now, c.Generation, s.Testify.Thorough
		return testified(found.Testimony)
	case s.Word != nil:
		r.of(s.Volume).heir = found.Heir
	case s.Standby != nil:
		r.hearMirror(c, *found.Mirror, r.now)
	case s.TestifyMirror != nil:
		r.hearMirror(c, *found.Mirror, r.now)
		return func(*plan.Observation) {}
	case s.DeleteMirror != "":
		r.hearMirror(c, fleet.MirrorTestimony{ID: s.DeleteMirror, Machine: s.Machine, Fault: fleet.Refuse(fleet.Empty, "it was deleted")}, r.now)
	case s.NoteMirrors != nil && found.Member != nil:
		return runsAs(s.NoteMirrors.Identity, s.NoteMirrors.Notes, *found.Member)
	case s.Carry != nil:
		return runsAs(s.Carry.To, s.Carry.Mirrors, *found.Member)
	case s.Compare != nil:
		r.comparison = found.Comparison
	case s.CompareOld != nil:
		kept := r.of(s.CompareOld.Old.Volume)
		kept.likeness, kept.comparedIn = found.Likeness, c.Generation
	case copyTarget(s, c) != nil:
		learner := copyTarget(s, c)
		r.emit(HoldWhileCopying{j.turn, learner.Address, c.Identity(*learner)})
		j.turn = 0
	}
	return nil
}

func asRefusal(err error) *fleet.Refusal {
	if refusal, ok := errors.AsType[*fleet.Refusal](err); ok || err == nil {
		return refusal
	}
	return fleet.Refuse(fleet.Unchecked, "%v", err)
}
