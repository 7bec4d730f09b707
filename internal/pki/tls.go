package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

// Credentials are a directory's certificates, ready for TLS.
type Credentials struct {
	Dir      Dir
	Identity Identity
	// Hosts are those that the certificate could serve on when it was loaded.
	Hosts []string
	roots *x509.CertPool
}

// Load checks and opens the credentials in dir.
func Load(dir Dir) (*Credentials, error) {
	c := &Credentials{Dir: dir, roots: x509.NewCertPool()}
	ca, err := os.ReadFile(dir.CA())
	if err != nil {
		return nil, err
	}
	if !c.roots.AppendCertsFromPEM(ca) {
		return nil, fmt.Errorf("%s holds no certificate", dir.CA())
	}
	pair, err := c.pair()
	if err != nil {
		return nil, err
	}
	c.Hosts = HostsOf(pair.Leaf)
	c.Identity, err = IdentityOf(pair.Leaf)
	return c, err
}

// pair reads the files at each handshake, so that a renewal takes effect at once.
func (c *Credentials) pair() (*tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(c.Dir.Cert(), c.Dir.Key())
	if err != nil {
		return nil, fmt.Errorf("credentials in %s: %w", c.Dir, err)
	}
	return &pair, nil
}

// Server accepts any client that the authority certified. The caller checks the identity.
func (c *Credentials) Server() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: c.roots,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.pair() },
	}
}

// Client accepts only a server with the given role.
func (c *Credentials) Client(server Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: c.roots,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.pair() },
		VerifyConnection: func(s tls.ConnectionState) error {
			id, err := IdentityOf(s.PeerCertificates[0])
			if err == nil && id.Role != server {
				err = fmt.Errorf("the server's certificate is for %s, not for role %s", id, server)
			}
			if err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: s.PeerCertificates, Err: err}
			}
			return nil
		},
	}
}
