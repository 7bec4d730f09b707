package operator

import (
	"context"
	"fmt"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/orchestrator"
)

// tellStore copies a record to the backup store before it opens a cluster's first generation or an override's,
// where the platform's own records are in the ledger (rule 16). A rebuild could not otherwise know that there
// are volumes which it has not heard of. The end of a dispute is told on every platform, since the store may have
// snapshots of the copies that lost. No other recovery waits for the store.
func (o *Operator) tellStore(ctx context.Context, was fleet.Cluster, next ledger.Record) error {
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	if was.Dispute != "" && next.Dispute == "" {
		if err := o.backups.NoteChoice(ctx, was); err != nil {
			return fmt.Errorf("generation %d stays shut until the backup store knows which copy was kept: %w", next.Opened, err)
		}
	}
	_, unrecorded := o.Scheduler.(orchestrator.Unrecorded)
	if !unrecorded || next.Opened == was.Opened || was.Opened != 0 && next.Origin.MinRevision == 0 {
		return nil
	}
	if err := o.backups.PutRecordCopy(ctx, o.store.CopyOf(next)); err != nil {
		return fmt.Errorf("generation %d stays shut until the backup store has its record: %w", next.Opened, err)
	}
	return nil
}

// tellStore takes a decision's record, which may be nil, and keeps the outcome for `explain`.
func (w *worker) tellStore(ctx context.Context, was ledger.Record, next *fleet.Cluster) (err error) {
	if next != nil {
		err = w.o.tellStore(ctx, was.Cluster, ledger.Record{Cluster: *next, Version: was.Version})
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil && w.unopened == nil {
		w.log.Warn("the cluster waits for the backup store", "error", err)
	}
	w.unopened = err
	return err
}
