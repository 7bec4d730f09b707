package seeded

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// fault is one thing that can go wrong. inject reports whether it had any effect.
type fault struct {
	name   string
	inject func(*world, aim) bool
}

// blows take away a quorum, or a leader.
var blows = slices.Concat([]fault{
	{"majority loses power", onMajority((*world).powerLoss)},
	{"majority dies", onMajority((*world).death)},
	{"majority paused", onMajority((*world).pauseMachines)},
	{"majority partitioned", onMajority((*world).isolate)},
	{"majority alive out of reach", onMajority(func(w *world, machines []*machine) bool {
		w.partition(machines, w.disksOn(machines))
		return true
	})},
	{"majority hidden from some operators", onMajority(func(w *world, machines []*machine) bool {
		inside, blind := hostsOf(machines), []host{firstOperator}
		for _, m := range w.machines {
			if !slices.Contains(machines, m) {
				blind = append(blind, m.host)
			}
		}
		undo := []func(){w.net.cut(inside, blind), w.net.cut(blind, inside)}
		for _, d := range w.disksOn(machines) {
			undo = append(undo, w.strand(d))
		}
		w.until("the hiding", all(undo...))
		return true
	})},
	{"all but one alive out of reach", func(w *world, at aim) bool {
		disks := w.memberDisks()
		leaving := pick(w, filter(disks, func(d *disk) bool { return w.ledger.record.Member(d.id).Evict != nil }))
		machines := w.machinesOf(filter(disks, func(d *disk) bool { return d != cmp.Or(leaving, at.disk) }))
		w.partition(machines, w.disksOn(machines))
		return true
	}},
	{"majority paused until it is replaced", onMajority(func(w *world, machines []*machine) bool {
		w.soonAfter("opened", w.lasting("the pause", w.suspend(machines)))
		return true
	})},
	{"all lose power", func(w *world, at aim) bool {
		w.powerLoss(w.machinesOf(w.memberDisks()))
		if w.chance(0.5) {
			w.inject(spoilers[0], at)
		}
		return true
	}},
	{"majority dies and the source fails", func(w *world, at aim) bool {
		for n := range 1 + w.rand.IntN(3) { // and perhaps those that take its place
			w.traps = append(w.traps, &trap{"certified", n + 1, func(string, aim) {
				if source := w.volume(w.ledger.record.Origin.Source); source != nil {
					w.inject(pick(w, failings), aim{disk: source})
				}
			}})
		}
		if w.chance(0.5) {
			w.inject(spoilers[0], at)
		}
		return onMajority((*world).death)(w, at)
	}},
	{"majority dies and a keeper fails", func(w *world, at aim) bool {
		w.traps = append(w.traps, &trap{pick(w, []string{"closed", "seal mirror", "certified", "aligned", "opened"}), 1, func(string, aim) {
			w.inject(pick(w, keeperFaults), at)
		}})
		return onMajority((*world).death)(w, at)
	}},
	{"majority lost with its disks", onMajority(func(w *world, machines []*machine) bool {
		disks := w.disksOn(machines)
		w.powerLoss(machines)
		for _, d := range disks {
			w.lasting("the volume's absence", w.strand(d))
		}
		return true
	})},
	{"majority dies, and then the lone voter's volume", func(w *world, at aim) bool {
		w.traps = append(w.traps, &trap{"opened", 1, func(string, aim) {
			w.after(nil, w.between(0, pick(w, []time.Duration{100 * ms, time.Second})), func() {
				if source := w.volume(w.ledger.record.Origin.Source); source != nil {
					w.inject(pick(w, spoilers[:5]), aim{disk: source})
				}
			})
		}})
		return onMajority((*world).death)(w, at)
	}},
	{"a place is called sick, and the recovery is troubled", func(w *world, at aim) bool {
		w.setTrap(func(_ string, at aim) { w.inject(pick(w, slices.Concat(spoilers, keeperFaults, skews)), at) })
		return verdicts[0].inject(w, at)
	}},
	{"majority dies and a volume is spoiled", func(w *world, at aim) bool {
		return onMajority((*world).death)(w, at) && w.inject(pick(w, spoilers), at)
	}},
}, races, downs)

// skews make the members' logs, databases or views of the membership differ.
var skews = []fault{
	{"member paused", onProcess(func(w *world, p *process) { w.until("the member's pause", w.pause(p.actor)) })},
	{"backend stalls", onProcess(stall)},
	{"leader's backend stalls", onLeader(stall)},
	{"leader's disk slow", onLeader(func(w *world, p *process) {
		p.slow++
		w.until("the slow disk", func() { p.slow-- })
	})},
	{"leader cut off with a tail", onLeader(func(w *world, p *process) {
		w.isolate([]*machine{p.machine})
		for range 1 + w.rand.IntN(20) {
			w.ask(p, true, func() {})
		}
	})},
	{"leader paused with a tail", onLeader(func(w *world, p *process) {
		mend := w.net.cut([]host{p.host}, hostsOf(w.machines))
		for range 1 + w.rand.IntN(6) {
			w.ask(p, w.chance(0.7), func() {})
		}
		w.after(nil, 150*ms, func() {
			if mend(); w.calm == 0 {
				w.pauseMachines([]*machine{p.machine})
			}
		})
	})},
	{"member cut off from its peers", onProcess(func(w *world, p *process) {
		self, others := []host{p.host}, hostsOf(filter(w.machines, func(m *machine) bool { return m != p.machine }))
		w.until("the member's partition", all(w.net.cut(self, others), w.net.cut(others, self)))
	})},
	{"lossy network", raise("the lossy network", func(w *world, _ aim) *int { return &w.net.lossy })},
	{"messages late, twice or never", raise("the chaos", func(w *world, _ aim) *int { return &w.net.chaotic })},
}

// failings keep a member from starting, with nothing wrong in its evidence.
var failings = []fault{
	{"member crashes at each boot", func(w *world, at aim) bool {
		w.stop(at.disk)
		return raise("the crashes", func(_ *world, at aim) *int { return &at.disk.crashing })(w, at)
	}},
	{"volume too full to rewrite", raise("the full volume", func(_ *world, at aim) *int { return &at.disk.full })},
}

// reshapes begin a membership change.
var reshapes = []fault{{"eviction", evict}, {"eviction", evict}, {"resize", resize}}

var faults = slices.Concat(spoilers, keeperFaults, skews, verdicts, failings, requests, reshapes[1:], blows[1:3], []fault{
	{"kill", onProcess(func(_ *world, p *process) { p.exit("killed") })},
	{"power loss", onMachine((*world).powerLoss)},
	{"machine dies", onMachine((*world).death)},
	{"machine paused", onMachine((*world).pauseMachines)},
	{"machine partitioned", onMachine((*world).isolate)},
	{"agent crashes", onMachine(func(w *world, machines []*machine) bool {
		machines[0].agent.dead = true
		w.until("the agent's crash", machines[0].startAgent)
		return true
	})},
	{"one-way partition", func(w *world, _ aim) bool {
		var from, to []host
		for h := range hosts {
			if w.chance(0.35) {
				from = append(from, h)
			} else if w.chance(0.7) {
				to = append(to, h)
			}
		}
		w.log("  %v can't send to %v", from, to)
		w.until("the one-way partition", w.net.cut(from, to))
		return true
	}},
	{"operator crashes", func(w *world, at aim) bool {
		o := at.operator
		if o.dead {
			return false
		}
		o.dead = true
		w.until("the operator's crash", func() { w.startOperator(int(o.host - firstOperator)) })
		return true
	}},
	{"operator paused", func(w *world, at aim) bool {
		w.until("the operator's pause", w.pause(at.operator.actor))
		return true
	}},
	{"operator cut off from the machines", func(w *world, at aim) bool {
		self, others := []host{at.operator.host}, hostsOf(filter(w.machines, func(*machine) bool { return w.chance(0.8) }))
		w.until("the operator's partition", all(w.net.cut(self, others), w.net.cut(others, self)))
		return true
	}},
	{"ledger down", raise("the ledger's outage", func(w *world, _ aim) *int { return &w.ledger.down })},
	{"volume unreadable", raise("the read errors", func(_ *world, at aim) *int { return &at.disk.unreadable })},
	{"volume not mounted", raise("the missing mount", func(_ *world, at aim) *int { return &at.disk.unmounted })},
	{"volume out of reach", func(w *world, at aim) bool {
		w.until("the volume's absence", w.strand(at.disk))
		return true
	}},
})

func all(undo ...func()) func() {
	return func() {
		for _, f := range undo {
			f()
		}
	}
}

func raise(what string, level func(*world, aim) *int) func(*world, aim) bool {
	return func(w *world, at aim) bool {
		n := level(w, at)
		*n++
		w.until(what, func() { *n-- })
		return true
	}
}

func onProcess(do func(*world, *process)) func(*world, aim) bool {
	return func(w *world, at aim) bool {
		return w.toOne(func(p *process) bool { return p.disk == at.disk }, do)
	}
}

func onLeader(do func(*world, *process)) func(*world, aim) bool {
	return func(w *world, _ aim) bool { return w.toOne((*process).leads, do) }
}

func (w *world) toOne(among func(*process) bool, do func(*world, *process)) bool {
	p := pick(w, filter(w.processes, among))
	if p != nil {
		do(w, p)
	}
	return p != nil
}

func onMachine(do func(*world, []*machine) bool) func(*world, aim) bool {
	return func(w *world, at aim) bool { return at.disk.on != nil && do(w, []*machine{at.disk.on}) }
}

func onMajority(do func(*world, []*machine) bool) func(*world, aim) bool {
	return func(w *world, _ aim) bool {
		disks := filter(w.memberDisks(), func(d *disk) bool { return w.ledger.record.Member(d.id).Role == fleet.Voter })
		w.rand.Shuffle(len(disks), func(i, j int) { disks[i], disks[j] = disks[j], disks[i] })
		machines := w.machinesOf(disks[:min(len(disks), fleet.Majority(len(disks))+w.rand.IntN(5)/4)])
		return len(machines) > 0 && do(w, machines)
	}
}

func (w *world) machinesOf(disks []*disk) []*machine {
	return filter(w.machines, func(m *machine) bool { return slices.ContainsFunc(disks, func(d *disk) bool { return d.on == m }) })
}

func (w *world) disksOn(machines []*machine) []*disk {
	return filter(w.volumes, func(d *disk) bool { return slices.Contains(machines, d.on) })
}

func hostsOf(machines []*machine) (found []host) {
	for _, m := range machines {
		found = append(found, m.host)
	}
	return found
}

// strandIfZonal puts zonal volumes out of reach for as long as their machines are.
func (w *world) strandIfZonal(machines []*machine) (undo []func()) {
	if w.mix.zonal {
		for _, d := range w.disksOn(machines) {
			undo = append(undo, w.strand(d))
		}
	}
	return undo
}

func stall(w *world, p *process) {
	p.stalled++
	w.until("the stall", func() {
		w.after(p.actor, 0, func() {
			if p.stalled--; p.node != nil {
				p.catchUp()
			}
		})
	})
}

func (w *world) powerLoss(machines []*machine) bool {
	machines = filter(machines, func(m *machine) bool { return !m.off })
	for _, m := range machines {
		w.log("  %s loses power", m.ID)
		m.powerOff()
		w.until(string(m.ID)+"'s power loss", all(append(w.strandIfZonal([]*machine{m}), m.powerOn)...))
	}
	return len(machines) > 0
}

// death takes machines away for good, as long as enough are left for five members and a replacement.
func (w *world) death(machines []*machine) bool {
	const spare = 3
	for _, m := range machines {
		if !m.off && !w.mix.zonal && w.deadMachines < spare {
			w.log("  %s dies", m.ID)
			w.deadMachines++
			m.powerOff()
		} else {
			w.powerLoss([]*machine{m})
		}
	}
	return true
}

func actorsOn(machines []*machine) (actors []*actor) {
	for _, m := range machines {
		actors = append(actors, m.agent)
		for _, p := range m.processes() {
			actors = append(actors, p.actor)
		}
	}
	return actors
}

func (w *world) pauseMachines(machines []*machine) bool {
	w.log("  hosts %v are paused", hostsOf(machines))
	w.until("the pause", w.suspend(machines))
	return true
}

func (w *world) isolate(machines []*machine) bool {
	w.partition(machines, nil)
	return true
}

func (w *world) partition(machines []*machine, stranded []*disk) {
	w.until("the partition", w.sever(machines, stranded))
}

// sever cuts machines off from everything but each other. Stranded volumes can't be detached.
func (w *world) sever(machines []*machine, stranded []*disk) (mend func()) {
	inside := hostsOf(machines)
	var outside []host
	for h := range hosts {
		if !slices.Contains(inside, h) {
			outside = append(outside, h)
		}
	}
	undo := []func(){w.net.cut(inside, outside), w.net.cut(outside, inside)}
	for _, d := range stranded {
		undo = append(undo, w.strand(d))
	}
	w.log("  hosts %v are cut off", inside)
	return all(undo...)
}

func evict(w *world, at aim) bool {
	c := w.ledger.record
	if m := c.Member(at.disk.id); m == nil || m.Evict != nil || c.Phase != fleet.Open {
		return false
	}
	w.edit(func(c *fleet.Cluster) { c.Member(at.disk.id).Evict = &fleet.Eviction{Why: "a person asked"} })
	return true
}

func resize(w *world, _ aim) bool {
	w.edit(func(c *fleet.Cluster) { c.Spec.Members = 3 + 5 - c.Spec.Members })
	return true
}
