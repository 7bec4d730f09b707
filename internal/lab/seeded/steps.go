package seeded

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

const (
	callTimeout      = 3 * time.Second
	schedulerTimeout = 20 * time.Second
)

type callKey struct {
	volume fleet.VolumeID
	mirror fleet.MirrorID
	kind   string
}

// take makes a step's call, unless the same one is in flight.
func (o *operator) take(p *pass, step plan.Step) {
	w, key, n := o.w, callKey{step.Volume, step.Mirror(), step.Kind()}, o.notesOn(step.Volume)
	if step.Schedule != "" {
		o.schedule(p, step, n)
		return
	}
	d, m := w.volume(step.Volume), w.machine(step.Machine)
	if w.now < o.calls[key] || d == nil && key.mirror == "" || m == nil {
		return
	}
	o.calls[key] = w.now + callTimeout
	w.log("%s: %v", o.id, step)
	w.reached(key.kind, d, o)
	answer := func(refusal *fleet.Refusal, learn func() reply) {
		w.send(m.host, o.actor, func() {
			if learn == nil {
				o.trail.heed(nil)
			} else {
				o.trail.heed(learn())
			}
			if delete(o.calls, key); refusal == nil {
				o.wakeSoon()
			} else {
				w.log("%s: %v: %v", o.id, step, refusal)
			}
		})
	}
	done := func(refusal *fleet.Refusal) { answer(refusal, nil) }
	toAgent := func(do func()) { w.send(o.host, m.agent, do) }
	toSource := func(to fleet.Identity, stretches []fleet.Stretch, do func()) {
		o.relay(m, to, stretches, func() {
			delete(o.calls, key)
			o.trail.heed(nil)
			n.rewriteFailed[to] = fleet.Refuse(fleet.Unchecked, "the tail could not be relayed")
			w.log("%s: %v: %v", o.id, step, n.rewriteFailed[to])
		}, do)
	}
	toMember := func(id fleet.Identity, do func(*process)) {
		if member := w.listening(step.Member, id); member != nil {
			w.send(o.host, member.actor, func() {
				if member.id == id {
					do(member)
				}
			})
		}
	}
	switch {
	case step.Testify != nil:
		toAgent(func() {
			m.testify(d, *step.Testify, func(t fleet.Testimony, refusal *fleet.Refusal) {
				held := w.witness(d)
				answer(refusal, func() reply {
					if refusal != nil {
						return nil
					}
					n.testimony, n.testifiedAt, n.witnessed = &t, o.time(), held
					n.testifiedIn, n.thorough = p.Cluster.Generation, step.Testify.Thorough
					return testified(t)
				})
			})
		})
	case step.TestifyMirror != nil:
		toAgent(func() {
			said := heardMirror{MirrorTestimony: m.testifyMirror(key.mirror, step.TestifyMirror.Seal), in: p.Cluster.Generation}
			if k := m.keeps(key.mirror); k != nil {
				said.held = k.mirrorFiles
			}
			answer(nil, func() reply { return o.hearMirror(said) })
		})
	case step.DeleteMirror != "":
		toAgent(func() {
			m.deleteMirror(m.keeps(key.mirror))
			said := heardMirror{MirrorTestimony: m.testifyMirror(key.mirror, false), in: p.Cluster.Generation}
			answer(nil, func() reply { return o.hearMirror(said) })
		})
	case step.NoteMirrors != nil:
		req := *step.NoteMirrors
		toAgent(func() {
			m.noteMirrors(d, req.Identity, req.Notes, func(state *message.MemberState, refusal *fleet.Refusal) {
				answer(refusal, func() reply { return runsAs(req.Identity, req.Notes, state) })
			})
		})
	case step.Carry != nil:
		toSource(step.Carry.To, step.Carry.Origin.Tail, func() {
			m.carry(d, *step.Carry, func(state *message.MemberState, refusal *fleet.Refusal) {
				answer(refusal, func() reply {
					n.rewriteFailed[step.Carry.To] = refusal
					return runsAs(step.Carry.To, step.Carry.Mirrors, state)
				})
			})
		})
	case step.Rewrite != nil:
		req := *step.Rewrite
		toSource(req.To, map[bool][]fleet.Stretch{true: req.Origin.Tail}[req.Kind == fleet.AsSource], func() {
			m.rewrite(d, req, func(refusal *fleet.Refusal) {
				answer(refusal, func() reply {
					n.rewriteFailed[req.To] = refusal
					return nil
				})
			})
		})
	case step.Run != nil:
		toAgent(func() {
			m.run(d, *step.Run, p.knownFloors(), func(refusal *fleet.Refusal) {
				answer(refusal, func() reply {
					if n.startFailed = nil; refusal == errReadOnly {
						n.startFailed, n.startedAs = refusal, step.Run.Identity
					}
					return nil
				})
			})
		})
	case step.Restart != nil:
		toAgent(func() { m.restart(d, *step.Restart) })
	case step.RaiseAlarm != nil:
		toMember(*step.RaiseAlarm, func(member *process) { member.setAlarm(true, done) })
	case step.ClearAlarm != nil:
		toMember(*step.ClearAlarm, func(member *process) { member.setAlarm(false, done) })
	case step.Renew:
		record := fleet.RecordCopy{Fleet: fleetID, Version: int64(p.version), Record: p.Cluster}
		toAgent(func() { m.openGate(o, record, step.Volume, func() { delete(o.calls, key) }) })
	case step.Propose != nil:
		toMember(step.Propose.Identity, func(leader *process) { leader.changeMembership(step.Propose.Proposal, done) })
	case step.Compare != nil:
		o.compare(p, *step.Compare)
	case step.CompareOld != nil:
		with := p.Cluster.Identity(step.CompareOld.With)
		toAgent(func() {
			if found := m.compareOld(d, step.CompareOld.Old, w.listening(step.CompareOld.With.Address, with)); found != nil {
				answer(found.Fault, func() reply {
					n.likeness, n.comparedIn = found, p.Cluster.Generation
					return nil
				})
			}
		})
	case step.HandOver != nil:
		toMember(step.HandOver.Identity, func(leader *process) { leader.handOver(step.HandOver.To, done) })
	}
}

// heardMirror is what a keeper said in a generation.
type heardMirror struct {
	fleet.MirrorTestimony
	in fleet.Generation
	// held is what it really had, for the checker alone.
	held mirrorFiles
}

// hearMirror ignores a read that was overtaken by the seal.
func (o *operator) hearMirror(said heardMirror) reply {
	if was := o.mirrors[said.ID]; said.in > was.in || said.in == was.in && (said.Sealed || said.Fault != nil || !was.Sealed) {
		o.mirrors[said.ID] = said
	}
	return func(*pass) {}
}

func (o *operator) schedule(p *pass, step plan.Step, n *notes) {
	w, call := o.w, step.Call()
	silent := call.Machine != "" && o.silent(w.machine(call.Machine))
	if n.moving != nil || call.Verb == scheduling.Detach && !silent && !step.Unused || (call.Verb == scheduling.Attach || call.Verb == scheduling.Start) && silent {
		return
	}
	if call.Verb == scheduling.Delete {
		if n.deleteRefused = o.clearForDeletion(step); n.deleteRefused != nil {
			return
		}
		if d := w.volume(step.Volume); d != nil && d.anothers() {
			w.breach("no other cluster's data is destroyed", "%s has some", d.id)
		}
		w.deleting(p, step.Volume)
	}
	n.moving = &call
	w.log("%s: %v", o.id, step)
	w.reached("scheduled", w.volume(step.Volume), o)
	settle := func() {
		if n.moving == &call {
			n.moving = nil
			o.trail.heed(nil)
			o.wakeSoon()
		}
	}
	w.after(o.actor, schedulerTimeout, settle)
	w.send(o.host, &actor{host: ledgerHost}, func() {
		w.schedule(call, func(v scheduling.Volume) {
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
		found[m.ID] = message.HashReply{Hash: uint32(e.number) | map[bool]uint32{true: 1 << 31}[member.files.diverged], Revision: request.Revision}
	}
	o.comparison = &found
	o.wakeSoon()
}

// knownFloors are all the floors that survived to this pass, for the checker.
func (p *pass) knownFloors() fleet.Floors {
	known := fleet.Floors{}
	known.Merge(p.Floors)
	for _, m := range p.Cluster.Members {
		known[p.Cluster.Identity(m).FloorKey()] = known[p.Cluster.Identity(m).FloorKey()].Merge(fleet.Floor{Starts: m.Starts})
	}
	return known
}
