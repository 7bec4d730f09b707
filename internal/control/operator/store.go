package operator

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/rpc"
)

// The store's owner is looked at every ownEvery, and sooner after the first failures.
const ownRetry, ownEvery = time.Second, 30 * time.Second

// keepStore sees that the fleet's part of the backup store has an owner, also after the store was emptied.
func (o *Operator) keepStore(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-o.store.Ready():
	}
	var telling sync.WaitGroup
	defer telling.Wait()
	telling.Go(func() { o.tellSpecs(ctx) })
	var names map[fleet.ClusterName]bool
	for wait := ownRetry; ; wait = min(2*wait, ownEvery) {
		_, err := within(ctx, ownEvery, func(ctx context.Context) (rpc.None, error) { return rpc.None{}, o.ownStore(ctx) })
		if err == nil {
			_, err = within(ctx, ownEvery, func(ctx context.Context) (rpc.None, error) {
				revoked := o.store.CachedSettings().Revoked
				return rpc.None{}, errors.Join(o.store.ShareOverrides(ctx, ""), o.backups.NoteRevokedClients(ctx, o.Authority.Fleet(), revoked),
					o.store.ShareRevokedAdmins(ctx, revoked), o.store.ShareLostFleet(ctx), o.storeEvents(ctx))
			})
			err = errors.Join(err, o.checkConditions(ctx))
		}
		if names == nil {
			names, _ = within(ctx, ownEvery, o.backups.Names) // the store remembers them, so that apply can do without it later
		}
		if err == nil {
			wait = ownEvery
		} else if ctx.Err() == nil {
			slog.Warn("the backup store can't be used", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}

// storeEvents is one operator's job, so that the audit trail seldom has an event twice.
func (o *Operator) storeEvents(ctx context.Context) error {
	if o.peers.owner("(events)") != o.id {
		return nil
	}
	return o.store.StoreEvents(ctx, func(ctx context.Context, events []fleet.StoredEvent) error {
		return o.backups.PutEvents(ctx, o.Credentials.Fleet, events)
	})
}

// checkConditions fails only if the store could not be tried. What a trial finds, status says.
func (o *Operator) checkConditions(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ownEvery)
	defer cancel()
	if err := o.backups.CheckConditions(ctx, o.Credentials.Fleet); !errors.Is(err, backup.ErrUnconditional) {
		return err
	}
	return nil
}

// ownStore marks a place only for a fleet that has had no store. For any other, a place without a mark may be a
// missing mount or a mistyped URL, so it is out of reach until a person claims it.
func (o *Operator) ownStore(ctx context.Context) error {
	settings, err := o.store.Settings(ctx)
	if err != nil {
		return err
	}
	id := backup.ID(o.Backups.URL)
	if slices.Contains(settings.MarkedStores, id) {
		return o.backups.Own(ctx)
	}
	rebuilt, err := o.store.WasRebuilt(ctx)
	if err != nil {
		return err
	}
	var clusters []fleet.Cluster
	for r := range o.store.Each {
		if r.Made == 0 { // no other counts, and one is enough
			clusters = append(clusters, r.Cluster)
			break
		}
	}
	if !rebuilt && hasHadNoStore(settings, clusters) {
		err = o.foundStore(ctx)
	} else {
		err = o.backups.Own(ctx)
	}
	if err != nil {
		return err
	}
	return o.store.UpdateSettings(ctx, func(s *fleet.Settings) {
		if !slices.Contains(s.MarkedStores, id) {
			s.MarkedStores = append(s.MarkedStores, id)
		}
	})
}

// hasHadNoStore is false for a fleet with a cluster of release 2d3517c, which wrote backups under no mark.
func hasHadNoStore(settings fleet.Settings, clusters []fleet.Cluster) bool {
	return len(settings.MarkedStores) == 0 && !slices.ContainsFunc(clusters, func(c fleet.Cluster) bool { return c.Made == 0 })
}

func (o *Operator) foundStore(ctx context.Context) error {
	if err := o.markFirstStore(ctx); err != nil {
		return err
	}
	if err := o.backups.Own(ctx); err != nil {
		return err
	}
	// No cluster opens there before its record is in the store (see tellStore), so the first store has them all.
	if _, unrecorded := o.Scheduler.(orchestrator.Unrecorded); unrecorded {
		return o.backups.MarkComplete(ctx, o.Credentials.Fleet)
	}
	return nil
}

// markFirstStore needs no witness in a simulated fleet, whose hosts share no directory.
func (o *Operator) markFirstStore(ctx context.Context) error {
	var witness fleet.OperatorID
	if _, onHosts := o.Scheduler.(orchestrator.Unrecorded); onHosts && len(o.Peers) > 1 {
		witness = o.id
	}
	return o.backups.Found(ctx, o.Credentials.Fleet, witness)
}
