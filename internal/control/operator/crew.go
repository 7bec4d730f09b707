package operator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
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
	signal chan struct{}
	// held has the clusters that take writes and were woken during recoveries, since heldSince. They are run's own.
	held      map[fleet.ClusterName]bool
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
	go c.o.notePausedBlocks(ctx)
	go c.o.unstallPaused(ctx)
	go func() {
		var next time.Time
		every(ctx, reviewEvery, func() {
			if now := time.Now(); now.After(next) && c.turns.holdRepairs(next.Add(reviewEvery)) <= 0 {
				c.review()
				next = now.Add(time.Duration(c.reviewed)*reviewApart - reviewEvery/2)
			}
		})
	}()
	for tick := time.Tick(calmFor / 2); ; {
		select {
		case <-ctx.Done():
			return
		case <-c.signal:
		case <-tick:
		}
		if len(c.held) == 0 || c.turns.holdRepairs(c.heldSince) <= 0 {
			for name := range c.held {
				c.consider(name, grave, false)
			}
			c.held, c.heldSince = map[fleet.ClusterName]bool{}, time.Now()
		}
		c.mu.Lock()
		woken := c.woken
		c.woken = map[fleet.ClusterName]cause{}
		c.mu.Unlock()
		for name, why := range woken {
			c.consider(name, why, true)
		}
	}
}

func (c *crew) consider(name fleet.ClusterName, why cause, mayHold bool) {
	if w := c.worker(name); w != nil {
		if why&news != 0 || why&reported != 0 && !w.following.Load() {
			notify(w.signal)
			notify(w.news)
		} else {
			notify(w.nudged)
		}
		if w.leaveLine.Load() != nil {
			r, _ := c.o.store.Peek(name)
			w.hurry(r.Cluster)
		}
		return
	}
	if c.o.peers.owner(name) != c.o.id {
		return
	}
	r, ok := c.o.store.Peek(name)
	if ok && mayHold && c.turns.holdRepairs(c.heldSince) > 0 && (why&grave == 0 || !c.urgent(r.Cluster)) {
		c.held[name] = true // a zone's loss wakes every cluster, and a worker for each would crowd out the few that are down
	} else if ok && c.mayWork(r.Cluster) && c.needsLook(r.Cluster) {
		if r.Phase == fleet.Open && r.Blocked == nil && c.o.hints.survey(r.Cluster).Stricken() {
			c.steady.Store(false) // sooner than the next review would
			c.turns.noteHurry()
		}
		w := newWorker(c.o, name)
		c.mu.Lock()
		c.workers[name] = w
		c.mu.Unlock()
		go func() {
			w.run(c.ctx)
			c.mu.Lock()
			delete(c.workers, name)
			c.mu.Unlock()
			c.wake(name) // news may have come while it was leaving
		}()
	}
}

func (c *crew) worker(name fleet.ClusterName) *worker {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.workers[name]
}

func (c *crew) mayWork(r fleet.Cluster) bool {
	return c.o.peers.owner(r.Spec.Name) == c.o.id && c.o.pauseOf(r) == nil
}

// urgent reports whether the cluster can't take writes without the operator.
func (c *crew) urgent(r fleet.Cluster) bool {
	return r.Phase != fleet.Open || c.o.hints.survey(r).Urgent()
}

// needsLook reports whether the record or the hints leave any doubt that there is nothing to do.
func (c *crew) needsLook(r fleet.Cluster) bool {
	if !r.Settled() {
		return true
	}
	s := c.o.hints.survey(r)
	if s.Serving+s.Unknown != r.Spec.Members || s.Stricken() || s.Stalled || s.Ailing || c.choresOf(r) != (plan.Chores{}) || r.LacksOutage(c.o.hints.outage(r)) || c.o.mirrorsDue(r) {
		return true
	}
	silent := func(id fleet.MachineID) bool { return c.o.hints.machine(id).Silent }
	if plan.HasDiscarded(r) || plan.HasOldMirrors(r, silent) && r.IsVerified() && !c.o.backupTurns.awaitsBase(r) {
		return true
	}
	return slices.ContainsFunc(r.Retired, func(retired fleet.Retired) bool {
		where := c.o.inventory.volume(retired.Volume)
		seen := c.o.hints.sighting(where.Machine, retired.Volume)
		unsealed := seen.Known && seen.Volume != "" && (seen.Running || seen.UID == r.UID && !seen.Sealed)
		ownerless := seen.UID != "" && seen.UID != r.UID && !c.o.lives(seen.UID) // its data may be a deleted cluster's
		on := c.o.hints.machine(where.Machine)
		return unsealed || ownerless || plan.Deletable(r, retired, where) && !plan.Lingers(retired, on, time.Now()) || plan.Detachable(retired, where, on)
	})
}
