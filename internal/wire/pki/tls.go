package pki

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"requorum/internal/core/fleet"
)

// Credentials are a directory's certificates, ready for TLS.
type Credentials struct {
	Dir      Dir
	Identity Identity
	// Hosts are those that the certificate could serve on when it was loaded.
	Hosts []string
	Fleet fleet.ID
	roots *x509.CertPool

	shutOut shutOut
	// signers has the certificate of each Identity whose statement was last verified.
	signers sync.Map
}

// lastPair is the pair that was last parsed, so that a handshake need only compare the files.
var lastPair atomic.Pointer[parsedPair]

type parsedPair struct {
	tls.Certificate
	cert, key []byte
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
	c.Hosts, c.Fleet = HostsOf(pair.Leaf), fleetOf(pair.Leaf)
	c.Identity, err = IdentityOf(pair.Leaf)
	return c, err
}

// fleetOf names a fleet after its authority, whose own name is random.
func fleetOf(leaf *x509.Certificate) fleet.ID {
	sum := sha256.Sum256(leaf.RawIssuer)
	return fleet.ID(hex.EncodeToString(sum[:8]))
}

// pair reads the files at each handshake, so that a renewal takes effect at once.
func (c *Credentials) pair() (*tls.Certificate, error) {
	cert, err1 := os.ReadFile(c.Dir.Cert())
	key, err2 := os.ReadFile(c.Dir.Key())
	if last := lastPair.Load(); last != nil && bytes.Equal(cert, last.cert) && bytes.Equal(key, last.key) {
		return &last.Certificate, nil
	}
	pair, err3 := tls.X509KeyPair(cert, key)
	if err := cmp.Or(err1, err2, err3); err != nil {
		return nil, fmt.Errorf("credentials in %s: %w", c.Dir, err)
	}
	lastPair.Store(&parsedPair{pair, cert, key})
	return &pair, nil
}

// Server accepts any client that the authority certified, unless it was revoked. The caller checks the identity.
func (c *Credentials) Server() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: c.roots,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.pair() },
		VerifyConnection: func(s tls.ConnectionState) error {
			return cmp.Or(c.readRevoked(), c.Revoked().Check(s.PeerCertificates[0]))
		},
	}
}

// ServerOfCalls is Server for a port that checks Revoked at each call. People call an operator, so there the handshake
// passes, and they learn why they are refused.
func (c *Credentials) ServerOfCalls() *tls.Config {
	config := c.Server()
	if c.Identity.Role == Operator {
		config.VerifyConnection = func(tls.ConnectionState) error { return c.readRevoked() }
	}
	return config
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
