package operator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
	"requorum/internal/node/threads"
	"requorum/internal/wire/beat"
)

const (
	// reviewEvery is how often every cluster's hints are gone through, whatever has been reported.
	// In a large fleet, reviews are reviewApart for each cluster.
	reviewEvery, reviewApart = 5 * time.Second, 500 * time.Microsecond
)

// crew runs a worker for each owned cluster that needs one. A healthy cluster has none.
type crew struct {
	ctx   context.Context
	o     *Operator
	turns *turns
	// calm is set while no cluster in the fleet seems to be down, and steady once none has been
	// short of voters either for a while.
	calm, steady atomic.Bool
	// troubles and the number of clusters reviewed are the review's own.
	troubles troubles
	reviewed int
	// chores are the clusters chosen for optional work.
	chores atomic.Pointer[map[fleet.ClusterName]plan.Chores]
	// restarts are as of the last review.
	restarts atomic.Pointer[restarts]
	signal   chan struct{}
	// held has the clusters that take writes and were woken during recoveries, since heldSince. They are run's own.
	held      map[fleet.ClusterName]cause
	heldSince time.Time

	mu sync.Mutex
	// woken has the clusters to consider, and why.
	woken    map[fleet.ClusterName]cause
	workers  map[fleet.ClusterName]*worker
	compared map[fleet.ClusterUID]comparison
}

func newCrew(ctx context.Context, o *Operator) *crew {
	c := &crew{
		ctx: ctx, o: o, turns: newTurns(), signal: make(chan struct{}, 1),
		woken: map[fleet.ClusterName]cause{}, workers: map[fleet.ClusterName]*worker{}, compared: map[fleet.ClusterUID]comparison{},
	}
	c.chores.Store(new(map[fleet.ClusterName]plan.Chores))
	c.restarts.Store(new(restarts))
	return c
}

// cause is why a cluster is considered.
type cause uint8

const (
	// news has its worker look again, and so does reported unless it is following its own commands. Otherwise
	// it does only if someone else has changed the record.
	news cause = 1 << iota
	reported
	// grave says that it may have gone down.
	grave
)

func (why cause) event() reconcile.Event {
	switch {
	case why&news != 0:
		return reconcile.News{}
	case why&reported != 0:
		return reconcile.Report{}
	}
	return reconcile.Nudge{}
}

// wake asks for a cluster to be considered soon, and looked at again if it has a worker. It never blocks.
func (c *crew) wake(name fleet.ClusterName) { c.note(name, news|grave) }

// nudge is like wake, but a worker looks again only if someone else has changed the record.
func (c *crew) nudge(name fleet.ClusterName) { c.note(name, grave) }

func (c *crew) note(name fleet.ClusterName, why cause) {
	c.mu.Lock()
	c.woken[name] |= why
	c.mu.Unlock()
	notify(c.signal)
}

func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (c *crew) nudgeAll() {
	for r := range c.o.store.Each {
		c.nudge(r.Spec.Name)
	}
}

func (c *crew) run(ctx context.Context) {
	go func() {
		var next time.Time
		every(ctx, reviewEvery, func() {
			if now := time.Now(); now.After(next) && c.turns.holdRepairs(next.Add(reviewEvery)) <= 0 {
				c.review()
				next = now.Add(time.Duration(c.reviewed)*reviewApart - reviewEvery/2)
			}
		})
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.signal:
		case <-time.After(beat.Until(reconcile.CalmFor / 2)):
		}
		if len(c.held) == 0 || c.turns.holdRepairs(c.heldSince) <= 0 {
			c.considerAll(c.held, false)
			c.held, c.heldSince = map[fleet.ClusterName]cause{}, time.Now()
		}
		c.mu.Lock()
		woken := c.woken
		c.woken = map[fleet.ClusterName]cause{}
		c.mu.Unlock()
		c.considerAll(woken, true)
	}
}

// considerAll uses every core, since the last of the clusters that a zone's loss wakes may be one that is down.
func (c *crew) considerAll(woken map[fleet.ClusterName]cause, mayHold bool) {
	names := slices.AppendSeq(make([]fleet.ClusterName, 0, len(woken)), maps.Keys(woken))
	parts := inParts(names, func(part []fleet.ClusterName) []fleet.ClusterName {
		return slices.DeleteFunc(part, func(name fleet.ClusterName) bool { return !c.consider(name, woken[name], mayHold) })
	})
	for _, name := range slices.Concat(parts...) {
		c.held[name] = grave
	}
}

// consider reports whether the cluster is to be considered again once the recoveries are done.
func (c *crew) consider(name fleet.ClusterName, why cause, mayHold bool) (held bool) {
	if w := c.worker(name); w != nil {
		w.tell(why.event())
		return false
	}
	if c.o.peers.owner(name) != c.o.id {
		return false
	}
	r, ok := c.o.store.Peek(name)
	if ok && c.o.heralds.holds(r) {
		return false
	}
	if ok && mayHold && c.turns.holdRepairs(c.heldSince) > 0 && (why&grave == 0 || !c.urgent(r.Cluster)) {
		return true // a zone's loss wakes every cluster, and a worker for each would crowd out the few that are down
	}
	if ok && reconcile.NeedsLook(view{c.o, name}, time.Now(), &r.Cluster) {
		c.hire(&r.Cluster)
	}
	return false
}

// hire gives a cluster a worker. One that has just gone down waits for its turn among the recoveries.
func (c *crew) hire(r *fleet.Cluster) {
	threads.Hurry()
	name := r.Spec.Name
	w := newWorker(c.o, name, plan.Next)
	c.mu.Lock()
	c.workers[name] = w
	c.mu.Unlock()
	start, errand := reconcile.Start{}, c.o.heralds.outcome(r)
	if errand != nil {
		start.Heir = errand.reply
		w.noteWord(r, errand.sent, errand.answered, errand.reply.Ends)
	}
	work := func() {
		w.run(c.ctx, start)
		w.recovered()
		w.countGate(false)
		c.mu.Lock()
		delete(c.workers, name)
		c.mu.Unlock()
		c.wake(name) // news may have come while it was leaving
	}
	if r.Phase != fleet.Open || r.Blocked != nil || c.o.pauseOf(*r) != nil || !c.o.hints.survey(*r).Stricken() {
		go work()
		return
	}
	c.steady.Store(false) // sooner than the next review would
	c.turns.noteHurry()
	w.countGate(true)
	now := time.Now()
	c.turns.line.add(&ticket{Request: reconcile.NeedOf(r, true, true, now, now), resource: recovering, start: func(release func()) {
		w.recovered = release
		time.AfterFunc(recoveryTurn, func() { release(); w.countGate(false) })
		go work()
	}})
}

func (c *crew) worker(name fleet.ClusterName) *worker {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.workers[name]
}

// mayWork reports whether the cluster may be given optional work.
func (c *crew) mayWork(r fleet.Cluster) bool {
	return c.o.peers.owner(r.Spec.Name) == c.o.id && c.o.pauseOf(r) == nil
}

// urgent reports whether the cluster can't take writes without the operator.
func (c *crew) urgent(r fleet.Cluster) bool {
	return r.Phase != fleet.Open || r.Will.Unsettled() || c.o.hints.survey(r).Urgent()
}
