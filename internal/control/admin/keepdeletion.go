package admin

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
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
