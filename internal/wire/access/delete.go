package access

import (
	"context"
	"errors"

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
