package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
)

// A member notes each promise on its machine, and its volume must hold that wherever it is read (rule 7).

func (d *data) promise() fleet.Promise {
	_, last, _ := d.span()
	return fleet.PromiseOf(d.term, fleet.MemberID(d.vote), last.Position)
}

// notePromise follows each sync of the log. The note itself is never synced.
func (p *process) notePromise() {
	p.promise = p.files.promise()
	p.machine.promises[p.disk.id] = message.PromisedBy(p.id, p.promise)
}

func (m *machine) notedPromise(id fleet.Identity) fleet.Promise {
	return promiseOf(id, m.promises[id.Volume])
}

// promiseOf is zero if the promise is another member's.
func promiseOf(id fleet.Identity, p message.Promised) fleet.Promise {
	return p.Merge(message.PromisedBy(id, fleet.Promise{})).Promise
}

// hearPromise takes what came with a command.
func (m *machine) hearPromise(d *disk, p message.Promised) {
	s := m.slot(d)
	s.promised = s.promised.Merge(p)
}

// undone says how an intact volume falls short of its member's promise, and has it carry that finding.
func (m *machine) undone(d *disk, id fleet.Identity) string {
	owed := m.slot(d).promised.Merge(message.PromisedBy(id, m.notedPromise(id))).Merge(message.PromisedBy(id, promiseOf(id, d.owed)))
	if d.promise().Keeps(owed.Promise) {
		return ""
	}
	m.w.count("promise found undone")
	d.owed = owed
	return "its member had synced " + owed.Promise.String()
}

// keptPromise checks a volume that resumes as a member or counts as evidence, against the note on its machine.
func (w *world) keptPromise(c *contents, noted fleet.Promise) {
	held := c.promise()
	if held.Term < noted.Term || held.Term == noted.Term && (held.Index < noted.Index || held.Index == 0 && noted.Voted && c.vote == 0) {
		w.breach("no volume that lacks a noted promise is trusted", "%s has %v, and its member had synced %v", c.manifest.Identity.Volume, held, noted)
	}
}

type placement struct {
	volume  fleet.VolumeID
	machine fleet.MachineID
}

// promiseFollows checks a command that has a moved volume read. The machine where its member last ran has the
// newest promise. Whichever operator has the cluster by now must bring that, if the machine answers.
// A stale view may send it where the volume has not gone. That reads nothing, unless the volume moves before it arrives.
func (k *worker) promiseFollows(c fleet.Cluster, step plan.Step) (onArrival func()) {
	w, d, member := k.w, k.w.volume(step.Volume), c.Member(step.Volume)
	var brought message.Promised
	switch {
	case step.Run != nil:
		brought, k.started[placement{step.Volume, step.Machine}] = step.Run.Promised, true
	case step.Testify != nil && !k.sent[step.Testify]:
		brought, k.sent[step.Testify] = step.Testify.Promised, true
	default:
		return nil
	}
	left := d.ranOn
	if member == nil || left == nil || left.ID == step.Machine || w.truth.forgetful {
		return nil
	}
	if left.ID != member.Machine && !k.started[placement{d.id, left.ID}] && (d.manifest.Starts > member.Starts || d.manifest.Identity.Volume != d.id) {
		w.excused("start that only another operator knew of", true) // it has moved twice, with no quorum to record the first
		return nil
	}
	id, seen := c.Identity(*member), k.o.machines[left.ID]
	noted := left.notedPromise(id)
	asked, wasAsked := k.askedPromise[left.ID]
	mayHaveFailed := wasAsked && w.now-asked <= reconcile.CommandTimeout && (w.disturbed >= asked || w.net.chaotic > 0)
	if noted == (fleet.Promise{}) || seen.Silent || seen.CutOff || mayHaveFailed || !left.agent.awake() || !w.net.joins(k.o.host, left.host) {
		return nil
	}
	w.count("promise brought")
	check := func() {
		if !promiseOf(id, brought).Keeps(noted) && d.on != left {
			w.breach("a promise follows its volume", "%s is read on %s without %v, which %s has", d.id, step.Machine, noted, left.ID)
		}
	}
	check()
	return check
}

// undoOnTheWay pauses machines until a volume has been taken from one. That goes back a little as they wake.
// Its first starts elsewhere fail, and meanwhile the operators lose all that they had learned.
func undoOnTheWay(w *world, leader *process) {
	machines := w.withFollowers(leader)
	machines = machines[:1+w.rand.IntN(len(machines))]
	disks := w.disksOn(machines)
	wake := w.lasting("the pause", w.suspend(machines))
	w.at(pick(w, []string{"detach", "attach"}), func() {
		for _, d := range filter(disks, func(d *disk) bool { return d.own() && !slices.Contains(machines, d.on) }) {
			cutLog(w, d)
		}
		wake()
	})
	w.at("start", func() {
		for _, d := range filter(disks, func(d *disk) bool { return d.on != nil && !slices.Contains(machines, d.on) }) {
			m := d.on
			m.readOnly = true
			w.after(nil, w.between(0, 2*time.Second), w.lasting("the read-only disk", func() { m.readOnly = false }))
		}
		w.after(nil, w.between(0, time.Second), w.restartOperators)
	})
}
