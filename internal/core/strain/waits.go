package strain

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

const (
	// Waits are kept as their mean in each Slice of time, for slicesKept of those.
	Slice, slicesKept = 100 * time.Millisecond, 20
	// The latest slices that have any waits say how things stand. One of them may have been lucky.
	latestSlices = 5
)

// Waits are the recent waits of one kind, such as for a sync. Counting by time, and not by number, tells a hiccup from
// lasting trouble however many waits there are in a second. The zero value has none.
type Waits struct{ slices [slicesKept]slice }

type slice struct {
	number     int64
	sum, count time.Duration
}

func sliceOf(t fleet.Uptime) int64 { return int64(t) / int64(Slice) }

// Add counts a wait in each slice that it reaches into.
func (w *Waits) Add(began, ended fleet.Uptime) {
	for n := max(sliceOf(began), sliceOf(ended)-slicesKept+1, 0); n <= sliceOf(ended); n++ {
		s := &w.slices[n%slicesKept]
		if s.number != n {
			*s = slice{number: n}
		}
		s.sum, s.count = s.sum+ended.Sub(began), s.count+1
	}
}

// means returns those of the latest slices that have any waits, up to so many, the shortest first.
func (w *Waits) means(now fleet.Uptime, most int) []time.Duration {
	means := make([]time.Duration, 0, slicesKept)
	for n := sliceOf(now); n > sliceOf(now)-slicesKept && n >= 0 && len(means) < most; n-- {
		if s := w.slices[n%slicesKept]; s.number == n && s.count > 0 {
			means = append(means, s.sum/s.count)
		}
	}
	slices.Sort(means)
	return means
}

// Typical is the length of a recent wait, or zero if there has been none.
func (w *Waits) Typical(now fleet.Uptime) time.Duration { return Median(w.means(now, latestSlices)) }

// Lasting is how long waits have been for 0.3 s or more, or zero if there have been too few to say.
func (w *Waits) Lasting(now fleet.Uptime) time.Duration {
	if means := w.means(now, latestSlices); len(means) >= latestSlices-1 {
		return means[len(means)-(latestSlices-1)]
	}
	return 0
}

// Worst is the second longest of the recent slices' waits. It is zero if there has been none.
func (w *Waits) Worst(now fleet.Uptime) time.Duration {
	if means := w.means(now, latestSlices); len(means) > 0 {
		return means[max(len(means)-2, 0)]
	}
	return 0
}
