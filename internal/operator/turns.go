package operator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"requorum/internal/admission"
	"requorum/internal/fleet"
)

const (
	// routineLooks bounds the looks at clusters that take writes, so that they leave room for the rest.
	routineLooks = 16
	// urgentLooks bounds those at clusters that gather volumes, and again those at clusters that have
	// enough, which must not queue behind them. More at once only time out.
	urgentLooks = 64
	// vigils bounds the urgent looks that wait out a time-out. They cost sockets, and no CPU.
	vigils = 512
	// While it is stormy, clusters that take writes get this many looks a second.
	routineInStorm = 50
	// An operator is behind for behindFor after an urgent look has waited lateAfter for its turn.
	lateAfter, behindFor = 100 * time.Millisecond, 500 * time.Millisecond
	// pollApart spaces the looks that no news asked for, at clusters that wait for the scheduler.
	pollApart, longestPoll = 10 * time.Millisecond, time.Minute
)

// turns shares an operator's time among the clusters that want a look.
type turns struct {
	routine, urgent, vigil chan struct{}
	trickle                *rate.Limiter
	// finishing is in order of need, and not of arrival: a recovery takes ten looks, and thousands that
	// took turns at them would all end last, with new connections at each.
	finishing *queues
	// down and degraded count the workers of clusters that are, leaving out the blocked.
	down, degraded atomic.Int64
	// lastLate is when an urgent look last had to wait for lateAfter.
	lastLate atomic.Pointer[time.Time]
}

func newTurns() *turns {
	return &turns{
		routine: make(chan struct{}, routineLooks), urgent: make(chan struct{}, urgentLooks), vigil: make(chan struct{}, vigils),
		finishing: newQueues(nil, nil, false), trickle: rate.NewLimiter(routineInStorm, 1),
	}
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

// stormy reports whether more clusters are down than can be looked at at once.
func (t *turns) stormy() bool { return t.down.Load() > urgentLooks }

// behind reports whether it is stormy, and the operator's own time is what the clusters wait for.
func (t *turns) behind() bool {
	last := t.lastLate.Load()
	return t.stormy() && last != nil && time.Since(*last) < behindFor
}

// turn is one look's.
type turn struct {
	// yield says that the look now only waits for machines that seem to be dead.
	yield, end func()
}

func (t *turns) hold(slots chan struct{}) (release func()) {
	defer t.waited(time.Now())
	slots <- struct{}{}
	return sync.OnceFunc(func() { <-slots })
}

func (t *turns) holdToFinish(c fleet.Cluster, since time.Time) (release func()) {
	defer t.waited(time.Now())
	request := admission.Request{Class: admission.Down, Priority: c.Spec.Priority, Since: since, Queued: time.Now()}
	if c.Blocked != nil || c.Opened == 0 || c.Deleting {
		request.Class = admission.Hedge
	}
	granted := make(chan func(), 1)
	t.finishing.add(&ticket{Request: request, resource: resource{name: "look", limit: urgentLooks}, start: func(release func()) { granted <- release }})
	return <-granted
}

func (t *turns) waited(since time.Time) {
	if time.Since(since) > lateAfter {
		t.lastLate.Store(new(time.Now()))
	}
}

// takeRoutine waits for the turn of a cluster that takes writes, and returns false if ctx ends first.
func (t *turns) takeRoutine(ctx context.Context) (turn, bool) {
	select {
	case t.routine <- struct{}{}:
	case <-ctx.Done():
		return turn{}, false
	}
	if t.stormy() && t.trickle.Wait(ctx) != nil {
		<-t.routine
		return turn{}, false
	}
	return turn{yield: func() {}, end: func() { <-t.routine }}, true
}

// take waits for the turn of one that is down. first is set for a look that may have to wait for the dead.
func (t *turns) take(c fleet.Cluster, since time.Time, first bool) turn {
	switch {
	case c.Phase != fleet.Open:
		release := t.holdToFinish(c, since)
		return turn{yield: release, end: release}
	case !first:
		release := t.hold(t.urgent)
		return turn{yield: release, end: release}
	}
	vigil := t.hold(t.vigil)
	release := t.hold(t.urgent)
	return turn{yield: release, end: func() { release(); vigil() }}
}

// poll is how long a cluster that waits for the scheduler goes without a look, if it has no news.
func (t *turns) poll(urgent bool) time.Duration {
	among := t.down.Load()
	if !urgent {
		among += t.degraded.Load()
	}
	return min(time.Duration(among)*pollApart, longestPoll)
}
