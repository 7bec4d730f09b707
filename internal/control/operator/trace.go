package operator

import (
	"log/slog"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

// stages times one recovery, from the end of the look that closed its generation.
type stages struct {
	// unheard is how long the lost machines had been quiet by then.
	unheard                         time.Duration
	looked, closed, judged, decided time.Time
	ready, opened                   time.Time
}

// noteStage takes the times of a decision and of its write to the ledger.
func (w *worker) noteStage(before, after fleet.Cluster, decidedAt time.Time) {
	switch s, now := &w.stages, time.Now(); {
	case before.Phase == after.Phase:
	case before.Phase == fleet.Open:
		*s = stages{looked: decidedAt, closed: now}
		for _, m := range before.Members {
			if seen := w.o.hints.sightAt(decidedAt)(m.Machine, m.Volume); seen.State >= detect.Suspect && (s.unheard == 0 || seen.Age < s.unheard) {
				s.unheard = seen.Age
			}
		}
	case after.Phase == fleet.Opening:
		s.judged, s.decided = decidedAt, now
	case after.Phase == fleet.Open:
		s.ready, s.opened = decidedAt, now
	}
}

// logStages ends the trace of a recovery whose gates have just been opened.
func (w *worker) logStages(c fleet.Cluster) {
	s := w.stages
	w.stages = stages{}
	if s.looked.IsZero() || s.opened.IsZero() {
		return // another replica did part of it
	}
	ms := func(name string, d time.Duration) slog.Attr { return slog.Int64(name+"Ms", d.Milliseconds()) }
	w.log.Info("recovered", "generation", c.Generation, "hot", c.Origin.Hot, "stretches", len(c.Origin.Tail), "looks", w.looks,
		ms("suspect", s.unheard), ms("close", s.closed.Sub(s.looked)), ms("seal", s.judged.Sub(s.closed)), ms("decide", s.decided.Sub(s.judged)),
		ms("start", s.ready.Sub(s.decided)), ms("open", s.opened.Sub(s.ready)), ms("lease", time.Since(s.opened)))
}
