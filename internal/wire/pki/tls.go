package pki

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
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

	trust   atomic.Pointer[trusted]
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
	c, roots := &Credentials{Dir: dir}, x509.NewCertPool()
	ca, err := os.ReadFile(dir.CA())
	if err != nil {
		return nil, err
	}
	if !roots.AppendCertsFromPEM(ca) {
		return nil, fmt.Errorf("%s holds no certificate", dir.CA())
	}
	c.trust.Store(&trusted{servers: roots, callers: roots})
	pair, err := c.pair()
	if err != nil {
		return nil, err
	}
	c.Hosts, c.Fleet = HostsOf(pair.Leaf), fleetOf(pair.Leaf)
	c.Identity, err = IdentityOf(pair.Leaf)
	return c, err
}

// pair reads the files at each handshake, so that a renewal takes effect at once.
func (c *Credentials) pair() (*tls.Certificate, error) {
	cert, err1 := os.ReadFile(c.Dir.Cert())
	key, err2 := os.ReadFile(c.Dir.Key())
	if last := lastPair.Load(); last != nil && bytes.Equal(cert, last.cert) && bytes.Equal(key, last.key) {
		return &last.Certificate, nil
	}
	pair, err3 := parsePair(cert, key)
	if err := cmp.Or(err1, err2, err3); err != nil {
		return nil, fmt.Errorf("credentials in %s: %w", c.Dir, err)
	}
	lastPair.Store(&parsedPair{pair, cert, key})
	return &pair, nil
}

// bare leaves out the certificate's chain. A part of the fleet needs none, and would check each signature in it.
func (c *Credentials) bare() (*tls.Certificate, error) {
	pair, err := c.pair()
	if err != nil || len(pair.Certificate) == 1 {
		return pair, err
	}
	alone := *pair
	alone.Certificate = pair.Certificate[:1]
	return &alone, nil
}

// Server accepts any client that the authority certified, unless it was revoked. The caller checks the identity.
// It has the anchors of this moment, which Listen keeps up to date.
func (c *Credentials) Server() *tls.Config {
	config := &tls.Config{
		MinVersion: tls.VersionTLS12, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: c.trusted().callers,
		GetCertificate:   func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.bare() },
		VerifyConnection: func(s tls.ConnectionState) error { return cmp.Or(c.checkIssuer(s.VerifiedChains), c.unrevoked(s)) },
	}
	if c.Identity.Role == Operator {
		c.ShowChain(config)
	}
	return config
}

// ShowChain is for a port that programs outside the fleet dial. They may trust a company's root, or the last authority.
func (c *Credentials) ShowChain(server *tls.Config) {
	server.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.pair() }
}

func (c *Credentials) unrevoked(s tls.ConnectionState) error {
	return cmp.Or(c.readRevoked(), c.Revoked().Check(s.PeerCertificates[0]))
}

// checkIssuer wants a certificate of this fleet that an anchor signed itself, and that says truly which. With an authority
// in between, or a false claim, the holder of an old key could pass its certificates off as the new one's.
func (c *Credentials) checkIssuer(chains [][]*x509.Certificate) error {
	for _, chain := range chains {
		if len(chain) == 2 && fleetOf(chain[0]) == c.Fleet && issuedBy(chain[0], chain[1]) {
			return nil
		}
	}
	return errors.New("the certificate was not issued by this fleet")
}

// ServerOfCalls is Server for a port that checks Revoked at each call. People call an operator, so there the handshake
// passes, and they learn why they are refused.
func (c *Credentials) ServerOfCalls() *tls.Config {
	config := c.Server()
	if c.Identity.Role == Operator {
		config.VerifyConnection = func(s tls.ConnectionState) error { return cmp.Or(c.checkIssuer(s.VerifiedChains), c.readRevoked()) }
	}
	return config
}

// Client accepts only a server with the given role. It has the anchors of this moment, which Secure keeps up to date.
func (c *Credentials) Client(server Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: c.trusted().servers,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.bare() },
		VerifyConnection: func(s tls.ConnectionState) error {
			if err := c.checkServer(s, server); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: s.PeerCertificates, Err: err}
			}
			return nil
		},
	}
}

// checkServer takes a chain that leads over a bridge, so that a holder which has missed a rotation's news can still be told.
func (c *Credentials) checkServer(s tls.ConnectionState, role Role) error {
	id, err := IdentityOf(s.PeerCertificates[0])
	switch revoked := c.Revoked(); {
	case err != nil:
		return err
	case id.Role != role:
		return fmt.Errorf("the server's certificate is for %s, not for role %s", id, role)
	case c.Identity.Role != Tenant && fleetOf(s.PeerCertificates[0]) != c.Fleet: // a tenant's cluster may have been restored in another
		return fmt.Errorf("the server's certificate is for %s of another fleet", id)
	case len(revoked) > 0 && !slices.ContainsFunc(s.VerifiedChains, func(chain []*x509.Certificate) bool {
		return !revoked.Has(authorityKey(c.Fleet, chain[len(chain)-1].SubjectKeyId).String())
	}):
		return fmt.Errorf("the server's certificate, of %s, is from an authority that the fleet has retired", id)
	}
	return nil
}
