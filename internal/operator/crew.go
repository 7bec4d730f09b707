package operator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/fleet"
	"requorum/internal/ledger"
	"requorum/internal/plan"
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
	// troubles and records are the review's own.
	troubles troubles
	records  []ledger.Record
	// chores are the clusters chosen for optional work.
	chores atomic.Pointer[map[fleet.ClusterName]plan.Chores]
	signal chan struct{}
	// backlog and headroom are run's own.
	backlog  backlog
	headroom headroom

	mu sync.Mutex
	// woken has the clusters to consider; true for those with news.
	woken    map[fleet.ClusterName]bool
	workers  map[fleet.ClusterName]*worker
	compared map[fleet.ClusterUID]comparison
}

func newCrew(ctx context.Context, o *Operator) *crew {
	c := &crew{
		ctx: ctx, o: o, turns: newTurns(), signal: make(chan struct{}, 1),
		woken: map[fleet.ClusterName]bool{}, workers: map[fleet.ClusterName]*worker{}, compared: map[fleet.ClusterUID]comparison{},
	}
	c.chores.Store(new(map[fleet.ClusterName]plan.Chores))
	return c
}

// wake asks for a cluster to be considered soon, and looked at again if it has a worker. It never blocks.
func (c *crew) wake(name fleet.ClusterName) { c.note(name, true) }

// nudge is like wake, but a worker looks again only if someone else has changed the record.
func (c *crew) nudge(name fleet.ClusterName) { c.note(name, false) }

func (c *crew) note(name fleet.ClusterName, news bool) {
	c.mu.Lock()
	c.woken[name] = c.woken[name] || news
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
			if now := time.Now(); now.After(next) {
				c.review()
				next = now.Add(time.Duration(len(c.records))*reviewApart - reviewEvery/2)
			}
		})
	}()
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-c.signal:
		case <-tick:
		}
		c.headroom.adjust(c.turns.behind(), c.turns.stormy())
		for name := range c.backlog.due(c.turns.behind()) {
			c.consider(name, false, false)
		}
		c.mu.Lock()
		woken := c.woken
		c.woken = map[fleet.ClusterName]bool{}
		c.mu.Unlock()
		for name, news := range woken {
			c.consider(name, news, c.turns.behind())
		}
	}
}

func (c *crew) consider(name fleet.ClusterName, news, postpone bool) {
	if w := c.worker(name); w != nil {
		if news {
			notify(w.signal)
		} else {
			notify(w.nudged)
		}
		if w.leaveLine.Load() != nil {
			r, _ := c.o.store.Cached(name)
			w.hurry(r.Cluster)
		}
		return
	}
	if c.o.peers.owner(name) != c.o.id {
		return
	}
	r, ok := c.o.store.Cached(name)
	if ok && postpone && !c.urgent(r.Cluster) {
		c.backlog.add(name)
	} else if ok && c.mayWork(r.Cluster) && c.needsLook(r.Cluster) {
		if r.Phase == fleet.Open && r.Blocked == nil && c.o.hints.survey(r.Cluster).stricken() {
			c.steady.Store(false) // sooner than the next review would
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
	now := time.Now()
	return c.o.peers.owner(r.Spec.Name) == c.o.id && !r.Pause.Active(now) && !c.o.store.CachedSettings().Pause.Active(now)
}

// urgent reports whether the cluster can't take writes without the operator.
func (c *crew) urgent(r fleet.Cluster) bool {
	return r.Phase != fleet.Open || c.o.hints.survey(r).stricken()
}

// needsLook reports whether the record or the hints leave any doubt that there is nothing to do.
func (c *crew) needsLook(r fleet.Cluster) bool {
	s := c.o.hints.survey(r)
	if !r.Settled() || s.serving+s.unknown != r.Spec.Members || s.stricken() || s.ailing || c.choresOf(r) != (plan.Chores{}) {
		return true
	}
	return slices.ContainsFunc(r.Retired, func(retired fleet.Retired) bool {
		where := c.o.inventory.volume(retired.Volume)
		seen := c.o.hints.sighting(where.Machine, retired.Volume)
		unsealed := seen.Known && seen.Volume != "" && (seen.Running || seen.UID == r.UID && !seen.Sealed)
		return unsealed || plan.Deletable(r, retired, where)
	})
}
