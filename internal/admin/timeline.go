package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"requorum/internal/api"
)

const (
	sampleEvery = time.Second
	// maxSamples bounds the timeline. Only changes are kept, so it can reach far back.
	maxSamples = 1800
	// rateWindow is how much recent progress an estimate rests on.
	rateWindow = 15 * time.Second
)

// timeline is the counts over time, as this operator saw them since it started.
type timeline struct {
	mu sync.Mutex
	progress
}

// progress is plain data, so that a status can be made from a copy.
type progress struct {
	// samples has the counts each time that they changed.
	samples []api.Sample
	// since is zero outside an incident. peak is the most clusters that were down in it.
	since time.Time
	peak  int
}

// Sample keeps the timeline until ctx ends.
func (s *Server) Sample(ctx context.Context) {
	for tick := time.Tick(sampleEvery); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-tick:
			if view, err := s.overview(); err == nil {
				s.timeline.add(view, now)
			}
		}
	}
}

// add records a view, and returns the progress up to it.
func (t *timeline) add(view api.Overview, now time.Time) progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.progress = t.after(view, now)
	return t.progress
}

// after returns the progress with one more view. It never writes to the samples that p has.
func (p progress) after(view api.Overview, now time.Time) progress {
	n := api.Count(view.Clusters)
	if len(p.samples) == 0 || p.samples[len(p.samples)-1].Counts != n {
		p.samples = append(slices.Clip(p.samples[max(0, len(p.samples)-maxSamples+1):]), api.Sample{At: now, Counts: n})
	}
	hurt := n.Down() + n.Degraded + n.Unknown
	silence := slices.ContainsFunc(view.Machines, func(m api.MachineView) bool { return m.Silent })
	switch {
	case hurt == 0:
		p.since, p.peak = time.Time{}, 0
	case p.since.IsZero() && (n.Down() > 0 || silence):
		p.since = now
	}
	p.peak = max(p.peak, n.Down())
	return p
}

// timeLeft extrapolates the fall of a count from its highest point in the window. It is zero if
// the count has not fallen, since any figure would be a guess.
func (p progress) timeLeft(now time.Time, count func(api.Counts) int) time.Duration {
	left := count(p.samples[len(p.samples)-1].Counts)
	highest, at, until, earliest := left, now, now, now.Add(-rateWindow)
	for _, s := range slices.Backward(p.samples) {
		if !until.After(earliest) {
			break
		}
		// The time spent at the highest point counts: it is how long the next ones take too.
		if count(s.Counts) >= highest {
			highest, at = count(s.Counts), slices.MaxFunc([]time.Time{s.At, earliest}, time.Time.Compare)
		}
		until = s.At
	}
	if left == 0 || highest == left {
		return 0
	}
	return max(time.Second, (now.Sub(at) * time.Duration(left) / time.Duration(highest-left)).Round(time.Second))
}
