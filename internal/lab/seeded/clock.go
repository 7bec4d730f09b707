package seeded

import "time"

// maxBuffered bounds the messages that wait for a paused process, as a socket's buffer does.
const maxBuffered = 24

// actor is one life of a process. Its events wait while it is paused, and vanish when it dies.
type actor struct {
	host   host
	pauses int
	dead   bool
	held   []func()
}

func (a *actor) awake() bool { return a != nil && !a.dead && a.pauses == 0 }

type event struct {
	at    time.Duration
	order uint64
	actor *actor
	do    func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// clock is the queue of events. It has its own heap because container/heap allocates for each one.
type clock struct {
	now    time.Duration
	events []event
	orders uint64
}

// after has the actor do something later. A nil actor is the world itself.
func (c *clock) after(a *actor, d time.Duration, do func()) {
	c.orders++
	c.events = append(c.events, event{c.now + d, c.orders, a, do})
	for i := len(c.events) - 1; i > 0 && c.events[i].before(&c.events[(i-1)/2]); i = (i - 1) / 2 {
		c.events[i], c.events[(i-1)/2] = c.events[(i-1)/2], c.events[i]
	}
}

func (c *clock) next() bool {
	last := len(c.events) - 1
	if last < 0 {
		return false
	}
	e := c.events[0]
	c.events[0], c.events = c.events[last], c.events[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && c.events[child+1].before(&c.events[child]) {
			child++
		}
		if !c.events[child].before(&c.events[i]) {
			break
		}
		c.events[i], c.events[child] = c.events[child], c.events[i]
	}
	switch c.now = e.at; {
	case e.actor == nil || e.actor.awake():
		e.do()
	case !e.actor.dead:
		e.actor.held = append(e.actor.held, e.do)
	}
	return true
}

// every repeats an action, at about the period, for as long as the actor lives.
func (w *world) every(a *actor, period time.Duration, do func()) {
	var again func()
	again = func() {
		w.after(a, w.between(period*9/10, period*11/10), again)
		do()
	}
	w.after(a, w.between(0, period), again)
}

// pause stops the actors, and returns what wakes them.
func (w *world) pause(actors ...*actor) (resume func()) {
	for _, a := range actors {
		a.pauses++
	}
	return func() {
		for _, a := range actors {
			if a.pauses--; a.pauses == 0 {
				for _, do := range a.held {
					w.after(a, 0, do)
				}
				a.held = nil
			}
		}
	}
}
