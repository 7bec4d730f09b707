package access

import (
	"context"
	"errors"

	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// Delete orders a cluster's deletion, if check allows, as for ChangeIf. Operators that have yet to be upgraded
// keep only the last backup, and not the writes that follow it.
func (c *Client) Delete(ctx context.Context, req api.DeleteRequest, backedUp bool, check func() error) error {
	if backedUp {
		if _, err := ChangeIf(ctx, c, api.DeleteBackedUp, req, check); !errors.Is(err, rpc.ErrNoSuchCall) {
			return err
		}
	}
	_, err := ChangeIf(ctx, c, api.Delete, req, check)
	return err
}
