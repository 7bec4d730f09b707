package operator

import (
	"context"
	"errors"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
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
	if unstored == nil || r.Inherited { // a rebuild would take the machines' word for the end of another fleet's cluster
		return nil
	}
	if r.Partial != nil { // a machine's note has no limits, so a rebuild would take it for an order to destroy every copy
		return unstored
	}
	if err := o.store.TellMachinesOfDeletion(ctx, r.Cluster); err != nil {
		return errors.Join(unstored, err)
	}
	return nil
}

// withdrawDeletion takes back the store's notes of a cluster's deletion, if this ledger keeps it. Each is then a former
// site's or a lost ledger's, and would keep the cluster from being restored.
func (o *Operator) withdrawDeletion(ctx context.Context, c fleet.Cluster) error {
	notes, err := o.backups.DeletionNotes(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
	if !notes.Ordered && !notes.Gone || err != nil {
		return err
	}
	r, err := o.store.Get(ctx, c.Spec.Name) // after the note, so that it can't be this ledger's own
	if err != nil || r.UID != c.UID || r.Deleting || r.Hold != nil {
		return err
	}
	return o.backups.WithdrawDeletion(ctx, o.store.CopyOf(r), notes)
}
