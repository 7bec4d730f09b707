package upgrade

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/activity"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/rollout"
	"requorum/internal/wire/beat"
)

// steerEvery is how often a rollout is looked at. While the ledger has none, the reports are searched for a lost one every seekEvery.
const steerEvery, seekEvery = time.Second, 10 * time.Second

// Steerer takes a rollout from wave to wave, and stops it.
type Steerer struct {
	Store *ledger.Store
	Watch *Watch
	// Steers reports whether it is this operator's turn. If two think so, one's write fails.
	Steers func() bool
	Sight  func(time.Time) detect.Sight
	// Crashed lists the clusters whose restarts have failed in one attempt.
	Crashed func(attempt int) []fleet.ClusterName
	// Work asks the agents, and returns all that each cluster has done since this operator started.
	Work func(context.Context) map[fleet.ClusterUID]activity.Tally

	// window is nil unless the wave has arrived.
	window *window
	sought time.Time
}

// A window measures every cluster, for one version of the rollout. Those of the wave are judged by it, and the others will be compared with it.
type window struct {
	of    ledger.Version
	began time.Time
	work  map[fleet.ClusterUID]activity.Tally
	waits map[fleet.ClusterUID]activity.Histogram
	// last has the figures of the full watch before this one, if there was one.
	last map[fleet.ClusterName]rollout.Figures
}

// Run steers until ctx ends.
func (s *Steerer) Run(ctx context.Context) {
	for beat.Next(ctx, steerEvery) {
		var err error
		if r := s.Store.CachedRollout(); r.State == rollout.Moving && s.Steers() {
			err = s.steer(ctx, r)
		} else if s.window = nil; r.Version == 0 && time.Since(s.sought) >= seekEvery && s.Steers() {
			s.sought, err = time.Now(), s.restate(ctx)
		}
		if err != nil && ctx.Err() == nil && fleet.ReasonOf(err) != fleet.Mismatch {
			slog.Warn("the rollout can't be written", "error", err)
		}
	}
}

// Standings returns what the reports say of every cluster, by name.
func (s *Steerer) Standings(r rollout.Rollout) (all []rollout.Standing) {
	now := time.Now()
	sight, version := s.Sight(now), s.Store.FleetVersion()
	for record := range s.Store.Each {
		all = append(all, r.StandingOf(&record.Cluster, sight, version, now))
	}
	return all
}

func (s *Steerer) steer(ctx context.Context, r ledger.Rollout) error {
	view := rollout.View{Clusters: s.Standings(r.Rollout), Crashed: s.Crashed(r.Attempt)}
	if r.Arrived(view) {
		view.Figures = s.measure(ctx, r, view.Clusters)
	} else {
		s.window = nil
	}
	next, changed := r.Steer(view)
	if !changed {
		return nil
	}
	if err := s.Store.PutRollout(ctx, ledger.Rollout{Rollout: next, Version: r.Version}); err != nil {
		return err
	}
	if next.State == rollout.Stopped {
		slog.Warn("the rollout has stopped", "why", next.Why)
	} else {
		slog.Info("the rollout goes on", "wave", len(next.Wave), "moved", len(next.Moved), "everyone", next.Everyone)
	}
	return nil
}

// measure returns the figures of the last full watch, or nil.
func (s *Steerer) measure(ctx context.Context, r ledger.Rollout, clusters []rollout.Standing) map[fleet.ClusterName]rollout.Figures {
	w := s.window
	if w == nil || w.of != r.Version {
		s.window = &window{r.Version, time.Now(), s.Work(ctx), map[fleet.ClusterUID]activity.Histogram{}, nil}
		return nil
	}
	for _, c := range clusters {
		waits := w.waits[c.UID]
		waits.Add(c.Waits)
		w.waits[c.UID] = waits
	}
	if time.Since(w.began) >= r.Watch {
		work := s.Work(ctx)
		w.last = make(map[fleet.ClusterName]rollout.Figures, len(clusters))
		for _, c := range clusters {
			earlier := w.work[c.UID]
			w.last[c.Name] = rollout.FiguresOf(work[c.UID].Since(&earlier), w.waits[c.UID])
		}
		w.began, w.work = time.Now(), work
		clear(w.waits)
	}
	return w.last
}

// restate gives a rebuilt ledger the rollout that the agents still obey.
func (s *Steerer) restate(ctx context.Context) error {
	if !slices.ContainsFunc(s.Standings(rollout.Rollout{}), func(c rollout.Standing) bool { return c.Staged }) {
		return nil
	}
	found, err := s.Watch.take(ctx)
	if err != nil {
		return err
	}
	var copies []fleet.StagingCopy
	for _, a := range found {
		if a.Programs != nil {
			copies = append(copies, a.Programs.Staging)
		}
	}
	if !slices.ContainsFunc(copies, fleet.StagingCopy.Active) { // that machine has yet to answer
		return nil
	}
	return s.Store.PutRollout(ctx, ledger.Rollout{Rollout: rollout.Restated(copies)})
}
