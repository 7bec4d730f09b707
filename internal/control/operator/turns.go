package operator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
)

const (
	// looksAtOnce bounds the looks under way, since more only time out. Those at clusters that take
	// writes begin only while fewer than routineLooks are.
	looksAtOnce, routineLooks = 64, 16
	// idleLooks bounds those that have given up their turn to wait out a time-out. They cost sockets, and no CPU.
	idleLooks = 512
	// Repairs wait until no look has been in a hurry for calmFor, so that they take nothing from recoveries
	// and from the first writes. They wait for longestHold at most. Both grow with the clusters that are down,
	// by a millisecond and by pollApart each: a large storm lasts longer, and has longer lulls.
	calmFor, longestHold = 500 * time.Millisecond, 5 * time.Second
	// pollApart spaces the looks that no news asked for, at clusters that wait for the scheduler.
	pollApart, longestPoll = 10 * time.Millisecond, time.Minute
)

var looking = resource{name: "look", limit: looksAtOnce, reserve: looksAtOnce - routineLooks}

// turns shares an operator's time among the clusters that want a look, in one queue by need.
type turns struct {
	line *queues
	idle chan struct{}
	// down and degraded count the workers of clusters that are, leaving out the blocked.
	down, degraded atomic.Int64
	// lastHurry is when a cluster last took a step toward a hot recovery, or out of a stall.
	lastHurry atomic.Pointer[time.Time]
}

func newTurns() *turns {
	return &turns{line: newQueues(nil, false), idle: make(chan struct{}, idleLooks)}
}

// counter returns where a cluster's worker is counted, or nil.
func (t *turns) counter(c fleet.Cluster, urgent bool) *atomic.Int64 {
	switch {
	case c.Blocked != nil || c.Opened == 0 || c.Deleting:
		return nil
	case urgent:
		return &t.down
	}
	return &t.degraded
}

// needOf places a look in the queue. Recoveries that are under way go first, oldest first: thousands that
// took turns at their looks would all end last. The others go in the order that they asked.
func needOf(c fleet.Cluster, urgent, first bool, since, now time.Time) admission.Request {
	r := admission.Request{Class: admission.Repair, Priority: c.Spec.Priority, Since: now, Queued: now}
	switch {
	case !urgent || c.Opened == 0:
	case c.Blocked != nil || c.Deleting:
		r.Class = admission.Fragile
	case c.Phase != fleet.Open:
		r.Class, r.Since, r.HeadStart = admission.Down, since, longestPoll
	case first:
		r.Class, r.Since = admission.Down, since
	default: // it waits for volumes
		r.Class = admission.Overtake
	}
	return r
}

// turn is one look's place among those under way.
type turn struct {
	// yield says that the look now only waits for machines that seem to be dead, and pause that it waits for nothing.
	yield, pause, end func()
}

// take waits for a turn, and returns false if ctx ends first.
func (t *turns) take(ctx context.Context, need admission.Request) (turn, bool) {
	granted := make(chan func(), 1)
	ticket := &ticket{Request: need, resource: looking, start: func(release func()) { granted <- release }}
	t.line.add(ticket)
	select {
	case release := <-granted:
		return t.holding(release), true
	case <-ctx.Done():
		if !t.line.withdraw(ticket) {
			(<-granted)()
		}
		return turn{}, false
	}
}

func (t *turns) holding(release func()) turn {
	var once sync.Once
	var idling bool
	return turn{
		pause: release,
		yield: func() {
			once.Do(func() {
				select {
				case t.idle <- struct{}{}:
					idling = true
					release()
				default:
				}
			})
		},
		end: func() {
			once.Do(func() {})
			if idling {
				<-t.idle
			}
			release()
		},
	}
}

// backlog reports whether a hot recovery may be waiting for its turn.
func (t *turns) backlog() bool {
	waiting := t.line.summary()[looking.name]
	return waiting.Length > 0 && waiting.First.Class <= admission.Down && t.hurrying()
}

func (t *turns) noteHurry() { t.lastHurry.Store(new(time.Now())) }

func (t *turns) hurrying() bool { return t.holdRepairs(time.Now()) > 0 }

// holdRepairs is how much longer a cluster that has waited since then should leave its repairs.
func (t *turns) holdRepairs(since time.Time) time.Duration {
	last := t.lastHurry.Load()
	if last == nil {
		return 0
	}
	down := t.down.Load()
	calm, longest := calmFor+time.Duration(down)*time.Millisecond, longestHold+time.Duration(down)*pollApart
	return min(time.Until(last.Add(calm)), time.Until(since.Add(longest)))
}

// poll is how long a cluster that waits for the scheduler goes without a look, if it has no news.
func (t *turns) poll(urgent bool) time.Duration {
	among := t.down.Load()
	if !urgent {
		among += t.degraded.Load()
	}
	return min(time.Duration(among)*pollApart, longestPoll)
}
