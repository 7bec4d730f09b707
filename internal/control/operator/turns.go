package operator

import (
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/reconcile"
)

// idleLooks bounds the looks that have given up their turn to wait out a time-out. They cost sockets, and no CPU.
const idleLooks = 512

// recovering bounds the hot recoveries under way. With thousands at once each step takes so long that it is sent again,
// and then looked at again, and they all end last. One that is not done after recoveryTurn goes on without its turn.
var recovering = resource{Name: "recovery", Limit: 384}

// recoveryTurn outlasts a recovery on an operator that is short of CPU, or the bound would give way just when it is needed.
const recoveryTurn = 3 * time.Second

// turns shares an operator's time among the clusters that want a look, in one queue by need.
type turns struct {
	line *queues
	idle chan struct{}
	// counts has the number of reconcilers of each standing.
	counts [reconcile.Down + 1]atomic.Int64
	// shut counts the hot recoveries whose gates have yet to open, and shutElsewhere those of the other replicas.
	shut, shutElsewhere atomic.Int64
	// lastHurry is when a cluster last took a step toward a hot recovery, or out of a stall.
	lastHurry atomic.Pointer[time.Time]
}

func newTurns() *turns {
	t := &turns{line: newQueues(nil, false), idle: make(chan struct{}, idleLooks)}
	t.lastHurry.Store(new(time.Time))
	return t
}

// backlog reports whether a hot recovery may be waiting for its turn.
func (t *turns) backlog() bool {
	for _, waiting := range t.line.summary() {
		if waiting.First.Class <= admission.Down {
			return t.hurrying()
		}
	}
	return false
}

func (t *turns) noteHurry() { t.lastHurry.Store(new(time.Now())) }

func (t *turns) hurrying() bool { return t.holdRepairs(time.Now()) > 0 }

func (t *turns) holdRepairs(since time.Time) time.Duration {
	return t.load().HoldRepairs(time.Now(), since)
}

func (t *turns) load() reconcile.Load {
	return reconcile.Load{
		Down: t.counts[reconcile.Down].Load(), Degraded: t.counts[reconcile.Degraded].Load(),
		Shut: t.shut.Load() + t.shutElsewhere.Load(), LastHurry: *t.lastHurry.Load(),
	}
}

// claim is a place in a queue, and then the turn that it leads to. A nil one is a turn that has ended.
type claim struct {
	ticket
	in      *queues
	release atomic.Pointer[func()]
	// idle is where it counts once it has yielded.
	idle           chan struct{}
	yielded, ended sync.Once
	idling         bool
}

// claim asks for a turn. granted must not block.
func (o *Operator) claim(r reconcile.Resource, request admission.Request, granted func()) *claim {
	c := &claim{in: o.queues}
	if r == reconcile.Looking {
		c.in, c.idle = o.crew.turns.line, o.crew.turns.idle
	}
	c.ticket = ticket{Request: request, resource: r, start: func(release func()) {
		c.release.Store(&release)
		granted()
	}}
	c.in.add(&c.ticket)
	return c
}

// yield gives a look's turn to another, unless too many have.
func (c *claim) yield() {
	if c == nil {
		return
	}
	c.yielded.Do(func() {
		select {
		case c.idle <- struct{}{}:
			c.idling = true
			(*c.release.Load())()
		default:
		}
	})
}

// end leaves the queue, or gives the turn back.
func (c *claim) end() {
	if c == nil {
		return
	}
	c.ended.Do(func() {
		if c.release.Load() == nil && c.in.withdraw(&c.ticket) {
			return
		}
		c.yielded.Do(func() {})
		if c.idling {
			<-c.idle
		}
		(*c.release.Load())()
	})
}
