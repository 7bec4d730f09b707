package operator

import (
	"context"
	"log/slog"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/orchestrator"
)

// copyOpened gives the backup store the record of a generation that has just opened. A new cluster's lets a rebuild of the ledger
// rule out an override. A later one may be all that shows the recovery, if its voter is away and its keepers have gone
// back (rule 16). Nothing waits for it, and the next backup makes up for a failure.
func (o *Operator) copyOpened(ctx context.Context, was fleet.Cluster, r ledger.Record) {
	if _, unrecorded := o.Scheduler.(orchestrator.Unrecorded); was.Opened == 0 && unrecorded || r.OpensOverride(was) {
		return // it was told before
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyTimeout)
	defer cancel()
	if err := o.backups.PutRecordCopy(ctx, o.store.CopyOf(r)); err != nil {
		slog.Debug("a new generation's record could not be copied to the backup store", "cluster", r.Spec.Name, "error", err)
	}
}
