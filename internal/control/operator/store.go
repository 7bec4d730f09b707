package operator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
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
	// The lost ledger may have marked it, also if another operator, which spells its URL differently, made the rebuild.
	rebuilt, err := o.store.WasRebuilt(ctx)
	if err != nil {
		return err
	}
	if rebuilt || slices.Contains(settings.DoubtedStores, id) {
		err = o.backups.MarkIfUsed(ctx)
	} else {
		err = o.markNewStore(ctx, len(settings.MarkedStores)+len(settings.DoubtedStores) == 0)
	}
	if err != nil {
		return err
	}
	return o.store.UpdateSettings(ctx, func(s *fleet.Settings) {
		s.DoubtedStores = slices.DeleteFunc(s.DoubtedStores, func(doubted string) bool { return doubted == id })
		if !slices.Contains(s.MarkedStores, id) {
			s.MarkedStores = append(s.MarkedStores, id)
		}
	})
}

// markNewStore marks a store that the ledger has never heard of.
func (o *Operator) markNewStore(ctx context.Context, first bool) (err error) {
	var clusters []fleet.Cluster
	for r := range o.store.Each {
		if clusters = append(clusters, r.Cluster); openedBefore(r.Cluster, clusters[0]) {
			clusters[0], clusters[len(clusters)-1] = r.Cluster, clusters[0]
		}
	}
	var certificates []fleet.Certificate
	if len(clusters) > 0 {
		if certificates, err = o.store.Certificates(ctx, clusters[0].Spec.Name); err != nil {
			return err
		}
	}
	if err := o.mark(ctx, clusters, first && !foundedSinceFirstRelease(certificates)); err != nil {
		return err
	}
	// No cluster opens there before its record is in the store (see tellStore), so the first store has them all.
	if _, unrecorded := o.Scheduler.(orchestrator.Unrecorded); unrecorded && first {
		return o.backups.MarkComplete(ctx, o.Credentials.Fleet)
	}
	return nil
}

// mark refuses a first store that lacks the backups which are due. The first release marked none, and its store may not be mounted.
func (o *Operator) mark(ctx context.Context, clusters []fleet.Cluster, first bool) error {
	var known, due []backup.Cluster
	for _, c := range clusters {
		known = append(known, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
		if every := o.Backups.Every; first && every > 0 && len(c.Openings) > 0 && time.Since(c.Openings[0].At) > every {
			due = append(due, known[len(known)-1])
		}
	}
	return o.backups.MarkIfHolding(ctx, due, known)
}

func openedBefore(a, b fleet.Cluster) bool {
	return len(a.Openings) > 0 && (len(b.Openings) == 0 || a.Openings[0].At.Before(b.Openings[0].At))
}

// foundedSinceFirstRelease judges by the certificates of a fleet's oldest cluster. Such a fleet can have no backup in a store that it never marked.
func foundedSinceFirstRelease(certificates []fleet.Certificate) bool {
	return len(certificates) > 0 && certificates[0].Case.Opened == 0 && certificates[0].Rules > 0
}
