package seeded

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/reconcile"
	"requorum/internal/core/scheduling"
)

// breakAfter is how long a caller may take to find that its connection has lost a message, or its other end.
const breakAfter = 3 * time.Second

var errBroken = errors.New("the connection failed")

// callMachine performs the calls to agents, members and the scheduler.
func (k *worker) callMachine(effect reconcile.Effect) bool {
	switch w := k.w; e := effect.(type) {
	case reconcile.AskAgent:
		callAgent(k, e.Call, e.Machine, func(m *machine, reply replier[reconcile.AgentWord]) { reply(m.lookBoth(e.Identity), nil) })
	case reconcile.AskMember:
		callMember(k, e.Call, e.Address, e.Identity, func(p *process, reply replier[*message.MemberState]) { p.lookAndProve(e.Prove, reply) })
	case reconcile.AskPromise:
		k.askedPromise[e.Machine] = w.now
		callAgent(k, e.Call, e.Machine, func(m *machine, reply replier[fleet.Promise]) { reply(m.notedPromise(e.Identity), nil) })
	case reconcile.ClearForDeletion:
		delete(k.seenOwn, e.Volume.Volume)
		callAgent(k, e.Call, e.Machine, func(m *machine, reply replier[reconcile.None]) {
			if d := k.w.volume(e.Volume.Volume); d != nil && !d.anothers() {
				k.seenOwn[d.id] = true
			}
			reply(reconcile.None{}, m.clearForDeletion(e.Volume))
		})
	case reconcile.RelayTail:
		answer := expect(k, e.Call, func() bool { return false })
		w.relay(k.o.actor, w.machine(e.Machine), e.To, e.Tail, func(err error) { answer(reconcile.None{}, err) })
	case reconcile.Command:
		k.command(e)
	case reconcile.Schedule:
		k.schedule(e)
	case reconcile.Cancel:
		delete(k.open, e.Call)
		k.silences = slices.DeleteFunc(k.silences, func(s reconcile.AwaitSilence) bool { return s.ID == e.Call })
	default:
		return false
	}
	return true
}

// replier ends a call at the side that serves it.
type replier[T any] = func(T, *fleet.Refusal)

// expect returns what answers a call. The call fails by itself at its limit, or once its connection is found broken.
func expect[T any](k *worker, c reconcile.Call[T], broken func() bool) (answer func(T, error)) {
	w, deadline := k.w, k.w.now+c.Limit
	k.open[c.ID] = true
	answer = func(value T, err error) {
		delete(k.open, c.ID)
		k.step(c.Answer(value, err))
	}
	var watch func()
	watch = func() {
		var none T
		switch {
		case !k.open[c.ID]:
		case w.now >= deadline:
			answer(none, os.ErrDeadlineExceeded)
		case broken():
			answer(none, errBroken)
		default:
			w.after(k.o.actor, min(breakAfter, deadline-w.now), watch)
		}
	}
	w.after(k.o.actor, min(breakAfter, c.Limit), watch)
	return answer
}

// exchange makes a call over the network. The request and the reply may each come late, twice or never.
func exchange[T any](k *worker, c reconcile.Call[T], to *actor, serve func(replier[T])) {
	w, o, lost := k.w, k.o, false
	answer := expect(k, c, func() bool { return lost || to.dead })
	// A machine that is up says at once that nothing listens.
	if to.dead && !w.machines[to.host].off && w.net.joins(o.host, to.host) {
		var none T
		w.after(o.actor, w.latency(), func() { answer(none, errBroken) })
		return
	}
	lost = !w.send(o.host, to, func() {
		serve(func(value T, refusal *fleet.Refusal) {
			var err error
			if refusal != nil {
				err = refusal
			}
			lost = to.dead || !w.send(to.host, o.actor, func() { answer(value, err) })
		})
	})
}

func callAgent[T any](k *worker, c reconcile.Call[T], on fleet.MachineID, serve func(*machine, replier[T])) {
	m := k.w.machine(on)
	if m == nil {
		var none T
		k.later(0, func() reconcile.Event { return c.Answer(none, errBroken) })
		return
	}
	exchange(k, c, m.agent, func(reply replier[T]) { serve(m, reply) })
}

func callMember[T any](k *worker, c reconcile.Call[T], at fleet.Address, id fleet.Identity, serve func(*process, replier[T])) {
	var none T
	on, _, _ := strings.Cut(at.Control, ":")
	switch p, m := k.w.listening(at, id), k.w.machine(fleet.MachineID(on)); {
	case m == nil:
		k.later(0, func() reconcile.Event { return c.Answer(none, errBroken) })
	case p == nil:
		exchange(k, c, &actor{host: m.host, dead: true}, nil)
	default:
		exchange(k, c, p.actor, func(reply replier[T]) {
			if p.id == id {
				serve(p, reply)
			} else {
				reply(none, fleet.Refuse(fleet.Mismatch, "it has been carried"))
			}
		})
	}
}

// listening returns the process at an address, if it is the member that the caller means.
func (w *world) listening(at fleet.Address, id fleet.Identity) *process {
	if i := slices.IndexFunc(w.processes, func(p *process) bool { return p.id == id && p.address == at }); i >= 0 {
		return w.processes[i]
	}
	return nil
}

// lookBoth is the agent's word on a volume, with that of its member if that answers at once.
func (m *machine) lookBoth(id fleet.Identity) reconcile.AgentWord {
	d := m.w.volume(id.Volume)
	word := reconcile.AgentWord{Volume: m.look(d)}
	word.Volume.Floors = maps.Clone(m.floors)
	if p := m.slot(d).process; p != nil && p.id == id && p.awake() {
		word.Member = p.look()
	}
	return word
}

// lookAndProve answers once it has committed a barrier, or has tried for so long.
func (p *process) lookAndProve(wait time.Duration, reply replier[*message.MemberState]) {
	if wait == 0 || p.node == nil || p.leader == 0 {
		reply(p.look(), nil)
		return
	}
	answered := false
	answer := func(proved bool) {
		if !answered {
			state := p.look()
			answered, state.Proved = true, proved
			reply(state, nil)
		}
	}
	p.w.after(p.actor, wait, func() { answer(false) })
	p.prove(func() { answer(true) })
}

func (k *worker) schedule(e reconcile.Schedule) {
	w, o, call := k.w, k.o, e.Request
	if call.Verb == scheduling.Delete {
		w.deleting(e.Record.Cluster, call.Volume, k.seenBlank[call.Volume], k.seenOwn[call.Volume])
		delete(k.seenOwn, call.Volume)
	}
	w.log("%s: %s %s on %s", o.id, call.Verb, call.Volume.Short(), call.Machine)
	w.reached("scheduled", w.volume(call.Volume), o)
	lost := false
	answer := expect(k, e.Call, func() bool { return lost })
	lost = !w.send(o.host, &actor{host: ledgerHost}, func() {
		w.schedule(call, func(v scheduling.Volume) {
			lost = !w.send(ledgerHost, o.actor, func() {
				news := o.learn(v)
				answer(reconcile.None{}, nil)
				if news {
					o.tell(reconcile.News{})
				}
			})
		})
	})
}
