package access

import (
	"context"

	"requorum/internal/wire/api"
)

// Delete orders a cluster's deletion, if check allows, as for ChangeIf.
func (c *Client) Delete(ctx context.Context, req api.DeleteRequest, backedUp bool, check func() error) error {
	order := api.Delete
	if backedUp {
		order = api.DeleteBackedUp
	}
	_, err := ChangeIf(ctx, c, order, req, check)
	return err
}
