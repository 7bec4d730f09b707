package operator

import (
	"context"
	"errors"

	"requorum/internal/control/ledger"
)

// endDeletion removes the record of a cluster that has nothing left.
func (o *Operator) endDeletion(ctx context.Context, r ledger.Record) error {
	if err := o.keepDeletion(ctx, r); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	return o.forget(ctx, r)
}

// keepDeletion has a deletion outlive the ledger before its record goes, so that a rebuild does not take the cluster's
// backups for a lost one's. The backup store keeps it, or machines do while that is down.
func (o *Operator) keepDeletion(ctx context.Context, r ledger.Record) error {
	o.copyRecord(ctx, r.Cluster)
	if !r.KnowsUID() {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	unstored := o.backups.PutDeletion(brief, o.store.CopyOf(r))
	if unstored == nil {
		return nil
	}
	if err := o.store.TellMachinesOfDeletion(ctx, r.Cluster); err != nil {
		return errors.Join(unstored, err)
	}
	return nil
}
