package operator

import (
	"time"

	"requorum/internal/fleet"
)

// longestBacklog outlasts a storm. One that does not end, for want of a scheduler, must not starve the rest.
const longestBacklog = 5 * time.Minute

// backlog has the clusters that can wait while the operator is behind.
type backlog struct {
	names map[fleet.ClusterName]bool
	since time.Time
}

func (b *backlog) add(name fleet.ClusterName) {
	if b.names == nil {
		*b = backlog{map[fleet.ClusterName]bool{}, time.Now()}
	}
	b.names[name] = true
}

// due takes them all out, if they are to wait no longer.
func (b *backlog) due(behind bool) (names map[fleet.ClusterName]bool) {
	if !behind || time.Since(b.since) >= longestBacklog {
		names, b.names = b.names, nil
	}
	return names
}
