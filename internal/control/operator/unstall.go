package operator

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

// unstallPaused frees the members of paused clusters that wait for a mirror. No worker looks at such a cluster.
// A stall that is over by the next round costs no mirror, since none is made until the pause ends.
func (o *Operator) unstallPaused(ctx context.Context) {
	var before map[fleet.ClusterUID]bool
	every(ctx, routineEvery, func() {
		var looks errgroup.Group
		looks.SetLimit(pausedAtOnce)
		stalled := map[fleet.ClusterUID]bool{}
		for r := range o.store.Each {
			if o.pauseOf(r.Cluster) == nil || o.peers.owner(r.Spec.Name) != o.id || r.Phase != fleet.Open {
				continue
			}
			if s := o.hints.survey(r.Cluster); s.Stalled && !s.Stricken() {
				stalled[r.UID] = true
				if before[r.UID] {
					record := ledger.Record{Cluster: r.Clone(), Version: r.Version}
					looks.Go(func() error { return newWorker(o, record.Spec.Name).unstall(ctx, record) })
				}
			}
		}
		if err := looks.Wait(); err != nil {
			slog.Debug("a paused cluster's mirrors were not tended", "error", err)
		}
		before = stalled
	})
}

func (w *worker) unstall(ctx context.Context, record ledger.Record) error {
	began := time.Now()
	seen, current, err := w.observe(ctx, record, false)
	if err != nil {
		return err
	}
	if w.outdated(record, current, began) {
		return errors.New("the look is out of date")
	}
	decision, err := contain(w.log, func() plan.Decision { return plan.Unstall(seen) })
	if err == nil {
		_, _, err = w.act(ctx, record, seen, decision, true)
	}
	return err
}
