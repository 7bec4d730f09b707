package ledger

import (
	"cmp"
	"context"
	"math"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/fleet"
)

// A decision that too few places can hold has not happened yet. So the cache shows its cluster as it was
// before, and goes on with everything else. Leases are minted, and people can see what is wrong.

// withheld is a record that waits for places. since is the version of its first decision.
type withheld struct {
	*Record
	since int64
}

// admit waits until the changes up to a revision may be shown. It takes from them the decisions that must wait
// for places which are away, and adds those that need wait no more. It returns all that are then withheld.
func (c *cache) admit(ctx context.Context, source *etcdserver.EtcdServer, changed map[fleet.ClusterName]*Record, revision int64) (map[fleet.ClusterName]withheld, error) {
	if c.held == nil || source == nil {
		return nil, nil
	}
	c.mu.RLock()
	before := c.withheld
	c.mu.RUnlock()
	for name, w := range before {
		if _, again := changed[name]; !again && !c.loading {
			changed[name] = w.Record
		}
	}
	decisions := map[fleet.ClusterName]withheld{}
	var last, lastFence int64
	for name, r := range changed {
		was := c.record(name)
		if r == nil || before[name].Record == nil && !r.NeedsHeldFloor(cmp.Or(was, new(Record)).Cluster) {
			continue
		}
		decisions[name], last = withheld{r, cmp.Or(before[name].since, int64(r.Version))}, max(last, int64(r.Version))
		// Every operator's list must be the same at one revision. And a cache that is being loaded has no earlier record to show.
		if was == nil || fenceOf(r) != fenceOf(was) || c.loading {
			lastFence = max(lastFence, int64(r.Version))
		}
	}
	err := c.held.wait(ctx, source, progress{held: last, settled: revision}, func(p progress) bool {
		return p.settled >= revision && p.held >= lastFence && (p.held >= last || p.away)
	})
	reached := c.held.reached()
	for name, w := range decisions {
		if int64(w.Version) <= reached {
			delete(decisions, name)
		} else {
			delete(changed, name)
		}
	}
	return decisions, err
}

// firstWithheld returns the revision of the earliest decision that the cache does not show.
func (c *cache) firstWithheld() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	first := int64(math.MaxInt64)
	for _, w := range c.withheld {
		first = min(first, w.since)
	}
	return first
}

// awaitWithheld returns once the cache withholds no decision, up to a revision, that any operator has shown.
func (s *Store) awaitWithheld(ctx context.Context, server *etcdserver.EtcdServer, revision int64) error {
	if s.cache.firstWithheld() > revision {
		return nil
	}
	t := s.held.draw()
	for ok := true; ok; ok = pause(ctx, retryPause) {
		first := s.cache.firstWithheld()
		p, _, err := s.held.want(server, progress{polled: t})
		if err != nil || first > revision || p.polled >= t && p.shown < first {
			return err
		}
	}
	return ctx.Err()
}
