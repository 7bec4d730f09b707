package admin

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// keepDeletion returns once a deletion that is on record would outlive the ledger (rule 16). The backup store keeps it,
// or machines do if that is down or slow.
func (s *Server) keepDeletion(ctx context.Context, name fleet.ClusterName, uid fleet.ClusterUID) error {
	r, err := s.Store.Get(ctx, name)
	if err != nil || r.UID != uid || r.Opened == 0 || !r.KnowsUID() { // a record goes only once its deletion is kept
		return err
	}
	tellStore := func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return s.Backups.PutSpec(ctx, s.Store.CopyOf(r))
	}
	if tellStore(listingFlushTimeout) == nil || s.Store.TellMachinesOfDeletionOrder(ctx, r) == nil {
		return nil
	}
	if err := tellStore(flushTimeout); err != nil {
		return fleet.Refuse(fleet.OutOfReach, "%s is being deleted, but neither two machines nor the backup store have saved that, so a rebuild of the ledger could forget it: "+
			"run this again when they are back (%v)", name, err)
	}
	return nil
}

// lastWritesStored returns the generation whose last writes an earlier deletion has stored, before the ledger was lost. It
// is zero if the store does not say, or if that deletion may have been another copy's, which had other writes.
func (s *Server) lastWritesStored(ctx context.Context, req api.DeleteRequest) fleet.Generation {
	r, _ := s.Store.Peek(req.Cluster)
	if r.UID != req.UID || !r.MayHaveOwedLastWrites() {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, listingFlushTimeout)
	defer cancel()
	stored := storeOf(r.Cluster)
	notes, err := s.Backups.DeletionNotes(ctx, stored)
	if err != nil || s.Backups.MayWrite(ctx) != nil || !s.Backups.NeverDoubted(ctx, stored) {
		return 0
	}
	return notes.LastWritesOf
}

// checkLastWrites refuses a deletion that has no last backup, if it could destroy acknowledged writes that the store lacks.
// It returns the record that it judged, with any limits that the deletion must have, or zero if there is none.
func (s *Server) checkLastWrites(ctx context.Context, req api.DeleteRequest) (none fleet.Cluster, _ error) {
	r, err := s.Store.Get(ctx, req.Cluster)
	switch {
	case fleet.ReasonOf(err) == fleet.NotFound:
		return none, nil
	case err != nil || r.UID != req.UID:
		return none, err
	case r.MayHaveOwedLastWrites() || s.ArchiveAll == nil || !r.BlockedWithData():
		return r.Cluster, nil
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	r.ConfirmedStopped = req.ConfirmedStopped
	if r.Partial, err = s.ArchiveAll(ctx, r.Cluster); err != nil {
		return none, fleet.Refuse(fleet.OutOfReach, "%s was not deleted, since the backup store may lack its last writes: %v. "+
			"To go on without them, run `requorum delete %[1]s --destroy-data --no-backup`", req.Cluster, err)
	}
	if r.Partial != nil && s.Store.FleetVersion() < fleet.Version02 {
		return none, fleet.Refuse(fleet.OutOfReach, "%s was not deleted, since an operator of release 0.1 would destroy its silent copies on their return. "+
			"Run `requorum upgrade finish` first, or give their writes up with `requorum delete %[1]s --destroy-data --no-backup --confirm-stopped`", req.Cluster)
	}
	return r.Cluster, nil
}

// needsNoBackupYet reports whether a cluster could have no last backup when it was checked, and that check still speaks for it.
func needsNoBackupYet(checked, now fleet.Cluster) bool {
	return now.Deleting || checked.WhyNoLastBackup(false) != "" && now.WhyNoLastBackup(false) != "" && now.Opened == checked.Opened &&
		now.BlockedWithData() == checked.BlockedWithData() && now.MayHaveOwedLastWrites() == checked.MayHaveOwedLastWrites()
}
