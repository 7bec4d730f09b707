package plan

import (
	"time"

	"requorum/internal/core/fence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// Accept puts a person's override into the record, if a fresh look supports it and the record is still
// the one that was looked at (rules 10 and 11). A repeat of the same request changes nothing.
func Accept(c *fleet.Cluster, look message.Assessment, req message.OverrideRequest, by string, now time.Time) (changed bool, err error) {
	changed, err = AcceptInPause(c, look, req, by, now)
	if changed {
		c.Close()
	}
	return changed, err
}

// AcceptInPause leaves a generation that may serve again open until the pause ends. The override would then lapse,
// and a closing can't be taken back (rule 2).
func AcceptInPause(c *fleet.Cluster, look message.Assessment, req message.OverrideRequest, by string, now time.Time) (changed bool, err error) {
	next := fleet.Override{
		Cluster: req.Cluster, Plan: req.Plan, By: by, At: now, Reason: req.Reason,
		Generation: c.Generation, ConfirmedStopped: req.ConfirmedStopped,
	}
	given := c.Override
	amends := given != nil && given.Plan == req.Plan
	if amends { // the loss is accepted already, and what is added is a record of its own
		next.Keep, next.Restore, next.ShortensWait = given.Keep, given.Restore, given.ShortensWait
		next.Block, next.RevokeLeases, next.ConfirmedStopped = given.Block, given.RevokeLeases, given.ConfirmedStopped || req.ConfirmedStopped
	} else if refusal := checkPlan(*c, look, req); refusal != nil {
		return false, refusal
	} else {
		next.Block = *look.Block
	}
	if !amends || req.RevokeLeases != nil {
		if refusal := next.AwaitLeases(c.LeaseBound, req.RevokeLeases); refusal != nil {
			return false, refusal
		}
	}
	if amends && next.ConfirmedStopped == given.ConfirmedStopped && next.RevokeLeases == given.RevokeLeases {
		return false, nil
	}
	c.NoteOverride(next)
	if c.Hold != nil || c.Dispute != "" {
		c.Close()
	}
	return true, nil
}

func checkPlan(c fleet.Cluster, look message.Assessment, req message.OverrideRequest) *fleet.Refusal {
	switch block := look.Block; {
	case c.Deleting:
		return fleet.Refuse(fleet.Mismatch, "%s is being deleted", req.Cluster)
	case c.Hold.Kind() == fleet.HeldForStore:
		return fleet.Refuse(fleet.OutOfReach, "%s can't be overridden until the backup store is back, since the rebuilt ledger can't tell which generations were used", req.Cluster)
	case c.Will.At(fleet.WillInEffect):
		return fleet.Refuse(fleet.Mismatch, "%s may be recovering under its will", req.Cluster)
	case block == nil:
		return fleet.Refuse(fleet.Mismatch, "%s is not blocked, so it needs no override: %s", req.Cluster, look.Conclusion)
	case block.Plan != req.Plan || c.UID != look.Record.UID || c.Generation != look.Record.Generation || c.Opened != look.Record.Opened:
		// The new plan's ID is left out: it must be read with what it would lose, not pasted.
		return fleet.Refuse(fleet.Mismatch, "%.80q is not the plan for the evidence that %s has now", req.Plan, req.Cluster)
	case block.Source == "" && block.Backup == nil && look.BackupsUnchecked:
		return fleet.Refuse(fleet.Unchecked, "%s has no surviving volume in reach, and the backup store could not be listed", req.Cluster)
	case block.Source == "" && block.Backup == nil:
		return fleet.Refuse(fleet.Empty, "%s has no surviving volume in reach and no backup to go on from", req.Cluster)
	case block.Altered && look.BackupsUnchecked:
		return fleet.Refuse(fleet.Unchecked, "%s has only damaged volumes in reach, and the backup store could not be listed", req.Cluster)
	case block.Altered && !req.AcceptDamage:
		return fleet.Refuse(fleet.Damaged, "%s is all that is left of %s, and some row of its database is wrong. To serve it as it is, add --accept-damage", block.Source, req.Cluster)
	case look.Fence.Kind == fence.NeedsWord && !req.ConfirmedStopped:
		return fleet.Refuse(fleet.Unsealed, "the missing members of %s may still answer clients: %s. Once you know that they are off, and not just paused, add --confirm-stopped", req.Cluster, look.Fence.Why)
	}
	return nil
}
