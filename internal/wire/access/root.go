package access

import (
	"context"
	"os"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
)

// Root returns root's credentials for one command's use. forget deletes them.
func (c *Client) Root(ctx context.Context, name fleet.ClusterName) (_ Tenant, forget func(), _ error) {
	dir, err := os.MkdirTemp("", "requorum-root-")
	if err != nil {
		return Tenant{}, nil, err
	}
	forget = func() { _ = os.RemoveAll(dir) }
	// etcd turns its auth on only if root exists, and ignores the name while it is off.
	tenant, err := c.tenantIn(ctx, pki.Dir(dir), name, "root")
	if err != nil {
		forget()
	}
	return tenant, forget, err
}
