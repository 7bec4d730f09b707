package plan

import (
	"fmt"
	"time"

	"requorum/internal/core/fence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// MayRestore refuses to take a cluster back in place while something else is being decided about it.
func MayRestore(c fleet.Cluster, look message.Assessment, confirmedStopped bool) *fleet.Refusal {
	// A generation that is blocked before it opens is given up as by any override.
	opening := c.Phase == fleet.Opening && (look.Block == nil || c.Generation != look.Record.Generation)
	switch {
	case c.Deleting || c.Opened == 0 || c.Override != nil || c.MayLackDecisions() || opening || c.UID != look.Record.UID:
		return fleet.Refuse(fleet.Busy, "%s can't be restored in place now, though it can as a new cluster: %s", c.Spec.Name, look.Conclusion)
	case look.Block != nil && look.Fence.Kind == fence.NeedsWord && !confirmedStopped:
		return fleet.Refuse(fleet.Unsealed, "the missing members of %s may still answer clients: %s. Once you know that they are off, add --confirm-stopped", c.Spec.Name, look.Fence.Why)
	}
	return nil
}

// Restore returns the override that takes a cluster back to a snapshot. reached is the highest revision that it is known to have.
// outage is its block, if it has one. The restore then lapses with that, as any override does.
func Restore(c fleet.Cluster, outage *fleet.Block, to fleet.Backup, reached fleet.Revision, req message.RestoreRequest, by string, now time.Time) fleet.Override {
	usedFrom := max(to.Revision, c.History) // the revisions that an override leapt over were never used
	block := fleet.Block{
		Plan: fmt.Sprint("restore-", to.Revision), Cause: fleet.RolledBack, Why: fmt.Sprintf("it is restored to revision %d", to.Revision),
		Backup: &to, GuaranteedRevision: to.Revision, LostRevisions: int64(max(reached-usedFrom, 0)),
	}
	if c.BehindStore() {
		block.Cause = fleet.Behind
	}
	if outage != nil {
		block.Missing, block.Need, block.Reach = outage.Missing, max(outage.Need, 1), outage.Reach
	}
	return fleet.Override{
		Cluster: c.Spec.Name, Plan: block.Plan, By: by, At: now, Reason: req.Reason, Generation: c.Generation, Block: block,
		Restore: true, ConfirmedStopped: req.ConfirmedStopped && outage != nil,
	}
}

// LostOfEra counts the revisions that a restore gives up of the store's last era, if that is of the present history.
// A rebuild by an earlier release could not tell where that began, so the record alone would take too many for unused.
func LostOfEra(c fleet.Cluster, to fleet.Revision, last fleet.Era) int64 {
	if last.To.Revision < c.History {
		return 0
	}
	return int64(max(0, last.To.Revision-max(to, last.From.Revision)))
}
