package detect

import (
	"time"

	"requorum/internal/core/fleet"
)

// A rack or zone that has just stalled twice is likely to go on. To take it for dead each time would cost its clusters a
// recovery and a rejoin, which keep clients waiting for longer than the stall does. So it gets more patience for a while.
// If it then dies after all, its clusters wait that much longer. One stall changes nothing, since that may be how a death begins.

// stalledPatience outlasts a stall of half a second, and is still less than the Timeout after which members notice by themselves.
const stalledPatience, stalledFor = Timeout * 7 / 10, time.Minute

// patience is how long a place must be silent to be taken for dead.
func (p *listened) patience(suspectAfter time.Duration, now time.Time) time.Duration {
	if before, last := p.stalled[0], p.stalled[1]; !before.IsZero() && last.Sub(before) < stalledFor && now.Sub(last) < stalledFor {
		return max(suspectAfter, stalledPatience)
	}
	return suspectAfter
}

// patienceAt is the same for a machine, which must not be lost by itself while its place is waited for.
func (b *beats) patienceAt(site fleet.Site, suspectAfter time.Duration, now time.Time) time.Duration {
	longest := suspectAfter
	for _, p := range b.places {
		if patience := p.patience(suspectAfter, now); patience > longest && site.Within(p.place) {
			longest = patience
		}
	}
	return longest
}
