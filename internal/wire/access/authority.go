package access

import (
	"context"
	"errors"
	"os"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
)

// Authority opens a directory that must hold the authority of the client's fleet, with its newest key.
func (c *Client) Authority(dir pki.Dir) (*pki.Authority, error) {
	authority, err := pki.LoadAuthority(string(dir))
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil, fleet.Refuse(fleet.NotFound, "%s holds no certificate authority: name its directory with --authority. Each operator has a copy", dir)
	case err != nil:
		return nil, err
	case authority.Fleet() != c.creds.Fleet:
		return nil, fleet.Refuse(fleet.Foreign, "%s is the authority of another fleet", dir)
	}
	return authority, authority.CatchUp(c.creds.Trust())
}

// Follow gives each of the person's roles a rotation's state, and any new certificate that it asks for.
func (c *Client) Follow(ctx context.Context, trust pki.Trust) (failures error) {
	for _, role := range []pki.Role{pki.Admin, pki.Provisioner, pki.Viewer} {
		dir := c.dir.person(role)
		if _, err := os.Stat(dir.Cert()); err != nil || dir.Follows(trust) {
			continue
		} else if err := dir.Learn(trust); err != nil {
			return err
		}
		as, err := openAs(c.dir, role)
		if err != nil {
			return err
		}
		failures = errors.Join(failures, as.Renew(ctx))
		as.Close()
		c.Close() // so that its next call shows the new certificate
	}
	return failures
}
