package access

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net/url"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

// Tenant is all that an etcd client needs to use one cluster. The last three are absolute paths.
type Tenant struct {
	Endpoints []string `json:"endpoints"`
	// Members has each voter's own URL, which lasts only until that member moves.
	Members []string `json:"members"`
	CACert  string   `json:"cacert"`
	Cert    string   `json:"cert"`
	Key     string   `json:"key"`
}

// TLS returns the configuration for an etcd client, for the endpoints or a member's own address.
func (t Tenant) TLS() (*tls.Config, error) {
	creds, err := pki.Load(pki.Dir(filepath.Dir(t.Cert)))
	if err != nil {
		return nil, err
	}
	return creds.Client(pki.Member), nil
}

// Tenant returns a cluster's endpoints, and writes or renews its credential files. The private key
// is made here and never sent.
func (c *Client) Tenant(ctx context.Context, name fleet.ClusterName) (Tenant, error) {
	return c.TenantAs(ctx, name, "")
}

// UseTenantKey has Tenant certify a PEM key that it made earlier, perhaps in another directory.
func (c *Client) UseTenantKey(name fleet.ClusterName, key []byte) error {
	if err := api.CheckName(name); err != nil {
		return err
	}
	return c.dir.tenant(name).SetKey(key)
}

// TenantAs is Tenant, with a certificate that logs in as one of etcd's users, if one is named. Each
// user has a key of its own, so one user's files can be handed out without another's rights.
func (c *Client) TenantAs(ctx context.Context, name fleet.ClusterName, user string) (Tenant, error) {
	if err := cmp.Or(api.CheckName(name), api.CheckUser(user)); err != nil {
		return Tenant{}, err
	}
	dir := c.dir.tenant(name)
	if user != "" {
		dir += pki.Dir("@" + url.QueryEscape(user))
	}
	return c.tenantIn(ctx, dir, name, user)
}

func (c *Client) tenantIn(ctx context.Context, dir pki.Dir, name fleet.ClusterName, user string) (Tenant, error) {
	// It is read before the key, which another command may replace meanwhile. If there is none, no key was handed out.
	had, _ := os.ReadFile(dir.Cert())
	public, err := c.publicKey(dir, nil)
	if err != nil {
		return Tenant{}, err
	}
	reply, err := Read(ctx, c, api.AdmitTenant, api.TenantRequest{Cluster: name, User: user, PublicKey: public})
	if fleet.ReasonOf(err) == fleet.Sealed || err == nil && wasNamesakes(public, had, reply.Signed.Cert) { // the key was revoked, or others hold it
		if public, err = c.publicKey(dir, public); err == nil {
			reply, err = Read(ctx, c, api.AdmitTenant, api.TenantRequest{Cluster: name, User: user, PublicKey: public})
		}
	}
	if err != nil {
		if _, missing := os.Stat(dir.Cert()); fleet.ReasonOf(err) != "" && errors.Is(missing, os.ErrNotExist) {
			_ = os.RemoveAll(string(dir)) // only a key that nothing certifies
		}
		return Tenant{}, err
	}
	tenant := Tenant{Endpoints: []string{"https://" + reply.Endpoint}, Members: reply.Members, CACert: dir.CA(), Cert: dir.Cert(), Key: dir.Key()}
	return tenant, dir.Install(reply.Signed)
}

// wasNamesakes reports whether a key's old certificate was for another cluster than its new one.
func wasNamesakes(public, old, fresh []byte) bool {
	cert, was, oldErr := pki.ReadCertificate(old)
	_, is, freshErr := pki.ReadCertificate(fresh)
	return oldErr == nil && freshErr == nil && was.Name != is.Name && bytes.Equal(cert.RawSubjectPublicKeyInfo, public)
}

// publicKey holds a lock, since two commands that each made a key would leave one's certificate
// beside the other's key. It replaces the key if that is the spent one.
func (c *Client) publicKey(dir pki.Dir, spent []byte) ([]byte, error) {
	if err := os.MkdirAll(string(dir), 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(string(dir), "lock"))
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	defer lock.Close()
	public, err := dir.PublicKey()
	if err != nil || !bytes.Equal(public, spent) {
		return public, err
	}
	if err := os.Remove(dir.Key()); err != nil {
		return nil, err
	}
	return dir.PublicKey()
}
