package operator

import (
	"context"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

// noteParting tells the store if an override goes on from members that are not known to have the store's history.
// The record that it then returns shows the cluster as blocked for that, so that no upload joins the two.
func (o *Operator) noteParting(ctx context.Context, c fleet.Cluster) (fleet.Cluster, error) {
	if c.Origin.Backup != nil {
		return c, nil
	}
	stored := backup.Cluster{Name: c.Spec.Name, UID: c.UID}
	parted, err := o.backups.Parted(ctx, stored, c.Opened)
	if err == nil && !parted {
		if parted, err = o.mayHaveParted(ctx, c, stored); parted && err == nil {
			err = o.backups.NoteParted(ctx, stored, c.Opened)
		}
	}
	if parted && (c.Provisional == nil || c.Provisional.Before.Hold == nil) {
		before := c
		before.BlockBehindStore(fleet.Position{})
		c.Provisional = &fleet.Provisional{Before: before.State}
	}
	return c, err
}

// mayHaveParted reports whether a cluster was behind the store when it was overridden, or has not been compared since a claim.
func (o *Operator) mayHaveParted(ctx context.Context, c fleet.Cluster, stored backup.Cluster) (bool, error) {
	switch p := c.Provisional; {
	case p != nil && p.Before.BehindStore():
		return true, nil
	case p == nil || p.Before.Hold != nil: // the record does not show whether such a block had ended
		if was, err := o.backups.WasBehind(ctx, stored, c.Opened); was || err != nil {
			return was, err
		}
	}
	// A claim notes the takeover before it lets this installation write, so these two miss none in this order.
	if err := o.backups.MayWrite(ctx); err != nil || o.backups.NeverDoubted(ctx, stored) {
		return false, err
	}
	end, err := o.backups.End(ctx, stored)
	if err != nil || end.Index == 0 {
		return false, err
	}
	return o.backups.MayEndOtherHistory(ctx, stored, end)
}
