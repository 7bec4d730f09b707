package operator

import (
	"log/slog"
	"slices"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

const (
	// Each operator moves or restarts members of at most this many clusters at once, or one in disturbShare.
	disturbAtOnce, disturbShare = 4, 50
	// compareEvery is how often a cluster's copies are compared when nothing has changed.
	compareEvery = 6 * time.Hour
	// compareAtOnce bounds the clusters that wait to be compared.
	compareAtOnce = 64
	// After a comparison comes a rest of compareRest, plus compareShare times as long as it took.
	compareRest, compareShare = 2 * time.Second, 10
	// incidentLimit is how long one cluster's trouble holds optional work back. One that can't be
	// mended must not keep the rest from being backed up and made safer.
	incidentLimit = 10 * time.Minute
	// steadyAfter is how long after an incident, or a machine's return, members stay where they are.
	steadyAfter = 10 * time.Second
)

// comparison is when a cluster's last one ended, and how long it took.
type comparison struct {
	at   time.Time
	took time.Duration
}

// troubles follows incidents from one review to the next.
type troubles struct {
	since  map[fleet.ClusterUID]time.Time
	silent int
	// last is when a cluster was last short of voters, or the silent machines changed in number.
	last time.Time
}

// weigh says whether no cluster is down, and whether none has been short of voters for a while.
func (t *troubles) weigh(now time.Time, records []*ledger.Record, machines map[fleet.MachineID]plan.Machine, survey func(fleet.Cluster) detect.Survey) (calm, steady bool) {
	calm, since, silent := true, map[fleet.ClusterUID]time.Time{}, 0
	for _, r := range records {
		s := survey(r.Cluster)
		down := r.Phase != fleet.Open || s.Down()
		if r.Blocked != nil || r.Deleting || r.Opened == 0 || r.Pause.Active(now) || !down && s.Absent == 0 {
			continue
		}
		first, known := t.since[r.UID]
		if !known {
			first = now
		}
		if since[r.UID] = first; now.Sub(first) < incidentLimit {
			calm = calm && !down
			if down || s.Silent > 0 || known && !slices.ContainsFunc(r.Members, plan.Moves) { // a member that restarts in place, or moves by choice, is soon back
				t.last = now
			}
		}
	}
	for _, m := range machines {
		if m.Silent {
			silent++
		}
	}
	if silent != t.silent {
		t.last = now
	}
	t.since, t.silent = since, silent
	return calm, now.Sub(t.last) >= steadyAfter
}

// review goes through every cluster, and picks the few that get optional work next.
func (c *crew) review() {
	records, picture := slices.Collect(c.o.store.Each), c.o.hints.picture.Load()
	c.reviewed = len(records)
	calm, steady := c.troubles.weigh(time.Now(), records, picture.machines, c.o.hints.survey)
	steady = steady && !c.o.store.CachedSettings().Maintenance.Active(time.Now())
	c.calm.Store(calm)
	c.steady.Store(steady)
	free, comparisons := disturbances{left: max(disturbAtOnce, len(records)/disturbShare)}, compareAtOnce
	for _, r := range records {
		if !r.Settled() && c.mayWork(r.Cluster) {
			free.count(r.Cluster, c.o.databaseBytes(&r.Cluster), picture.groundsOf(r.Spec.Pool).Machines)
		}
	}
	upgrades := c.reviewRestarts(records)
	chores, rebalance, topologies := map[fleet.ClusterName]plan.Chores{}, c.o.store.CachedSettings().Policy().Rebalance, map[fleet.Pool]plan.Topology{}
	for _, r := range records {
		if !calm || r.Phase != fleet.Open || r.Dispute != "" || !c.mayWork(r.Cluster) {
			continue
		}
		machines := picture.groundsOf(r.Spec.Pool).Machines
		topology, known := topologies[r.Spec.Pool]
		if !known {
			topology = plan.NewTopology(machines)
			topologies[r.Spec.Pool] = topology
		}
		var todo plan.Chores
		if todo.Compare = comparisons > 0 && c.comparisonDue(r.Cluster); todo.Compare {
			comparisons--
		}
		if s := c.o.hints.survey(r.Cluster); steady && free.left > 0 && s.Serving == r.Spec.Members && (r.Settled() || plan.AwaitsRoom(r.Cluster, c.o.databaseBytes(&r.Cluster), machines) || plan.AwaitsRetry(r.Cluster)) {
			todo.Retune = s.Mistuned && (s.Outdated == 0 || upgrades > 0)
			// One that still has its last turn has either used it well, or can't use it, and holds up no other.
			if todo.Retune && s.Outdated > 0 && !(*c.chores.Load())[r.Spec.Name].Retune {
				upgrades--
			}
			if r.Settled() && (r.IsVerified() || todo.Compare) {
				// A cluster that can't be placed is left where it is.
				todo.Relocate, _ = contain(slog.With("cluster", r.Spec.Name), func() *plan.Relocation {
					return topology.For(c.o.databaseBytes(&r.Cluster)).Relocation(r.Cluster, rebalance && free.forRebalancing(), time.Now())
				})
			}
			if todo.Retune || todo.Relocate != nil {
				free.left--
			}
		}
		if todo != (plan.Chores{}) {
			chores[r.Spec.Name] = todo
		}
	}
	c.chores.Store(&chores)
	for name := range chores {
		c.wake(name)
	}
	c.nudgeAll()
}

// restarts are those for a new release, in one attempt of a rollout.
type restarts struct {
	detect.Rollout
	attempt int
}

// reviewRestarts returns how many more clusters may restart a member for a new release.
func (c *crew) reviewRestarts(records []*ledger.Record) int {
	clusters, now := make([]*fleet.Cluster, len(records)), time.Now()
	for i, r := range records {
		clusters[i] = &r.Cluster
	}
	staged, next := c.o.store.CachedRollout(), *c.restarts.Load()
	if next.attempt != staged.Attempt {
		next = restarts{attempt: staged.Attempt}
	}
	next.Rollout = next.Review(now, clusters, c.o.hints.sightAt(now))
	c.restarts.Store(&next)
	if staged.Halted() {
		return 0
	}
	return next.Allows()
}

// failedUpgrades lists the clusters whose restarts have failed in an attempt.
func (c *crew) failedUpgrades(attempt int) []fleet.ClusterName {
	if last := c.restarts.Load(); last.attempt == attempt {
		return last.Failed()
	}
	return nil
}

// disturbances counts the clusters that an operator may yet disturb.
type disturbances struct{ left, failing int }

func (d *disturbances) count(c fleet.Cluster, databaseBytes int64, machines map[fleet.MachineID]plan.Machine) {
	if !takesATurn(c, databaseBytes, machines) {
		return
	}
	if plan.AwaitsRetry(c) {
		d.failing++
	} else {
		d.left--
	}
}

// forRebalancing leaves out the turns of replacements that keep failing. Each keeps the volumes of its tries, so a
// fault that they have in common must not spread to moves that nobody asked for.
func (d *disturbances) forRebalancing() bool { return d.left > d.failing }

// takesATurn reports whether a cluster's members are changing. One that waits for room may do so for good.
func takesATurn(c fleet.Cluster, databaseBytes int64, machines map[fleet.MachineID]plan.Machine) bool {
	changing := slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return m.Evict != nil || m.Role != fleet.Voter || plan.Moves(m) })
	return changing && c.Blocked == nil && !plan.AwaitsRoom(c, databaseBytes, machines)
}

func (c *crew) comparisonDue(r fleet.Cluster) bool {
	s := c.o.hints.survey(r)
	c.mu.Lock()
	defer c.mu.Unlock()
	last, ever := c.compared[r.UID]
	if !ever {
		last.at = time.Now().Add(-stagger(r.Spec.Name, compareEvery) - compareRest)
		c.compared[r.UID] = last
	}
	// A change that is under way would soon void the result. One that waits for room may last.
	if r.AwaitsComparison() && s.Serving == s.Voters && !slices.ContainsFunc(r.Members, plan.TakesData) {
		return time.Since(last.at) >= compareRest+compareShare*last.took
	}
	return time.Since(last.at) > compareEvery
}

// choresOf returns the chores of the last review that are still to do.
func (c *crew) choresOf(r fleet.Cluster) plan.Chores {
	todo := (*c.chores.Load())[r.Spec.Name]
	todo.Compare = todo.Compare && c.comparisonDue(r)
	if !c.steady.Load() {
		todo.Relocate, todo.Retune = nil, false
	}
	// A rollout that is halted must not wait for the next review.
	todo.Retune = todo.Retune && (!c.o.store.CachedRollout().Halted() || c.o.hints.survey(r).Outdated == 0)
	return todo
}

func (c *crew) noteCompared(uid fleet.ClusterUID, began time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.compared[uid] = comparison{time.Now(), time.Since(began)}
}

func (c *crew) forget(uid fleet.ClusterUID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.compared, uid)
}
