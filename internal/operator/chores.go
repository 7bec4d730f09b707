package operator

import (
	"slices"
	"time"

	"requorum/internal/fleet"
	"requorum/internal/plan"
)

const (
	// Each operator moves members of at most this many clusters at once, or one in relocateShare.
	relocateAtOnce, relocateShare = 4, 50
	// compareEvery is how often a cluster's copies are compared when nothing has changed.
	compareEvery = 6 * time.Hour
	// compareAtOnce bounds the clusters that wait to be compared.
	compareAtOnce = 64
	// compareRetry is the pause after a comparison, which may have shown nothing.
	compareRetry = 10 * time.Second
)

func (c *crew) choresFor(name fleet.ClusterName) plan.Chores { return (*c.chores.Load())[name] }

// review goes through every cluster, and picks the few that get optional work next.
func (c *crew) review() {
	records, machines := c.o.store.All(), *c.o.hints.machines.Load()
	calm, relocating := true, 0
	for _, r := range records {
		// A blocked cluster may wait for days, and must not stop the rest from being made safer.
		if s := c.o.hints.survey(r.Cluster); r.Blocked == nil && !r.Pause.Active(time.Now()) && r.Opened != 0 && (r.Phase != fleet.Open || s.down()) {
			calm = false
		}
		if c.mayWork(r.Cluster) && r.Blocked == nil && slices.ContainsFunc(r.Members, func(m fleet.Member) bool { return m.Evict != nil || m.Role != fleet.Voter }) {
			relocating++
		}
	}
	c.calm.Store(calm)
	relocations, comparisons := max(relocateAtOnce, len(records)/relocateShare)-relocating, compareAtOnce
	chores, rebalance, topology := map[fleet.ClusterName]plan.Chores{}, c.o.store.CachedSettings().Rebalance, plan.NewTopology(machines)
	for _, r := range records {
		var todo plan.Chores
		if !calm || r.Phase != fleet.Open || !c.mayWork(r.Cluster) {
			continue
		}
		if relocations > 0 && r.Settled() && c.o.hints.survey(r.Cluster).serving == r.Spec.Members {
			if todo.Relocate = topology.Relocation(r.Cluster, rebalance); todo.Relocate != nil {
				relocations--
			}
		}
		if todo.Compare = comparisons > 0 && c.comparisonDue(r.Cluster); todo.Compare {
			comparisons--
		}
		if todo != (plan.Chores{}) {
			chores[r.Spec.Name] = todo
		}
	}
	c.chores.Store(&chores)
	c.wakeAll()
}

func (c *crew) comparisonDue(r fleet.Cluster) bool {
	s := c.o.hints.survey(r)
	c.mu.Lock()
	defer c.mu.Unlock()
	last, ever := c.compared[r.Spec.Name]
	if !r.IsVerified() && s.serving == s.voters && r.Dispute == "" {
		return time.Since(last) > compareRetry
	}
	if !ever {
		c.compared[r.Spec.Name] = time.Now().Add(-stagger(r.Spec.Name, compareEvery))
	}
	return ever && time.Since(last) > compareEvery
}

// choresOf returns the chores of the last review that are still to do.
func (c *crew) choresOf(r fleet.Cluster) plan.Chores {
	todo := c.choresFor(r.Spec.Name)
	todo.Compare = todo.Compare && c.comparisonDue(r)
	if !c.calm.Load() {
		todo.Relocate = nil
	}
	return todo
}

func (c *crew) noteCompared(name fleet.ClusterName) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.compared[name] = time.Now()
}

func (c *crew) forget(name fleet.ClusterName) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.compared, name)
}
