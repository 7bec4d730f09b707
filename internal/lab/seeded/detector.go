package seeded

import (
	"maps"
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
)

// sweepEvery is coarser than the product's, which would be most of a run's events.
const sweepEvery = 4 * detect.SweepEvery

// detector is an operator's detect.Judge, with the reports that it has had.
type detector struct {
	judge  *detect.Judge
	listed []fleet.MachineID
	// hints has each machine's last report. It is nil until there is one.
	hints [firstOperator][]message.VolumeHint
	// machines is the planner's picture. It is replaced, never changed.
	machines map[fleet.MachineID]plan.Machine
	sweeps   int
}

func (o *operator) startDetector() {
	o.judge, o.machines = detect.NewJudge(detect.Default, o.time()), map[fleet.MachineID]plan.Machine{}
	for _, m := range o.w.machines {
		o.listed = append(o.listed, m.ID)
	}
	o.learnPlaces()
	o.publish()
	o.w.every(o.actor, sweepEvery, o.sweep)
}

// beat is the agent's report to every operator. Its floors go by themselves, in report.
func (m *machine) beat() {
	hints := m.hints()
	for _, o := range m.w.operators {
		if o.awake() && m.w.net.carries(m.host, o.host) {
			o.judge.Heard(m.ID, o.time())
			o.takeHints(m, hints)
		}
	}
}

func (m *machine) hints() []message.VolumeHint {
	hints := []message.VolumeHint{}
	for _, d := range m.w.volumes {
		if d.on == m {
			hints = append(hints, m.hint(d))
		}
	}
	return hints
}

func (m *machine) hint(d *disk) message.VolumeHint {
	s := m.slot(d)
	manifest, fault := m.glance(d)
	id, p := manifest.Identity, s.process
	if p != nil {
		id = s.identity
	}
	h := message.VolumeHint{
		Volume: d.id, UID: id.UID, Member: id.Member, Carried: id.Carried, Lineage: id.Lineage,
		Running: p != nil || s.watch != nil, Sealed: manifest.Sealed(), Floor: m.floors[id.FloorKey()],
	}
	if fault != nil {
		h.Fault = fault.Reason
	} else if s.fault != nil {
		h.Fault = s.fault.Reason
	}
	if p == nil {
		return h
	}
	h.Tuning, h.Frozen = p.tuning, p.frozen()
	h.Busy, h.Latency = p.busy(), p.overdue()
	if p.awake() {
		state := p.status()
		h.Bytes, h.Latency, h.Lagging, h.Barred = state.Bytes, state.Latency, len(state.Laggards) > 0, state.Corrupt
		h.Serving, h.Leads, h.LeaseBound = state.Serving(id.Member) && !h.Frozen, state.Leader == id.Member, state.LeaseBound
		h.Alarm, h.Stalled, h.Starting = state.Alarm, p.heldUp(), p.heldUp() && !state.Booted
		h.OutOfMirror, h.Overdue = message.OutOfMirror(state.Membership, state.Mirrors), message.JustOverdue(state.Mirrors)
	}
	return h
}

func (o *operator) takeHints(m *machine, hints []message.VolumeHint) {
	was := o.hints[m.host]
	o.hints[m.host] = hints
	if !slices.EqualFunc(was, hints, func(a, b message.VolumeHint) bool { return detect.Gist(a) == detect.Gist(b) }) {
		o.w.after(o.actor, 0, func() { o.tell(reconcile.Report{}) })
	}
}

func (o *operator) sweep() {
	w := o.w
	o.listen()
	found := o.judge.Sweep(o.time(), o.listed, len(o.listed))
	for _, id := range found.Probe {
		o.probe(w.machine(id))
	}
	o.publish()
	o.askOthers()
	if o.worker != nil && found.News {
		o.worker.noteSilences()
	}
	if slices.ContainsFunc(found.Changed, func(id fleet.MachineID) bool { return len(o.hints[w.machine(id).host]) > 0 }) {
		o.tell(reconcile.News{})
	}
}

func (o *operator) probe(m *machine) {
	w, began := o.w, o.time()
	if !w.answers(o.host, m.agent) {
		w.after(o.actor, o.judge.Timing().ProbeLimit(), func() { o.judge.Probed(m.ID, began, o.time(), detect.NoAnswer) })
		return
	}
	hints := m.hints()
	w.after(o.actor, w.latency(), func() {
		o.judge.Probed(m.ID, began, o.time(), detect.Answered)
		o.takeHints(m, hints)
	})
}

// askOthers takes the other operators' word on the machines that this one has missed.
func (o *operator) askOthers() {
	o.sweeps++
	missed := o.judge.Missed(o.sweeps)
	if len(missed) == 0 || o.w.mix.aloof {
		return
	}
	for _, other := range o.w.operators {
		if other != o && o.w.answers(o.host, other.actor) {
			o.judge.TakeWord(o.time(), other.judge.Vouch(missed, o.time()))
		}
	}
}

func (o *operator) publish() {
	now := o.time()
	for _, m := range o.w.machines {
		s := o.judge.Of(m.ID, now)
		seen := plan.Machine{
			Machine: m.Machine, Silent: s.State == detect.Silent, Suspect: s.State >= detect.Suspect, CutOff: s.CutOff, Drained: o.w.upkeep.drained[m.host] > 0,
			Health: o.healthOf(m),
		}
		if o.machines[m.ID].Health != seen.Health {
			o.w.after(o.actor, 0, func() { o.tell(reconcile.News{}) })
		}
		if o.machines[m.ID] != seen {
			o.machines = maps.Clone(o.machines)
			o.machines[m.ID] = seen
		}
	}
}

// yetToHear reports whether a machine has only just come back, so that its first report is still to be judged.
func (o *operator) yetToHear(m *machine) bool {
	return o.machines[m.ID].Suspect && m.agent.awake() && o.w.now-o.w.disturbed <= 2*detect.Beat
}

func (o *operator) Sighting(on fleet.MachineID, v fleet.VolumeID) (s detect.Sighting) {
	m := o.w.machine(on)
	if m == nil {
		return s
	}
	s.Standing = o.judge.Of(on, o.time())
	s.Health = o.machines[on].Health
	s.Known = o.hints[m.host] != nil && s.State == detect.Heard
	for _, hint := range o.hints[m.host] {
		if hint.Volume == v {
			s.VolumeHint = hint
		}
	}
	return s
}

func (o *operator) Machine(id fleet.MachineID) plan.Machine { return o.machines[id] }

func (o *operator) Patience() time.Duration { return o.judge.Timing().Patience() }

func (o *operator) TimeFor(id fleet.MachineID) (limit, forAgent time.Duration) {
	return o.judge.TimeFor(id, o.time())
}
