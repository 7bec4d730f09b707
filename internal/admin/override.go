package admin

import (
	"context"
	"log/slog"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/rpc"
)

// override records a person's decision to lose data (rule 10). It rests on a look begun after the
// request arrived, never on the block that the record notes.
func (s *Server) override(ctx context.Context, req api.OverrideRequest) (fleet.Override, error) {
	if err := api.CheckReason(req.Reason); err != nil {
		return fleet.Override{}, err
	}
	look, err := s.assess(ctx, req.Cluster)
	if err != nil {
		return fleet.Override{}, err
	}
	var given fleet.Override
	err = s.update(ctx, req.Cluster, func(c *fleet.Cluster) (bool, error) {
		changed, err := accept(c, look, req, rpc.Caller(ctx).Name, time.Now().UTC())
		if err == nil {
			given = *c.Override
		}
		return changed, err
	})
	if err == nil {
		slog.Warn("data-loss override", "cluster", given.Cluster, "plan", given.Plan, "by", given.By, "reason", given.Reason)
	}
	return given, err
}

// accept puts the override into the record, if the look supports it and the record is still the
// one that was looked at.
func accept(c *fleet.Cluster, look api.Assessment, req api.OverrideRequest, by string, now time.Time) (changed bool, err error) {
	if given := c.Override; given != nil && given.Plan == req.Plan {
		if given.ConfirmedStopped || !req.ConfirmedStopped {
			return false, nil
		}
		// The loss is accepted already. The word that the members are stopped is a record of its own.
		confirmed := *given
		confirmed.By, confirmed.At, confirmed.Reason, confirmed.ConfirmedStopped = by, now, req.Reason, true
		c.Override = &confirmed
		return true, nil
	}
	switch block := look.Block; {
	case c.Deleting:
		return false, fleet.Refuse(fleet.Mismatch, "%s is being deleted", req.Cluster)
	case block == nil:
		return false, fleet.Refuse(fleet.Mismatch, "%s is not blocked, so it needs no override: %s", req.Cluster, look.Conclusion)
	case block.Plan != req.Plan || c.UID != look.Record.UID || c.Generation != look.Record.Generation || c.Opened != look.Record.Opened:
		// The new plan's ID is left out: it must be read with what it would lose, not pasted.
		return false, fleet.Refuse(fleet.Mismatch, "%.80q is not the plan for the evidence that %s has now", req.Plan, req.Cluster)
	case block.Source == "" && block.Backup == nil && look.BackupsUnchecked:
		return false, fleet.Refuse(fleet.Unchecked, "%s has no surviving volume in reach, and the backup store could not be listed", req.Cluster)
	case block.Source == "" && block.Backup == nil:
		return false, fleet.Refuse(fleet.Empty, "%s has no surviving volume in reach and no backup to rebuild from", req.Cluster)
	}
	c.Phase = fleet.Closing
	c.Override = &fleet.Override{
		Cluster: req.Cluster, Plan: req.Plan, By: by, At: now, Reason: req.Reason,
		Generation: c.Generation, Block: *look.Block, ConfirmedStopped: req.ConfirmedStopped,
	}
	return true, nil
}
