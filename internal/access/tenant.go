package access

import (
	"context"
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/pki"
)

// Tenant is all that an etcd client needs to use one cluster. The last three are absolute paths.
type Tenant struct {
	Endpoints []string `json:"endpoints"`
	CACert    string   `json:"cacert"`
	Cert      string   `json:"cert"`
	Key       string   `json:"key"`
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
	if err := api.CheckName(name); err != nil {
		return Tenant{}, err
	}
	return c.tenantIn(ctx, c.dir.tenant(name), name)
}

func (c *Client) tenantIn(ctx context.Context, dir pki.Dir, name fleet.ClusterName) (Tenant, error) {
	public, err := c.publicKey(dir)
	if err != nil {
		return Tenant{}, err
	}
	reply, err := Read(ctx, c, api.AdmitTenant, api.TenantRequest{Cluster: name, PublicKey: public})
	if err != nil {
		if _, missing := os.Stat(dir.Cert()); fleet.ReasonOf(err) != "" && errors.Is(missing, os.ErrNotExist) {
			_ = os.RemoveAll(string(dir)) // only a key that nothing certifies
		}
		return Tenant{}, err
	}
	tenant := Tenant{Endpoints: []string{"https://" + reply.Endpoint}, CACert: dir.CA(), Cert: dir.Cert(), Key: dir.Key()}
	return tenant, dir.Install(reply.Signed)
}

// publicKey holds a lock, since two commands that each made a key would leave one's certificate
// beside the other's key.
func (c *Client) publicKey(dir pki.Dir) ([]byte, error) {
	if err := os.MkdirAll(string(dir), 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(string(dir), "lock"))
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	defer lock.Close()
	return dir.PublicKey()
}
