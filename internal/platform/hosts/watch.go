package hosts

import (
	"context"
	"maps"
	"math"
	"slices"

	"requorum/internal/core/scheduling"
	"requorum/internal/platform/orchestrator"
)

// Watch implements orchestrator.Scheduler, from memory. A machine falls silent with no event, so each call looks.
func (d *Driver) Watch(ctx context.Context, after orchestrator.Mark) (orchestrator.Changes, error) {
	machines, _ := d.Machines(ctx) // it can't fail
	d.feed.SeeMachines(machines)
	if d.basisChanged(machines) {
		d.mu.RLock()
		ids := slices.Collect(maps.Keys(d.volumes))
		d.mu.RUnlock()
		for _, id := range ids {
			d.show(id)
		}
	}
	return d.feed.After(ctx, after, math.MaxInt, syncEvery), nil
}

func (d *Driver) basisChanged(machines []scheduling.Machine) bool {
	d.seen.Lock()
	defer d.seen.Unlock()
	d.mu.RLock()
	defer d.mu.RUnlock()
	was, now := d.watched, basis{changes: d.changes}
	for _, m := range machines {
		if d.outOfReach(m.ID) {
			now.away = append(now.away, m.ID)
		}
	}
	d.watched = now
	return was.changes != now.changes || !slices.Equal(was.away, now.away)
}
