package seeded

import (
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/headroom"
	"requorum/internal/core/plan"
)

// An overloaded member is silent for seconds at a time, as a paused one is. But its agent sees that it is at work.

// starvation is what a member's agent has seen of it while it was starved.
type starvation struct {
	effort detect.Effort
	// starvedSince is zero unless it is starved now.
	starvedSince time.Duration
}

// starve keeps a member from running for so long.
func (p *process) starve(length time.Duration) {
	w, began, resume := p.w, p.w.now, p.w.pause(p.actor)
	p.starvedSince = began
	var glimpse func()
	glimpse = func() {
		if p.starvedSince == began && !p.dead {
			p.effort.See(detect.Glimpse{Runnable: true}, time.Time{}.Add(began), time.Time{}.Add(w.now))
			w.after(nil, detect.GlimpseEvery, glimpse)
		}
	}
	w.after(nil, detect.GlimpseEvery, glimpse)
	w.after(nil, length, func() {
		p.starvedSince = 0
		resume()
	})
}

// overdue is the lateness that its agent reports of a starved member.
func (p *process) overdue() time.Duration {
	if p.starvedSince == 0 {
		return 0
	}
	return p.w.now - p.starvedSince
}

func (p *process) busy() bool { return p.effort.Busy(time.Time{}.Add(p.w.now)) }

// overloads come on top of a run's other faults.
var overloads = []fault{
	{"member starved", onProcess((*world).starveAWhile)},
	{"leader starved", onLeader((*world).starveAWhile)},
	{"all members starved", func(w *world, _ aim) bool {
		for _, p := range w.processes {
			w.starveAWhile(p)
		}
		return len(w.processes) > 0
	}},
	{"clients' calls fail", func(w *world, _ aim) bool {
		w.tenants.failing++
		w.until("the failing calls", func() { w.tenants.failing-- })
		return true
	}},
}

// tenants is the load of the fleet's clients, which paces repairs.
type tenants struct {
	// busy is set for a whole run, since a repair must end on a fleet that stays busy. failing counts the faults that make calls fail.
	busy    bool
	failing int
}

// starveAWhile now and then lasts beyond the time for which an agent believes that a member is at work.
func (w *world) starveAWhile(p *process) {
	if p.starvedSince == 0 {
		p.starve(w.between(100*ms, pick(w, []time.Duration{time.Second, 6 * time.Second, 6 * time.Second, 2 * detect.BusyLimit})))
	}
}

// courtOverload adds overloads to the usual mix of faults: every few seconds, and at steps of whatever goes on.
func (w *world) courtOverload() {
	w.tenants.busy = w.chance(0.7)
	rest := pick(w, []time.Duration{2 * time.Second, 10 * time.Second})
	var again func()
	again = func() {
		if w.calm != 0 {
			return
		}
		strike := func(_ string, at aim) { w.inject(pick(w, overloads), at) }
		if w.chance(0.5) {
			w.setTrap(strike)
		} else {
			strike("", aim{})
		}
		w.after(nil, w.between(100*ms, rest), again)
	}
	w.after(nil, w.between(0, rest), again)
}

// line is as the operator would work it out, in a fleet whose machines all have the same load.
func (o *operator) line(c *fleet.Cluster) headroom.Line {
	level := headroom.Busy
	if o.w.tenants.failing > 0 {
		level = headroom.Failing
	} else if !o.w.tenants.busy {
		return nil
	}
	line := headroom.Line{}
	for id := range o.machines {
		line.Note(id, "neighbour", level)
	}
	if line.Admit(plan.Newcomers(c, func(v fleet.VolumeID) fleet.MachineID { return o.where[v].Machine }, o.Sighting)) > 0 {
		o.w.count("waited for headroom")
	}
	return line
}
