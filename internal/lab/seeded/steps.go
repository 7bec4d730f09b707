package seeded

import (
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
)

// command makes a step's own call.
func (k *worker) command(e reconcile.Command) {
	w, step := k.w, e.Step
	w.log("%s: %v", k.o.id, step)
	w.reached(step.Kind(), w.volume(step.Volume), k.o)
	onArrival := k.promiseFollows(e.Record.Cluster, step)
	toMember := func(id fleet.Identity, do func(*process, func(*fleet.Refusal))) {
		callMember(k, e.Call, step.Member, id, func(p *process, reply replier[reconcile.Reply]) {
			do(p, func(refusal *fleet.Refusal) { reply(reconcile.Reply{}, refusal) })
		})
	}
	switch {
	case step.Fill != nil:
		toMember(step.Fill.Identity, func(p *process, done func(*fleet.Refusal)) { p.fill(*step.Fill, done) })
	case step.RaiseAlarm != nil:
		toMember(*step.RaiseAlarm, func(p *process, done func(*fleet.Refusal)) { p.setAlarm(true, done) })
	case step.ClearAlarm != nil:
		toMember(*step.ClearAlarm, func(p *process, done func(*fleet.Refusal)) { p.setAlarm(false, done) })
	case step.Propose != nil:
		toMember(step.Propose.Identity, func(p *process, done func(*fleet.Refusal)) { p.changeMembership(step.Propose.Proposal, done) })
	case step.HandOver != nil && step.HandOver.Ignore != 0:
		toMember(step.HandOver.Identity, func(p *process, done func(*fleet.Refusal)) { p.ignore(step.HandOver.Ignore, done) })
	case step.HandOver != nil:
		toMember(step.HandOver.Identity, func(p *process, done func(*fleet.Refusal)) { p.handOver(step.HandOver.To, done) })
	case step.Compare != nil:
		k.later(w.latency(), func() reconcile.Event { return e.Answer(k.o.hashes(e.Record.Cluster, *step.Compare)) })
	default:
		callAgent(k, e.Call, step.Machine, func(m *machine, reply replier[reconcile.Reply]) {
			if onArrival != nil {
				onArrival()
			}
			k.serve(m, e, reply)
		})
	}
}

// serve is an agent's side of a command.
func (k *worker) serve(m *machine, e reconcile.Command, reply replier[reconcile.Reply]) {
	w, step := k.w, e.Step
	d := w.volume(step.Volume)
	done := func(refusal *fleet.Refusal) { reply(reconcile.Reply{}, refusal) }
	runs := func(state *message.MemberState, refusal *fleet.Refusal) {
		reply(reconcile.Reply{Member: state}, refusal)
	}
	switch {
	case step.Testify != nil:
		m.testify(d, *step.Testify, func(t fleet.Testimony, refusal *fleet.Refusal) {
			k.volumes[&t] = w.witness(d, m.notedPromise(t.Identity))
			reply(reconcile.Reply{Testimony: &t}, refusal)
		})
	case step.TestifyMirror != nil:
		t := m.testifyMirror(step.Mirror(), step.TestifyMirror.Seal)
		if t.Disk != nil {
			k.mirrored[t.Disk] = m.keeps(t.ID).mirrorFiles
		}
		if step.EndingOf != 0 {
			t.Ending = new(plan.EndingOf(uid, step.EndingOf, w.ledger.certificates))
		}
		reply(reconcile.Reply{Mirror: &t}, nil)
	case step.Standby != nil:
		m.makeStandby(*step.Standby, func(t fleet.MirrorTestimony, refusal *fleet.Refusal) { reply(reconcile.Reply{Mirror: &t}, refusal) })
	case step.Word != nil:
		m.hearWord(*step.Word, func(said message.HeirReply) { reply(reconcile.Reply{Heir: &said}, nil) })
	case step.DeleteMirror != "":
		m.deleteMirror(m.keeps(step.DeleteMirror))
		done(nil)
	case step.NoteMirrors != nil:
		m.noteMirrors(d, step.NoteMirrors.Identity, step.NoteMirrors.Notes, runs)
	case step.Carry != nil:
		m.carry(d, *step.Carry, runs)
	case step.Rewrite != nil:
		m.rewrite(d, *step.Rewrite, done)
		if w.repeatRewrite != nil {
			w.repeatRewrite(func() { w.after(m.agent, 0, func() { m.rewrite(d, *step.Rewrite, done) }) })
		}
	case step.Run != nil:
		m.run(d, *step.Run, k.knownFor(*step.Run), done)
	case step.Restart != nil:
		m.restart(d, *step.Restart)
		done(nil)
	case step.Stop != nil:
		m.halt(d, *step.Stop)
		done(nil)
	case step.Feed != nil:
		m.feed(d, *step.Feed)
		done(nil)
	case step.Renew:
		m.openGate(k.o, fleet.RecordCopy{Fleet: fleetID, Version: int64(e.Record.Version), Record: e.Record.Cluster}, step.Volume, func() { done(nil) })
	case step.CompareOld != nil:
		with := step.CompareOld.With
		if found := m.compareOld(d, step.CompareOld.Old, w.listening(with.Address, e.Record.Identity(with))); found != nil {
			reply(reconcile.Reply{Likeness: found}, nil)
		} else {
			done(fleet.Refuse(fleet.Behind, "%s did not list its rows", with.Volume))
		}
	default:
		panic("the simulation can't take the step " + step.String())
	}
}

// hashes gives each member's history, up to a revision, as its hash.
func (o *operator) hashes(c fleet.Cluster, request plan.CompareRequest) (reconcile.Reply, error) {
	found := plan.Comparison{}
	o.chores.Compare, o.compared = false, o.w.now
	for _, m := range request.Members {
		member := o.w.listening(m.Address, c.Identity(m))
		if member == nil || !o.w.answers(o.host, member.actor) || member.state.revision < request.Revision {
			return reconcile.Reply{}, errBroken
		}
		e := member.state
		for e.parent != nil && e.parent.revision >= request.Revision {
			e = e.parent
		}
		found[m.ID] = message.HashReply{Hash: uint32(e.number) | map[bool]uint32{true: 1 << 31}[member.files.diverged], Revision: request.Revision, Scrubbed: member.scrubFor(request.Lineup)}
	}
	return reconcile.Reply{Comparison: &found}, nil
}
