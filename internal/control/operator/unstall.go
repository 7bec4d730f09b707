package operator

import (
	"context"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
)

// unstallPaused frees the members of paused clusters that wait for a mirror. No worker looks at such a cluster.
// A stall that is over by the next round costs no mirror, since none is made until the pause ends.
func (o *Operator) unstallPaused(ctx context.Context) {
	var before map[fleet.ClusterUID]bool
	every(ctx, reconcile.RoutineEvery, func() {
		var looks errgroup.Group
		looks.SetLimit(pausedAtOnce)
		stalled := map[fleet.ClusterUID]bool{}
		for r := range o.eachPaused {
			if r.Phase != fleet.Open {
				continue
			}
			if s := o.hints.survey(r.Cluster); s.Stalled && !s.Stricken() {
				stalled[r.UID] = true
				if before[r.UID] {
					record := ledger.Record{Cluster: r.Clone(), Version: r.Version}
					looks.Go(func() error { return o.unstall(ctx, record) })
				}
			}
		}
		if err := looks.Wait(); err != nil {
			slog.Debug("a paused cluster's mirrors were not tended", "error", err)
		}
		before = stalled
	})
}

// unstall returns once the pass has ended. Its steps go on.
func (o *Operator) unstall(ctx context.Context, record ledger.Record) error {
	w := newWorker(o, record.Spec.Name, func(seen plan.Observation, _ plan.Memory) plan.Decision { return plan.Unstall(seen) })
	passed := make(chan error, 1)
	w.show = func(effect reconcile.Effect) {
		if e, ok := effect.(reconcile.Passed); ok {
			passed <- e.Err
		}
	}
	go w.run(ctx, reconcile.Once{Record: fromLedger(&record)})
	select {
	case err := <-passed:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
