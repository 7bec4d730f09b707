package seeded

import (
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
	"requorum/internal/plan"
)

const (
	callTimeout      = 3 * time.Second
	schedulerTimeout = 20 * time.Second
)

type callKey struct {
	volume fleet.VolumeID
	kind   string
}

// take makes a step's call, unless the same one is in flight.
func (o *operator) take(p *pass, step plan.Step) {
	w, key, n := o.w, callKey{step.Volume, step.Kind()}, o.notesOn(step.Volume)
	if step.Schedule != "" {
		o.schedule(p, step, n)
		return
	}
	d, m := w.volume(step.Volume), w.machine(step.Machine)
	if w.now < o.calls[key] || d == nil || m == nil {
		return
	}
	o.calls[key] = w.now + callTimeout
	w.log("%s: %v", o.id, step)
	w.reached(key.kind, d, o)
	answer := func(refusal *fleet.Refusal, learn func()) {
		w.send(m.host, o.actor, func() {
			if learn != nil {
				learn()
			}
			if delete(o.calls, key); refusal == nil {
				o.wakeSoon()
			} else {
				w.log("%s: %v: %v", o.id, step, refusal)
			}
		})
	}
	reply := func(refusal *fleet.Refusal) { answer(refusal, nil) }
	toAgent := func(do func()) { w.send(o.host, m.agent, do) }
	toMember := func(id fleet.Identity, do func(*process)) {
		if member := w.listening(step.Member, id); member != nil {
			w.send(o.host, member.actor, func() { do(member) })
		}
	}
	switch {
	case step.Testify != nil:
		toAgent(func() {
			m.testify(d, *step.Testify, func(t fleet.Testimony, refusal *fleet.Refusal) {
				held := w.witness(d)
				answer(refusal, func() {
					if refusal == nil {
						n.testimony, n.testifiedAt, n.witnessed = &t, o.time(), held
						n.testifiedIn, n.thorough = p.Cluster.Generation, step.Testify.Thorough
					}
				})
			})
		})
	case step.Rewrite != nil:
		toAgent(func() {
			m.rewrite(d, *step.Rewrite, func(refusal *fleet.Refusal) {
				answer(refusal, func() { n.rewriteFailed[step.Rewrite.To.Member] = refusal })
			})
		})
	case step.Run != nil:
		toAgent(func() { m.run(d, *step.Run, p.knownFloors(), reply) })
	case step.Restart != nil:
		toAgent(func() { m.restart(d, *step.Restart) })
	case step.Rule != nil:
		toMember(step.Rule.Identity, func(member *process) { member.obey(step.Rule.Ruling) })
	case step.Renew:
		toAgent(func() {
			m.renew(o, filter(m.processes(), func(p *process) bool { return !p.leased() }), func() { delete(o.calls, key) })
		})
	case step.Propose != nil:
		toMember(step.Propose.Identity, func(leader *process) { leader.changeMembership(step.Propose.Proposal, reply) })
	case step.Compare != nil:
		o.compare(p, *step.Compare)
	case step.HandOver != nil:
		toMember(step.HandOver.Identity, func(leader *process) { leader.handOver(step.HandOver.To, reply) })
	}
}

func (o *operator) schedule(p *pass, step plan.Step, n *notes) {
	w, call := o.w, step.Call()
	silent := call.Machine != "" && o.silent(w.machine(call.Machine))
	if n.moving != nil || call.Verb == orchestrator.Detach && !silent || (call.Verb == orchestrator.Attach || call.Verb == orchestrator.Start) && silent {
		return
	}
	if call.Verb == orchestrator.Delete {
		w.deleting(p, step.Volume)
	}
	n.moving = &call
	w.log("%s: %v", o.id, step)
	w.reached("scheduled", w.volume(step.Volume), o)
	settle := func() {
		if n.moving == &call {
			n.moving = nil
			o.wakeSoon()
		}
	}
	w.after(o.actor, schedulerTimeout, settle)
	w.send(o.host, &actor{host: ledgerHost}, func() {
		w.schedule(call, func(v orchestrator.Volume) {
			w.send(ledgerHost, o.actor, func() {
				n.learn(v)
				settle()
			})
		})
	})
}

// compare gives each member's history, up to a revision, as its hash.
func (o *operator) compare(p *pass, request plan.CompareRequest) {
	found := plan.Comparison{}
	for _, m := range request.Members {
		member := o.w.listening(m.Address, p.Cluster.Identity(m))
		if member == nil || !o.w.answers(o.host, member.actor) || member.state.revision < request.Revision {
			return
		}
		e := member.state
		for e.parent != nil && e.parent.revision >= request.Revision {
			e = e.parent
		}
		found[m.ID] = api.HashReply{Hash: uint32(e.number) | map[bool]uint32{true: 1 << 31}[member.files.diverged], Revision: request.Revision, Overwrites: member.files.overwrites}
	}
	o.comparison = &found
	o.wakeSoon()
}

// knownFloors are all the floors that survived to this pass, for the checker.
func (p *pass) knownFloors() fleet.Floors {
	known := fleet.Floors{}
	known.Merge(p.Floors)
	for _, m := range p.Cluster.Members {
		known[m.ID] = known[m.ID].Merge(fleet.Floor{Starts: m.Starts})
	}
	return known
}
