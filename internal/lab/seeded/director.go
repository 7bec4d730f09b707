package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// mix is what one seed's world is like. Each seed turns some faults off, since a run with all of
// them seldom goes deep into any.
type mix struct {
	members, operators int
	// racing operators all reconcile the cluster at once. A hasty person overrides at first sight.
	racing, hasty, zonal, cold, backups bool
	// guarded agents kill a member whose volume has gone. Safety must not depend on it, so
	// the others do that only once the faults have stopped.
	guarded bool
	// In a swift world, moves and boots take a twentieth of the time, so that a whole
	// recovery can fit inside one call.
	swift bool
	// scrubs is off where reading a whole database does not show why etcd crashes on it.
	scrubs bool
	// A stormy operator has many other clusters to see to, and looks at this one less often.
	stormy bool
	// aloof operators never have each other's word on machines or floors. Safety must not depend on it.
	aloof bool
	// impatient is set by the blows of that name.
	impatient bool
	// bytes is the size that members report, from which the planner reckons its waits.
	bytes int64
	// reporting is off in runs whose floors never arrive, which leaves the other rules on their own.
	reporting bool
	// writes is their share of requests. Leases are shorter than in production, so that many run out.
	writes float64
	lease  time.Duration
	clocks fleet.Clocks
	// tenantLease is the longest of the leases that the tenant's data came with.
	tenantLease time.Duration
	// flush is how readily the backend commits, and logLength how many entries a log keeps.
	flush      float64
	logLength  fleet.Index
	batchBytes uint64
	syncTimes  []time.Duration
	moveTime   time.Duration
	// ruin is how many volumes may yet be spoiled for good.
	ruin int
	// diverged is set once a database has been given a wrong value.
	diverged bool
	faults   []string
	// mirror is the fleet's policy, and mirrorLength how many entries fill a mirror.
	mirror       fleet.MirrorPolicy
	mirrorLength fleet.Index
}

func (w *world) drawMix() mix {
	m := mix{
		members: pick(w, []int{3, 3, 5}), operators: pick(w, []int{2, 2, 3}),
		racing: w.chance(0.3), hasty: w.chance(0.4), zonal: w.chance(0.15), cold: w.chance(0.1), backups: w.chance(0.5), guarded: w.chance(0.5),
		swift: w.chance(0.15), scrubs: w.chance(0.5), aloof: w.chance(0.5),
		reporting: w.chance(0.7), writes: pick(w, []float64{0.1, 0.6, 0.9}), lease: pick(w, []time.Duration{5 * time.Second, 8 * time.Second, 20 * time.Second}),
		flush: pick(w, []float64{0.05, 0.5, 1}), logLength: pick(w, []fleet.Index{6, 40, 1000}), batchBytes: pick(w, []uint64{256, 1 << 20, 1 << 20}),
		syncTimes: pick(w, [][]time.Duration{{3 * ms}, {3 * ms, 3 * ms, 40 * ms}, {3 * ms, 120 * ms}}),
		moveTime:  pick(w, []time.Duration{100 * ms, 600 * ms, 2500 * ms}), ruin: pick(w, []int{0, 1, 1, 2, 2, 4}),
	}
	m.tenantLease = pick(w, []time.Duration{0, 0, time.Minute, time.Hour})
	m.clocks = pick(w, []fleet.Clocks{fleet.ClocksRun, fleet.ClocksRun, fleet.ClocksMayStop})
	m.mirror = pick(w, []fleet.MirrorPolicy{fleet.MirrorExposed, fleet.MirrorExposed, fleet.MirrorAll, fleet.MirrorAll, fleet.MirrorNone})
	m.mirrorLength = pick(w, []fleet.Index{1 << 30, 1 << 30, 1 << 30, 1 << 30, 1 << 30, 150})
	share := pick(w, []float64{0.2, 0.5, 1})
	for _, f := range faults {
		if w.chance(share) {
			m.faults = append(m.faults, f.name)
		}
	}
	return m
}

// pace is how long a step of a recovery takes in this world.
func (w *world) pace(d time.Duration) time.Duration {
	if w.mix.swift {
		return d / 20
	}
	return d
}

// allSteps are the steps that a fault can follow: the operator's, the scheduler's, the agent's and
// the member's.
var allSteps = []string{
	"decided", "recorded", "read", "seal", "rewrite", "run", "propose", "renew", "scheduled", "create", "detach", "attach", "start", "delete",
	"stopped", "sealed", "intended", "swapped", "counted", "booted", "elected", "proposed", "changed", "closed", "certified", "opened",
	"note the mirrors of", "seal mirror", "carry", "noted", "aligned", "frozen", "relayed", "entered", "topped up", "carried", "rejoined",
}

// trap waits for a number of steps, and then springs on the part that took the last.
type trap struct {
	// only names the kind of step that counts. If it is empty, all do.
	only   string
	steps  int
	spring func(step string, at aim)
}

// aim is where a fault strikes.
type aim struct {
	disk     *disk
	operator *operator
}

// reached marks a step. Whatever springs here does so before the part takes its next one.
func (w *world) reached(step string, d *disk, o *operator) {
	w.traps = slices.DeleteFunc(w.traps, func(t *trap) bool {
		if t.only != "" && t.only != step {
			return false
		}
		if t.steps--; t.steps == 0 {
			w.after(nil, pick(w, []time.Duration{0, 0, w.between(0, 12*ms)}), func() { t.spring(step, aim{d, o}) })
		}
		return t.steps == 0
	})
}

// direct lets the cluster form, usually, and then runs the episodes of faults.
func (w *world) direct() {
	if w.now == 0 {
		w.crowd()
	}
	if w.ledger.record.Opened == 0 && !w.chance(0.02) {
		w.after(nil, time.Second, w.direct)
		return
	}
	at := w.between(0, 5*time.Second)
	for range 1 + w.rand.IntN(4) {
		w.after(nil, at, w.episode)
		at += w.between(200*ms, pick(w, []time.Duration{2 * time.Second, 12 * time.Second, 30 * time.Second}))
	}
	w.after(nil, at+w.between(0, 10*time.Second), w.becalm)
}

// crowd draws what comes of being one cluster in a large fleet.
func (w *world) crowd() {
	w.mix.stormy, w.mix.bytes = !w.mix.swift && w.chance(0.2), pick(w, []int64{0, 0, 0, 500 << 20})
	if w.chance(0.5) { // seats chosen long before, and perhaps badly
		for range w.mix.members {
			w.ledger.record.Seats = append(w.ledger.record.Seats, pick(w, w.machines).ID)
		}
	}
	w.log("stormy %v, %d bytes, seats %v", w.mix.stormy, w.mix.bytes, w.ledger.record.Seats)
}

// episode is one blow under load, and more that wait for later steps.
func (w *world) episode() {
	var lead time.Duration
	if w.chance(0.6) {
		w.inject(pick(w, skews), aim{})
		lead = w.between(0, pick(w, []time.Duration{time.Second, 5 * time.Second}))
	}
	if w.chance(0.2) {
		w.strike(aim{})
	}
	blow := func() {
		for range w.rand.IntN(5) {
			w.after(nil, w.between(0, 10*ms), w.request)
		}
		w.after(nil, w.between(0, 20*ms), func() {
			w.inject(pick(w, w.blows), aim{})
			w.waylay()
		})
	}
	switch w.rand.IntN(10) {
	case 0:
		w.waylay()
	case 1, 2, 3: // amid a membership change
		w.inject(pick(w, reshapes), aim{})
		w.traps = append(w.traps, &trap{pick(w, []string{"proposed", "changed"}), 1 + w.rand.IntN(3), func(string, aim) {
			if w.chance(0.4) {
				w.inject(pick(w, skews), aim{})
				w.after(nil, w.between(0, time.Second), blow)
			} else {
				w.inject(pick(w, w.blows), aim{})
				w.waylay()
			}
		}})
	default:
		w.after(nil, lead, blow)
	}
}

// waylay lays second faults in the way of whatever comes next.
func (w *world) waylay() {
	for range w.rand.IntN(4) {
		w.setTrap(func(step string, at aim) {
			if w.strike(at) {
				w.count("fault at step " + step)
			}
		})
	}
}

func (w *world) setTrap(spring func(string, aim)) {
	if w.chance(0.5) {
		w.traps = append(w.traps, &trap{pick(w, allSteps), 1 + w.rand.IntN(2), spring})
	} else {
		w.traps = append(w.traps, &trap{"", 1 + w.rand.IntN(pick(w, []int{20, 90})), spring})
	}
}

func named(among []fault, name string) []fault {
	return filter(among, func(f fault) bool { return f.name == name })
}

// strike injects one of this seed's faults.
func (w *world) strike(at aim) bool {
	name := pick(w, w.mix.faults)
	i := slices.IndexFunc(faults, func(f fault) bool { return f.name == name })
	return i >= 0 && w.inject(faults[i], at)
}

func (w *world) inject(f fault, at aim) bool {
	if w.calm != 0 {
		return false
	}
	if at.disk == nil || !at.disk.exists() || w.chance(0.3) {
		at.disk = pick(w, w.memberDisks())
	}
	if at.operator == nil || at.operator.dead {
		at.operator = pick(w, w.operators)
	}
	if at.disk == nil {
		return false
	}
	w.log("FAULT %s (at %s on %s, %s)", f.name, at.disk.id, at.disk.where().Machine, at.operator.id)
	if !f.inject(w, at) {
		w.log("  did nothing")
		return false
	}
	w.disturbed = w.now
	w.count("fault " + f.name)
	return true
}

func (w *world) memberDisks() []*disk {
	return filter(w.volumes, func(d *disk) bool { return d.exists() && w.ledger.record.Member(d.id) != nil })
}

// lasting notes a fault that lasts until the faults stop, and returns what ends it sooner.
func (w *world) lasting(what string, undo func()) (end func()) {
	done := false
	end = func() {
		if done {
			return
		}
		done, w.disturbed = true, w.now
		w.log("END of %s", what)
		undo()
		for range 4 {
			w.after(nil, w.between(0, pick(w, []time.Duration{100 * ms, time.Second})), w.request)
		}
	}
	w.undo = append(w.undo, end)
	return end
}

func (w *world) soonAfter(step string, do func()) {
	w.traps = append(w.traps, &trap{step, 1, func(string, aim) { w.after(nil, w.between(0, 3*time.Second), do) }})
}

// until ends a fault after a while, at some later step, or when the faults stop.
func (w *world) until(what string, undo func()) {
	end := w.lasting(what, undo)
	switch w.rand.IntN(7) {
	case 0:
		w.after(nil, w.between(10*ms, 2*time.Second), end)
	case 1, 2:
		w.after(nil, w.between(time.Second, 30*time.Second), end)
	case 3, 4:
		w.setTrap(func(string, aim) { end() })
	case 5:
		w.soonAfter("opened", end)
	}
}

// becalm ends every fault that can end. From then on the cluster must heal.
func (w *world) becalm() {
	if w.now < w.calmHeldUntil || w.ledger.record.Override != nil && w.mix.hasty && w.chance(0.9) { // let it run its course first
		w.after(nil, 3*time.Second, w.becalm)
		return
	}
	w.log("CALM")
	w.calm = w.now
	for _, undo := range w.undo {
		undo()
	}
	w.every(nil, patience/4, func() { w.upkeep.choosing = true })
	w.every(nil, time.Second, func() {
		if w.whole() {
			w.lastWord()
		}
		if w.now-w.calm > calmLimit {
			w.breach("every recoverable cluster recovers", "it is still %s", describe(w.ledger.record))
		}
	})
}

// whole reports whether the cluster is at full size, both on record and in truth, with nothing left over.
func (w *world) whole() bool {
	c := w.ledger.record
	tip := w.truth.tips[c.Generation]
	if w.ledger.ended || c.Deleting || c.Hold != nil || c.Phase != fleet.Open || len(c.Members) != c.Spec.Members || len(tip.members) != c.Spec.Members || len(tip.members.Voters()) != c.Spec.Members {
		return false
	}
	for _, m := range c.Members {
		if m.Evict != nil || m.Role != fleet.Voter || len(w.serving(m)) == 0 || w.volume(m.Volume).diverged != w.volume(c.Members[0].Volume).diverged {
			return false
		}
	}
	return !slices.ContainsFunc(c.Retired, func(r fleet.Retired) bool { return !r.Keep })
}

func (w *world) serving(m fleet.Member) []*process {
	return filter(w.processes, func(p *process) bool { return p.id.Member == m.ID && p.attached() && p.gateOpen() })
}

// lastWord ends the run once every member has taken a write.
func (w *world) lastWord() {
	members := w.ledger.record.Members
	left := len(members)
	for _, m := range members {
		w.ask(w.serving(m)[0], true, func() {
			if left--; left == 0 {
				w.end("whole")
			}
		})
	}
}
