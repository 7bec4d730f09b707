package operator

import (
	"context"
	"log/slog"

	"requorum/internal/control/ledger"
	"requorum/internal/platform/orchestrator"
)

// copyFirstRecord gives the backup store a new cluster's record, without which the store can't rule out an override
// for a rebuild of the ledger (rule 16). Nothing waits for it, and the first backup makes up for a failure.
func (o *Operator) copyFirstRecord(ctx context.Context, r ledger.Record) {
	if _, toldBefore := o.Scheduler.(orchestrator.Unrecorded); toldBefore {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ledgerTimeout)
	defer cancel()
	if err := o.backups.PutRecordCopy(ctx, o.store.CopyOf(r)); err != nil {
		slog.Debug("a new cluster's record could not be copied to the backup store", "cluster", r.Spec.Name, "error", err)
	}
}
