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

// checkLastWrites refuses a deletion that has no last backup, if it could destroy acknowledged writes that the store lacks.
func (s *Server) checkLastWrites(ctx context.Context, req api.DeleteRequest) error {
	r, err := s.Store.Get(ctx, req.Cluster)
	switch {
	case fleet.ReasonOf(err) == fleet.NotFound:
		return nil
	case err != nil || r.UID != req.UID:
		return err
	case r.MayHaveOwedLastWrites():
		return s.checkOperators(ctx, req.Cluster)
	case s.ArchiveAll == nil:
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	if err := s.ArchiveAll(ctx, r.Cluster); err != nil {
		return fleet.Refuse(fleet.OutOfReach, "%s was not deleted, since the backup store may lack its last writes: %v. "+
			"To go on without them, run `requorum delete %[1]s --destroy-data --no-backup`, with the command of the operators' release", req.Cluster, err)
	}
	return nil
}
