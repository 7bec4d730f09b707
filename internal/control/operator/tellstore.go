package operator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/reconcile"
	"requorum/internal/node/backup"
	"requorum/internal/platform/orchestrator"
)

// tellStore copies a record to the backup store before it opens an override's generation (rule 16). The ledger may
// still refuse the record, so the copy says only that the generation may have opened. Where the platform's own records
// are in the ledger, a cluster's first generation is told too. So is the end of a dispute, since the store may have
// snapshots of the copies that lost. So is an import, whose archive has no other base. No other recovery waits for the store.
func (o *Operator) tellStore(ctx context.Context, tell reconcile.TellStore) error {
	was, next := tell.Was.Cluster, toLedger(tell.Next)
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	if tell.Choice {
		if err := o.backups.NoteChoice(ctx, was); err != nil {
			return fmt.Errorf("generation %d stays shut until the backup store knows which copy was kept: %w", next.Opened, err)
		}
	}
	if tell.First && !tell.Override && next.Origin.Backup == nil && backup.BeginsHistory(next.Cluster) {
		o.offerBase(ctx, was, next)
	}
	_, unrecorded := o.Scheduler.(orchestrator.Unrecorded)
	begins := (tell.Override || tell.First && next.Origin.Backup != nil) && backup.BeginsHistory(next.Cluster)
	if !tell.Override && !begins && (!tell.First || !unrecorded) {
		return nil
	}
	if tell.Override {
		if err := o.store.ShareOverrides(ctx, was.Spec.Name); err != nil {
			return fmt.Errorf("generation %d stays shut until the backup store has its record and its override: %w", next.Opened, err)
		}
		from, err := o.noteParting(ctx, was)
		if err != nil {
			return fmt.Errorf("generation %d stays shut until the backup store knows whether it has another history: %w", next.Opened, err)
		}
		if err := o.awaitBridge(ctx, from); err != nil {
			return fmt.Errorf("generation %d stays shut until the backup store has a base for its history: %w", next.Opened, err)
		}
	}
	if begins {
		if err := o.backups.PutBeginning(ctx, o.store.CopyOf(next)); err != nil {
			o.bridges.retry(was)
			return fmt.Errorf("generation %d stays shut until the backup store has its record: %w", next.Opened, err)
		}
	}
	// This comes last, since a rebuild that finds it must take the override for opened.
	if err := o.backups.PutRecordCopy(ctx, o.store.CopyOf(next)); err != nil {
		o.bridges.retry(was)
		return fmt.Errorf("generation %d stays shut until the backup store has its record: %w", next.Opened, err)
	}
	return nil
}

// offerBase stores the database that a cluster which reuses a name begins with, since its first writes have no other base.
// It waits only briefly: the cluster has nothing to lose yet, and its first snapshot follows.
func (o *Operator) offerBase(ctx context.Context, was fleet.Cluster, next ledger.Record) {
	late := o.awaitBridge(ctx, was)
	ctx, cancel := context.WithTimeout(ctx, bridgeWait)
	defer cancel()
	if err := errors.Join(late, o.backups.PutBeginning(ctx, o.store.CopyOf(next))); err != nil {
		slog.Warn("the cluster's writes before its first snapshot may not be restorable", "cluster", was.Spec.Name, "error", err)
	}
}

// The deletions that the store has yet to hear of are looked for after tellEvery, or up to tellAtLeast while that fails.
const tellEvery, tellAtLeast = 2 * time.Second, 30 * time.Second

// tellDeletions sees that the store hears of each, so that a rebuilt ledger does not take its backups for a live cluster's.
func (o *Operator) tellDeletions(ctx context.Context) {
	for wait := tellEvery; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		untold, _ := within(ctx, ledgerTimeout, o.store.UntoldDeletions) // a ledger that is down is reported elsewhere
		if err := o.tellOf(ctx, untold); err != nil {
			slog.Warn("the backup store has yet to hear of a deletion", "error", err)
			wait = min(2*wait, tellAtLeast)
		} else {
			wait = tellEvery
		}
	}
}

// tellOf stops at the first failure. The order varies, so that one which the store refuses holds up no other for good.
func (o *Operator) tellOf(ctx context.Context, deleted []fleet.RecordCopy) error {
	for _, i := range rand.Perm(len(deleted)) {
		if last := deleted[i]; o.peers.owner(last.Record.Spec.Name) == o.id {
			if err := o.backups.PutDeletion(ctx, last); err != nil {
				return err
			} else if err := o.store.NoteTold(ctx, last.Record); err != nil {
				return err
			}
		}
	}
	return nil
}
