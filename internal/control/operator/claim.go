package operator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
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
	if err := o.backups.Claim(ctx, fmt.Sprintf("%s claimed it: %q", by, reason)); err != nil {
		return none, err
	}
	o.store.ListChange(ctx, "", "claimed the backup store: "+reason)
	if err := o.compareAllWithStore(ctx, claimPatience); err != nil {
		slog.Warn("a claim left clusters that may lack what the backup store has", "error", err)
		return none, fleet.Refuse(fleet.Behind, "the backup store is now this installation's, but send no clients to what may lack its last writes. "+
			"Run `requorum store claim` again once this is mended:\n%v", err)
	}
	return none, nil
}

// compareAllWithStore names the clusters that may lack what another installation stored, and are not blocked.
func (o *Operator) compareAllWithStore(ctx context.Context, patience time.Duration) error {
	if _, err := within(ctx, claimPatience, func(ctx context.Context) (rpc.None, error) { return rpc.None{}, o.awaitRecords(ctx) }); err != nil {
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
			return describeMissed(names, missed)
		}
	}
}

// awaitRecords does not wait if no other installation has had the store.
func (o *Operator) awaitRecords(ctx context.Context) error {
	if takenOver, err := o.backups.WasTakenOver(ctx); !takenOver && err == nil {
		return nil
	}
	select {
	case <-o.store.Ready():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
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
func (o *Operator) compareClaimed(ctx context.Context, name fleet.ClusterName) error {
	err := o.compareOneWithStore(ctx, name)
	if r, _ := o.store.Cached(name); err != nil && !errors.Is(err, errPausedBehind) {
		if awaits, unread := o.backups.AwaitsAgreement(ctx, backup.Cluster{Name: name, UID: r.UID}); !awaits && unread == nil {
			return nil
		}
	}
	return err
}
