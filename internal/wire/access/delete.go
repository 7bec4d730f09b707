package access

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// Delete orders a cluster's deletion, if check allows, as for ChangeIf.
func (c *Client) Delete(ctx context.Context, req api.DeleteRequest, backedUp bool, check func() error) error {
	order := api.Delete
	if backedUp {
		order = api.DeleteBackedUp
	}
	_, err := ChangeIf(ctx, c, order, req, check)
	if req.NoLastWrites && fleet.ReasonOf(err) == fleet.Invalid { // release ddde32ba lacks the field, and stores none anyway
		req.NoLastWrites = false
		_, err = ChangeIf(ctx, c, order, req, check)
	}
	if errors.Is(err, rpc.ErrNoSuchCall) {
		return api.TooOldToDelete("an operator", req.Cluster)
	}
	return err
}

// DeleteUnbacked orders the deletion of a cluster whose record shows that it can have no last backup. Operators of
// earlier releases check too little, so they get only one that has no data to lose.
func (c *Client) DeleteUnbacked(ctx context.Context, req api.DeleteRequest, record fleet.Cluster) error {
	_, err := Change(ctx, c, api.DeleteUnbacked, req)
	if !errors.Is(err, rpc.ErrNoSuchCall) {
		return err
	} else if record.BlockedWithData() {
		return fleet.Refuse(fleet.Mismatch, "the operators are too old to check that the store has a blocked cluster's last writes, so %s was left as it is: "+
			"finish the upgrade first, or give them up with --no-backup", req.Cluster)
	}
	_, err = Change(ctx, c, api.Delete, req)
	return err
}

// CheckDeletes refuses as Delete would for an operator of release ddde32ba, which takes a last backup without a word.
// One that is silent is passed over.
func (c *Client) CheckDeletes(ctx context.Context, name fleet.ClusterName) error {
	ctx, cancel := context.WithTimeout(ctx, hedgeReadAfter)
	defer cancel()
	var asking errgroup.Group
	for _, operator := range c.operators {
		asking.Go(func() error {
			if lacks, _ := api.DeleteBackedUp.IsMissing(ctx, c.http, operator); lacks {
				return api.TooOldToDelete("an operator", name)
			}
			return nil
		})
	}
	return asking.Wait()
}
