package seeded

import (
	"slices"
	"time"
)

// races are blows that leave an old process alive with something in hand, for the gate to stop.
// Each needs too many things at once for chance to bring about often.
var races = []fault{
	{"leader cut off with a tail until it has moved", onLeader(tailUntilMoved)},
	{"busy reader on a majority that is replaced", onLeader(readWhileReplaced)},
	{"reply in hand during an override", onLeader(replyAcrossOverride)},
	{"proof in hand during a recovery", onLeader(proofAcrossRecovery)},
	{"round under way during a recovery", onLeader(roundAcrossRecovery)},
	{"old majority returns to keepers that forgot", onLeader(forgetSeals)},
}

func (w *world) operatorHosts() (found []host) {
	for _, o := range w.operators {
		found = append(found, o.host)
	}
	return found
}

// tailUntilMoved cuts the leader off, at once or only as its volume is about to be moved. Its old
// process hears from the others again when its successor has booted.
func tailUntilMoved(w *world, p *process) {
	self, peers := []host{p.host}, filter(hostsOf(w.machines), func(h host) bool { return h != p.host })
	w.soonAfter("booted", w.lasting("the leader's hiding", all(w.net.cut(self, w.operatorHosts()), w.net.cut(w.operatorHosts(), self))))
	cutOff := func(string, aim) {
		if w.calm != 0 {
			return
		}
		w.disturbed = w.now
		w.soonAfter("booted", w.lasting("the leader's partition", all(w.net.cut(self, peers), w.net.cut(peers, self))))
		for range 1 + w.rand.IntN(100) { // often more than the others commit meanwhile
			w.ask(p, w.chance(0.7), func() {})
		}
	}
	if w.chance(0.3) {
		cutOff("", aim{})
	} else {
		w.mix.swift, w.traps = true, append(w.traps, &trap{"scheduled", 1, cutOff})
	}
}

// withFollowers returns the machines of a leader and of enough followers to make a majority.
func (w *world) withFollowers(leader *process) []*machine {
	voters := leader.state.members.Voters()
	followers := filter(w.processes, func(p *process) bool { return p != leader && slices.Contains(voters, p.id.Member) })
	machines := []*machine{leader.machine}
	for _, p := range followers[:min(len(followers), len(voters)/2)] {
		machines = append(machines, p.machine)
	}
	return machines
}

// readWhileReplaced keeps rounds going until the detach, and makes the recovery quick.
func readWhileReplaced(w *world, old *process) {
	w.mix.swift = true
	w.isolate(w.withFollowers(old))
	until := w.now + 6*time.Second
	var race func()
	race = func() {
		if p := pick(w, filter(w.processes, func(p *process) bool { return p.gateOpen() && p.id.Generation() > old.id.Generation() })); p != nil {
			w.askOnce(p, true, func() {})
		}
		if w.askOnce(old, false, func() {}); !old.dead && w.now < until {
			w.after(nil, w.between(20*ms, 80*ms), race)
		}
	}
	race()
}

// pauseOnCommit stops the machines between the leader's applying a write and its next step, and wakes
// them once another generation has opened. If the leader applies none, nothing more happens.
func (w *world) pauseOnCommit(leader *process, then func(paused []*machine)) {
	w.askOnce(leader, true, func() {})
	leader.onApply = func() {
		if w.calm == 0 {
			machines := w.withFollowers(leader)
			w.disturbed = w.now
			w.soonAfter("opened", w.lasting("the pause", w.suspend(machines)))
			then(machines)
		}
	}
}

// replyAcrossOverride damages the majority's logs, so that an override follows with every volume sealed.
func replyAcrossOverride(w *world, leader *process) {
	w.pauseOnCommit(leader, func(paused []*machine) {
		w.mix.hasty = true
		for _, d := range filter(w.disksOn(paused), (*disk).own) {
			d.damage = damagedLog
		}
	})
}

// proofAcrossRecovery leaves the volumes sound, so the next generation waits for no lease.
func proofAcrossRecovery(w *world, leader *process) {
	w.pauseOnCommit(leader, func([]*machine) {})
}

// roundAcrossRecovery pauses a leader's majority at some point of a read's round. The leader wakes to
// the rest of that round, and to a read that was sent after the next generation took a write.
func roundAcrossRecovery(w *world, old *process) {
	w.askOnce(old, false, func() {})
	w.after(nil, w.between(2*ms, 12*ms), func() {
		if w.calm != 0 {
			return
		}
		w.disturbed = w.now
		resume := w.lasting("the pause", w.suspend(w.withFollowers(old)))
		w.soonAfter("opened", func() {
			for _, p := range filter(w.processes, (*process).gateOpen) {
				w.askOnce(p, p != old, func() {})
			}
			w.after(nil, 300*ms, func() {
				w.askOnce(old, false, func() {})
				w.after(nil, 5*ms, resume)
			})
		})
	})
}

// forgetSeals cuts a majority off, and empties the keepers of its mirrors once it has been replaced. It
// then hears them again, and nobody else.
func forgetSeals(w *world, old *process) {
	machines := w.withFollowers(old)
	closed := old.id.Generation()
	w.lasting("the partition", w.sever(machines, w.disksOn(machines)))
	w.soonAfter("opened", func() {
		if w.calm == 0 && w.truth.opened() > closed {
			for _, m := range w.machines {
				m.kept = filter(m.kept, func(k *kept) bool { return k.ref.Of.Generation() != closed })
			}
			w.net.spareKeepers = true
			w.lasting("the way to the keepers", func() { w.net.spareKeepers = false })
		}
	})
}
