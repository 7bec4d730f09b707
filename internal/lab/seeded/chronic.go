package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// Chronic faults never end, and nobody comes. If a way up exists the cluster must take it, and otherwise be blocked.

const (
	// forEver is the sync time of a disk that hangs. A member reports longestWait for it.
	forEver, longestWait = 1000 * time.Hour, 30 * time.Second
	// chronicLimit is how long after the last fault the cluster must be well, and stay so for provenAfter.
	chronicLimit, provenAfter = 15 * time.Minute, 30 * time.Second
	// nextTurn is how long one that is blocked may not say so, while it tries a source again.
	nextTurn = 3 * time.Minute
	// inTime is how soon a well member answers a write.
	inTime = time.Second
	// A run may make so many volumes and generations.
	mostVolumes, mostGenerations = 24, 16
	// mostTainted leaves five members a machine each.
	mostTainted = zones*machinesPerZone - 5
)

var errReadOnly = fleet.Refuse(fleet.Unchecked, "read-only file system")

// sickness is what is wrong for good with a volume, or with a machine and so with any volume while it is there.
type sickness struct {
	syncTime time.Duration
	// A readOnly machine starts no member and keeps no mirror. A volume that spins never ends a boot.
	readOnly, spins bool
	// tainted is set for a machine that any chronic fault has touched.
	tainted bool
}

func (d *disk) hangs() bool { return d.syncTime == forEver || d.on != nil && d.on.syncTime == forEver }

// beyondHelp reports whether a volume will never testify. None is taken from a machine that is alive.
func (d *disk) beyondHelp() bool { return d.hangs() || d.lostForGood }

// quick reports whether a member on the volume would boot, and sync in time, where it is.
func (d *disk) quick() bool {
	return d.exists() && d.syncTime == 0 && !d.spins && !d.lostForGood && (d.on == nil || d.on.syncTime == 0)
}

// fit are the machines that could take a new member or a mirror, and exchange messages with one.
func (w *world) fit(with *machine) []*machine {
	return filter(w.machines, func(m *machine) bool {
		return m.agent.awake() && m.syncTime == 0 && !m.readOnly && w.net.joins(m.host, with.host)
	})
}

func (w *world) slowSync() time.Duration {
	return pick(w, []time.Duration{1100 * ms, 2 * time.Second, 5 * time.Second})
}

var chronic = []fault{
	{"volume slow for good", func(w *world, at aim) bool { at.disk.syncTime = max(at.disk.syncTime, w.slowSync()); return true }},
	{"volume hung for good", func(_ *world, at aim) bool { at.disk.syncTime = forEver; return true }},
	{"boot never ends", func(w *world, at aim) bool { at.disk.spins = true; w.stop(at.disk); return true }},
	{"machine slow for good", tainting(oneMachine, func(w *world, on []*machine) { on[0].syncTime = max(on[0].syncTime, w.slowSync()) })},
	{"machine's disks hung for good", tainting(oneMachine, func(_ *world, on []*machine) { on[0].syncTime = forEver })},
	{"machine read-only for good", tainting(oneMachine, func(_ *world, on []*machine) { on[0].readOnly = true })},
	{"machine paused for good", tainting(oneMachine, func(w *world, on []*machine) { w.suspend(on); w.loseIfZonal(on) })},
	{"machine dead for good", tainting(oneMachine, func(w *world, on []*machine) { on[0].powerOff(); w.loseIfZonal(on) })},
	{"machine cut off from its peers for good", tainting(oneMachine, halfCut)},
	{"zone cut off from its peers for good", tainting(itsZone, halfCut)},
	{"one link down for good", tainting(oneMachine, func(w *world, on []*machine) {
		if others := filter(w.machinesOf(w.memberDisks()), func(m *machine) bool { return m != on[0] }); len(others) > 0 {
			w.cutOneWayOrBoth(hostsOf(on), []host{pick(w, others).host})
		}
	})},
}

func oneMachine(_ *world, m *machine) []*machine { return []*machine{m} }

func itsZone(w *world, m *machine) []*machine {
	return filter(w.machines, func(other *machine) bool { return other.Zone == m.Zone })
}

func tainting(around func(*world, *machine) []*machine, do func(*world, []*machine)) func(*world, aim) bool {
	return func(w *world, at aim) bool {
		if at.disk.on == nil {
			return false
		}
		hit := around(w, at.disk.on)
		if len(filter(w.machines, func(m *machine) bool { return m.tainted || slices.Contains(hit, m) })) > mostTainted {
			return false
		}
		for _, m := range hit {
			m.tainted = true
		}
		do(w, hit)
		return true
	}
}

// halfCut parts machines from the other machines. The operators reach them all.
func halfCut(w *world, inside []*machine) {
	w.cutOneWayOrBoth(hostsOf(inside), hostsOf(filter(w.machines, func(m *machine) bool { return !slices.Contains(inside, m) })))
}

func (w *world) cutOneWayOrBoth(a, b []host) {
	way := w.rand.IntN(4)
	if way != 0 {
		w.net.cut(a, b)
		w.log("  %v can't send to %v", a, b)
	}
	if way != 1 {
		w.net.cut(b, a)
		w.log("  %v can't send to %v", b, a)
	}
}

func (w *world) loseIfZonal(machines []*machine) {
	if w.mix.zonal {
		for _, d := range w.disksOn(machines) {
			d.lostForGood = true
			w.strand(d)
		}
	}
}

// afflict lets the cluster become whole, and then gives it some chronic faults, together or one amid the healing of another.
func (w *world) afflict() {
	// A source that is tried for long commits a barrier at each look. A short log would lose what the others lack.
	w.mix.hasty, w.mix.guarded, w.mix.logLength = false, true, 1000
	if !w.whole() {
		w.after(nil, time.Second, w.afflict)
		return
	}
	at, left := w.between(0, 10*time.Second), 1+w.rand.IntN(3)
	for range left {
		w.after(nil, at, func() {
			if w.chance(0.2) {
				w.inject(pick(w, slices.Concat(reshapes[:1], requests[:2])), aim{})
			}
			w.inject(pick(w, chronic), aim{})
			if left--; left == 0 {
				w.awaitWayUp()
			}
		})
		at += pick(w, []time.Duration{0, w.between(0, 3*time.Second), w.between(0, 90*time.Second)})
	}
}

// awaitWayUp ends the run once every member has long answered writes in time. At the limit, anything less needs its reason.
func (w *world) awaitWayUp() {
	began, unwell, unanswered := w.now, w.now, w.now
	w.every(nil, 2*time.Second, func() {
		c, answers := w.ledger.record, 0
		for _, m := range c.Members {
			if serving := w.serving(m); len(serving) > 0 && m.Role == fleet.Voter && serving[0].slowness() == 0 {
				w.askOnce(serving[0], true, func() { answers++ })
			}
		}
		w.after(nil, inTime, func() {
			if answers != c.Spec.Members || !c.Settled() {
				unwell = w.now
			}
			if answers == 0 {
				unanswered = w.now
			}
		})
		switch {
		case len(w.volumes) > mostVolumes || c.Generation > mostGenerations:
			w.breach("a failing try spends little", "%d volumes were made, and it is %s", len(w.volumes), describe(c))
		case w.now-unwell > provenAfter:
			w.end("well")
		case w.now-began > chronicLimit:
			w.excuse(w.now-unanswered > provenAfter, w.now-began > chronicLimit+nextTurn)
		}
	})
}

// excuse checks that a cluster which is not well has no way up.
func (w *world) excuse(takesWrites, last bool) {
	c := w.ledger.record
	leader := pick(w, filter(w.processes, func(p *process) bool { return p.leads() && p.gateOpen() && p.slowness() < forEver && p.awake() }))
	// A source needs a database that was in the last open generation, and a second machine.
	sources := filter(w.memberDisks(), func(d *disk) bool {
		m := c.Member(d.id)
		return d.quick() && !m.Fresh && (m.Former != 0 || m.Role == fleet.Voter) && (d.on == nil || !d.on.agent.awake() || !d.on.readOnly && len(w.fit(d.on)) > 1)
	})
	leaving := filter(c.Members, func(m fleet.Member) bool { return m.Evict != nil && len(w.serving(m)) > 0 })
	switch {
	case takesWrites && leader != nil && len(w.fit(leader.machine)) < c.Spec.Members+min(len(leaving), 1):
		w.endExcused("serving, with too few machines to grow")
	case c.Blocked != nil:
		if len(sources) > 0 {
			w.stillBlocked(*c.Blocked)
		}
		w.endExcused("blocked")
	case c.Phase == fleet.Open && leader != nil && !slices.ContainsFunc(w.memberDisks(), func(d *disk) bool {
		return d.quick() && !c.Member(d.id).Fresh && (d.on == nil || w.net.joins(d.on.host, leader.host))
	}):
		w.endExcused("serving, as slowly as every copy that its leader reaches")
	case last || c.Phase == fleet.Open:
		w.breach("every wait ends", "it is still %s", describe(c))
	}
}
