package operator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/backup"
	"requorum/internal/platform/orchestrator"
)

const markRetry, markTimeout = time.Second, 30 * time.Second

// markStore marks the backup store, once in the fleet's life. From then on a store without its
// mark is out of reach, and not empty.
func (o *Operator) markStore(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-o.store.Ready():
	}
	for wait := markRetry; ; wait = min(2*wait, markTimeout) {
		_, err := within(ctx, markTimeout, func(ctx context.Context) (struct{}, error) { return struct{}{}, o.markStoreOnce(ctx) })
		if err == nil || ctx.Err() != nil {
			return
		}
		slog.Warn("the backup store can't be used yet", "error", err)
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}

func (o *Operator) markStoreOnce(ctx context.Context) error {
	id := backup.ID(o.Backups.URL)
	settings, err := o.store.Settings(ctx)
	if err != nil || slices.Contains(settings.MarkedStores, id) {
		return err
	}
	var known []backup.Cluster
	for r := range o.store.Each {
		known = append(known, backup.Cluster{Name: r.Spec.Name, UID: r.UID})
	}
	if err := o.backups.Mark(ctx, known...); err != nil {
		return err
	}
	// No cluster opens there before its record is in the store (see tellStore), so the first store has them all.
	if _, unrecorded := o.Scheduler.(orchestrator.Unrecorded); unrecorded && len(settings.MarkedStores) == 0 {
		if err := o.backups.MarkComplete(ctx, o.Credentials.Fleet); err != nil {
			return err
		}
	}
	return o.store.UpdateSettings(ctx, func(s *fleet.Settings) {
		if !slices.Contains(s.MarkedStores, id) {
			s.MarkedStores = append(s.MarkedStores, id)
		}
	})
}
