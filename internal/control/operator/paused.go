package operator

import (
	"time"

	"requorum/internal/core/fleet"
)

// pauseOf returns the pause that holds a cluster longest, its own or the fleet's, or nil.
func (o *Operator) pauseOf(c fleet.Cluster) (longest *fleet.Pause) {
	until := time.Now()
	for _, p := range []*fleet.Pause{c.Pause, o.store.CachedSettings().Pause} {
		if p.Active(until) {
			longest, until = p, p.Until
		}
	}
	return longest
}
