package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/node/backup"
	"requorum/internal/wire/rpc"
)

const (
	// A claim gives up on its clusters once none more has been compared for claimPatience.
	claimPatience, claimRetry = 20 * time.Second, 250 * time.Millisecond
	missedShown               = 10
)

// claimStore needs no ledger to claim, since a ledger may be waiting for the store.
func (o *Operator) claimStore(ctx context.Context, reason string) (none rpc.None, _ error) {
	if strings.TrimSpace(reason) == "" {
		return none, fleet.Refuse(fleet.Invalid, "a claim of the backup store needs a reason")
	}
	by := rpc.Caller(ctx)
	slog.Warn("asked to claim the backup store", "by", by, "reason", reason)
	if err := o.backups.Claim(ctx, fmt.Sprintf("%s claimed it: %q", by, reason), o.store.FleetVersion()); err != nil {
		return none, err
	}
	o.store.ListChange(ctx, "", "claimed the backup store: "+reason)
	if err := o.compareAllWithStore(context.WithoutCancel(ctx), claimPatience); err != nil {
		slog.Warn("a claim left clusters that may lack what the backup store has", "error", err)
		return none, fleet.Refuse(fleet.Behind, "the backup store is now this installation's, but send no clients to what may lack its last writes. "+
			"Run `requorum store claim` again once this is mended:\n%v", err)
	}
	return none, nil
}

// compareAllWithStore names the clusters that it could not compare with what another installation stored, and shuts them.
func (o *Operator) compareAllWithStore(ctx context.Context, patience time.Duration) error {
	if err := o.awaitRecords(ctx); err != nil {
		return fmt.Errorf("no cluster was compared, since the ledger does not answer: %w", err)
	}
	var names []fleet.ClusterName
	for r := range o.store.Each {
		names = append(names, r.Spec.Name)
	}
	for giveUp := time.Now().Add(patience); ; time.Sleep(claimRetry) {
		missed := compareEachWithStore(ctx, names, o.compareClaimed)
		if len(missed) < len(names) {
			giveUp = time.Now().Add(patience)
		}
		if names = slices.Sorted(maps.Keys(missed)); len(names) == 0 || ctx.Err() != nil || !time.Now().Before(giveUp) {
			unshut := compareEachWithStore(ctx, names, o.shutUncompared)
			for _, name := range names {
				if unshut[name] == nil {
					missed[name] = fmt.Errorf("%w, so it is shut until a volume shows that it has the store's last entry", missed[name])
				}
			}
			return describeMissed(names, missed)
		}
	}
}

// awaitRecords returns once the cache has every cluster's record. It does not wait if no other installation has had the store.
func (o *Operator) awaitRecords(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, claimPatience)
	defer cancel()
	if takenOver, err := o.backups.WasTakenOver(ctx); !takenOver && err == nil {
		return nil
	}
	for ; ctx.Err() == nil; time.Sleep(claimRetry) {
		select {
		case <-o.store.Ready():
			if o.store.Sync(ctx) == nil {
				return nil
			}
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func describeMissed(names []fleet.ClusterName, missed map[fleet.ClusterName]error) error {
	var why []error
	for _, name := range names[:min(len(names), missedShown)] {
		why = append(why, fmt.Errorf("%s: %w", name, missed[name]))
	}
	if more := len(names) - missedShown; more > 0 {
		why = append(why, fmt.Errorf("and %d more", more))
	}
	return errors.Join(why...)
}

// compareClaimed does not fail for a cluster to which no other installation can have added.
// A claim is a person's order, so it stops a paused cluster too.
func (o *Operator) compareClaimed(ctx context.Context, name fleet.ClusterName) error {
	err := o.compareOneWithStore(ctx, name)
	r, _ := o.store.Cached(name)
	if errors.Is(err, plan.ErrPaused) {
		return o.shut(ctx, r.Cluster, func(context.Context, backup.Cluster, fleet.Position) (bool, error) { return true, nil })
	}
	if !r.BehindStore() {
		if awaits, unread := o.backups.AwaitsAgreement(ctx, backup.Cluster{Name: name, UID: r.UID}); !awaits && unread == nil {
			return nil
		}
	}
	if err != nil {
		return err
	}
	return o.expectSealedOrAgreed(ctx, name)
}

// expectSealedOrAgreed fails while a cluster may serve without the store's last entry. A block stops no member
// until its agent hears of it, and a flush can succeed and compare nothing.
func (o *Operator) expectSealedOrAgreed(ctx context.Context, name fleet.ClusterName) error {
	ctx, cancel := context.WithTimeout(ctx, 4*archiveTimeout)
	defer cancel()
	r, err := o.store.Get(ctx, name)
	switch {
	case fleet.ReasonOf(err) == fleet.NotFound:
		return nil
	case err != nil || r.Deleting || r.Inherited:
		return err
	case r.BehindStore() && r.Override != nil:
		return plan.ErrNotServing
	case r.BehindStore():
		return o.awaitSeals(ctx, name)
	}
	stored := backup.Cluster{Name: name, UID: r.UID}
	end, err := o.backups.End(ctx, stored)
	if err != nil || end.Index == 0 || end.Term.Generation() > plan.LastStoredGeneration {
		return err
	}
	doubted, err := o.backups.MayEndOtherHistory(ctx, stored, end)
	if doubted {
		return errUncompared
	}
	return err
}

// shutUncompared leaves alone a cluster whose last entry in the store is this installation's own.
func (o *Operator) shutUncompared(ctx context.Context, name fleet.ClusterName) error {
	r, _ := o.store.Cached(name)
	return o.shut(ctx, r.Cluster, o.backups.MayEndOtherHistory)
}

// shut blocks a cluster that may lack the store's last entry, even in the midst of a recovery. sealedLogAgrees frees a sound one.
func (o *Operator) shut(ctx context.Context, c fleet.Cluster, mayLack func(context.Context, backup.Cluster, fleet.Position) (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, 4*archiveTimeout)
	defer cancel()
	stored := backup.Cluster{Name: c.Spec.Name, UID: c.UID}
	end, err := o.backups.End(ctx, stored)
	if err != nil || end.Index == 0 || end.Term.Generation() > plan.LastStoredGeneration {
		return cmp.Or(err, errUndoubted)
	} else if may, err := mayLack(ctx, stored, end); !may {
		return cmp.Or(err, errUndoubted)
	}
	if err := o.reportBehind(ctx, c.Spec.Name, plan.MayLackClaimedEnd{UID: c.UID, End: end}); err != nil || o.pauseOf(c) == nil {
		return err
	}
	return o.awaitSeals(ctx, c.Spec.Name) // a paused cluster's own reconciler is in no hurry
}

// awaitSeals fails unless every member of a blocked cluster has been stopped.
func (o *Operator) awaitSeals(ctx context.Context, name fleet.ClusterName) error {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	err := o.report(ctx, name, plan.ClaimWaits{})
	if failed, is := errors.AsType[stepFailure](err); is {
		return fmt.Errorf("it is blocked, and may still serve, since %s could not be sealed: %w", failed.volume, failed.cause)
	}
	return err
}
