package access

import (
	"context"

	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

// Renew replaces the client's certificate if it is in the last third of its life, or a rotation asks for that.
func (c *Client) Renew(ctx context.Context) error {
	return c.creds.Dir.RenewIfDue(ctx, func(ctx context.Context, publicKey []byte) (pki.Signed, error) {
		return Read(ctx, c, api.SignCertificate, api.SignRequest{PublicKey: publicKey})
	})
}

// AwaitRenewal waits until Renew should be called. It reports false if ctx ended.
func (c *Client) AwaitRenewal(ctx context.Context) bool { return c.creds.Dir.AwaitRenewal(ctx) }
