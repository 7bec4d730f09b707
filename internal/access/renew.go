package access

import (
	"context"
	"crypto/tls"
	"time"

	"requorum/internal/api"
)

// renewAtShare is the share of a certificate's life that is left when it is renewed.
const renewAtShare = 3

// Renew replaces the client's certificate if it is in the last third of its life.
func (c *Client) Renew(ctx context.Context) error {
	pair, err := tls.LoadX509KeyPair(c.creds.Dir.Cert(), c.creds.Dir.Key())
	if err != nil || time.Until(pair.Leaf.NotAfter) > pair.Leaf.NotAfter.Sub(pair.Leaf.NotBefore)/renewAtShare {
		return err
	}
	signed, err := Read(ctx, c, api.SignCertificate, api.SignRequest{PublicKey: pair.Leaf.RawSubjectPublicKeyInfo})
	if err != nil {
		return err
	}
	return c.creds.Dir.Install(signed)
}
