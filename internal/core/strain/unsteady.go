package strain

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// A verdict moves work, so few machines may have one. Work that has yet to be placed costs nothing to place elsewhere, so it
// can avoid many more: all that have lately been among the worst (journal/decisions/no-voter-to-spare.md).

const (
	// A machine's recent figures reach back for about recentFor. Older ones foretold less on the hosts of a real run.
	recentFor = 5 * time.Second
	// One machine in unsteadyShare is unsteady for its waits, and one for its withheld CPU. The rest have room for their work.
	unsteadyShare = 3
	// No write would notice less than leastWaited and leastWithheld, so in a calm fleet every machine is steady.
	leastWaited, leastWithheld = LeastWait / 2, muchWithheld / 3
)

// recent is the average of one machine's readings.
type recent struct{ waited, withheld float64 }

// Steadiness ranks the machines by their recent readings. Its zero value finds all of them steady.
type Steadiness struct {
	of   map[fleet.MachineID]recent
	seen time.Time
	// bar is the most that a steady machine has of each figure.
	bar recent
}

// See takes the latest reading of each machine that answers. One that is silent keeps its figures, since that may be part of its trouble.
func (s *Steadiness) See(readings map[fleet.MachineID]Reading, now time.Time) {
	if s.of == nil {
		s.of = map[fleet.MachineID]recent{}
	}
	weight := min(now.Sub(s.seen), time.Second).Seconds() / recentFor.Seconds()
	waits, shares := make([]float64, 0, len(readings)), make([]float64, 0, len(readings))
	for id, r := range readings {
		mean := s.of[id]
		mean.waited += weight * (float64(r.Sync+r.Delay) - mean.waited)
		mean.withheld += weight * (float64(r.Withheld) - mean.withheld)
		s.of[id], waits, shares = mean, append(waits, mean.waited), append(shares, mean.withheld)
	}
	s.seen, s.bar = now, recent{barOf(waits, float64(leastWaited)), barOf(shares, float64(leastWithheld))}
}

func barOf(figures []float64, least float64) float64 {
	if len(figures) == 0 {
		return least
	}
	slices.Sort(figures)
	return max(figures[len(figures)-1-len(figures)/unsteadyShare], least)
}

// Unsteady reports whether a machine has lately been among the worst.
func (s *Steadiness) Unsteady(id fleet.MachineID) bool {
	mean := s.of[id]
	return mean.waited > s.bar.waited || mean.withheld > s.bar.withheld
}
