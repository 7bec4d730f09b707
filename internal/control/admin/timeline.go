package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"requorum/internal/wire/api"
)

const (
	sampleEvery = time.Second
	// sampleRest is how many times as long as a sample took the next one waits, in a large fleet.
	sampleRest, maxSampleRest = 100, 10 * time.Second
	// maxSamples bounds the timeline. Only changes are kept, so it can reach far back.
	maxSamples = 1800
	// rateWindow is how much recent progress an estimate rests on, and leastSpan is the least.
	rateWindow, leastSpan = 15 * time.Second, 3 * time.Second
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

// Sample keeps the timeline until ctx ends. It needs of an overview only the states, which glance gives.
// It takes none while recoveries wait for the CPU.
func (s *Server) Sample(ctx context.Context, glance func() api.Overview, backlog func() bool) {
	for rest := sampleEvery; ; {
		select {
		case <-ctx.Done():
			return
		case now := <-time.After(rest):
			rest = sampleEvery
			if backlog() {
				continue
			}
			select {
			case <-s.Store.Ready():
				view := s.withMaintenance(glance())
				s.idle.Store(!slices.Contains(view.Operators, view.Operator))
				s.sample(view, now)
			default:
				s.idle.Store(true)
			}
			rest = min(max(sampleEvery, sampleRest*time.Since(now)), maxSampleRest)
		}
	}
}

// sample leaves out the machines that are meant to be silent.
func (s *Server) sample(view api.Overview, now time.Time) progress {
	if planned := s.Store.CachedSettings().Maintenance; planned.Active(now) {
		view.Machines = slices.DeleteFunc(slices.Clone(view.Machines), func(m api.MachineView) bool { return planned.Has(m.ID) })
	}
	return s.timeline.add(view, now)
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
	hurt := n.Down() + n.Degraded + n.Unknown - countMaintained(view.Clusters)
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

// timeLeft extrapolates the fall of a count within the window, from its first drop below its highest
// point. The wait for that drop is the latency of one recovery, and says nothing of their rate. The
// result is zero until there has been a second drop, since any figure would be a guess.
func (p progress) timeLeft(now time.Time, count func(api.Counts) int) time.Duration {
	last := len(p.samples) - 1
	left, highest, top := count(p.samples[last].Counts), 0, last
	for i := last; i >= 0; i-- {
		if n := count(p.samples[i].Counts); n > highest {
			highest, top = n, i
		}
		if p.samples[i].At.Before(now.Add(-rateWindow)) {
			break
		}
	}
	drop := p.samples[min(top+1, last)]
	done := count(drop.Counts) - left
	if left == 0 || done <= 0 || now.Sub(drop.At) < leastSpan {
		return 0
	}
	return max(time.Second, (now.Sub(drop.At) * time.Duration(left) / time.Duration(done)).Round(time.Second))
}
