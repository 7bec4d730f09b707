package operator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/reconcile"
)

const (
	// A paused cluster is assessed once it has been down for pausedGrace, and pausedAtOnce are at a time.
	pausedGrace  = 5 * time.Second
	pausedAtOnce = 16
)

// pauseOf returns the pause that holds a cluster longest, its own or the fleet's, or nil.
func (o *Operator) pauseOf(c fleet.Cluster) (longest *fleet.Pause) {
	until := time.Now()
	for _, p := range []*fleet.Pause{c.Pause, o.store.CachedSettings().Pause} {
		if p.Active(until) {
			longest, until = p, p.Until
		}
	}
	return longest
}

// eachPaused visits the paused clusters of this replica's share.
func (o *Operator) eachPaused(yield func(*ledger.Record) bool) {
	all := o.store.CachedSettings().Pause.Active(time.Now())
	for r := range o.store.Each {
		if (all || r.Pause != nil) && o.pauseOf(r.Cluster) != nil && o.peers.owner(r.Spec.Name) == o.id && !yield(r) {
			return
		}
	}
}

// notePausedBlocks keeps on record which paused clusters are down or blocked. No worker looks at them, and people
// must still see which will not come back when the pause ends. Its only step is to seal what a claim of the store could not reach.
func (o *Operator) notePausedBlocks(ctx context.Context) {
	downSince := map[fleet.ClusterUID]time.Time{}
	every(ctx, reconcile.RoutineEvery, func() {
		var looks errgroup.Group
		looks.SetLimit(pausedAtOnce)
		stillDown := map[fleet.ClusterUID]time.Time{}
		for r := range o.eachPaused {
			if r.BehindStore() && r.Override == nil && slices.ContainsFunc(r.Members, o.seenRunning) {
				looks.Go(func() error { return o.sealSomeIfPaused(ctx, r.Cluster, o.seenRunning) })
			}
			if r.Hold != nil || r.Deleting || r.Override != nil {
				continue
			}
			if s := o.hints.survey(r.Cluster); r.Blocked == nil && r.DownSince.IsZero() && r.Phase == fleet.Open && !s.Down() && !s.Barred {
				continue
			}
			since, known := downSince[r.UID]
			if !known {
				since = time.Now()
			}
			stillDown[r.UID] = since
			if r.Blocked != nil || !r.DownSince.IsZero() || time.Since(since) > pausedGrace {
				looks.Go(func() error { return o.noteBlock(ctx, *r, since) })
			}
		}
		if err := looks.Wait(); err != nil {
			slog.Debug("a paused cluster was not assessed", "error", err)
		}
		downSince = stillDown
	})
}

func (o *Operator) seenRunning(m fleet.Member) bool {
	s := o.hints.sighting(m.Machine, m.Volume)
	return s.Known && s.Running
}

// noteBlock writes nothing if the record has changed since it was r.
func (o *Operator) noteBlock(ctx context.Context, r ledger.Record, noticed time.Time) error {
	look, err := o.assessHere(ctx, r.Spec.Name)
	if err != nil {
		return err
	}
	was, outage := r.DownSince, o.hints.outage(r.Cluster)
	switch s := o.hints.survey(r.Cluster); {
	case look.Block == nil && r.Phase == fleet.Open && r.Dispute == "" && !s.Down() && !s.Barred:
		r.EndOutage(outage)
	case was.IsZero() && (look.Block != nil || !s.MayServe() || s.Barred):
		r.DownSince = outage.Began(noticed)
	}
	if r.DownSince.Equal(was) && (look.Block == nil) == (r.Blocked == nil) && (r.Blocked == nil || look.Block.Plan == r.Blocked.Plan) {
		return nil
	}
	r.Blocked = look.Block
	_, err = within(ctx, ledgerTimeout, func(ctx context.Context) (ledger.Record, error) { return o.store.Put(ctx, r, nil) })
	return err
}
