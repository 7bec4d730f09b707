package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/url"
	"time"

	"requorum/internal/durable"
)

const (
	authorityLife = 20 * 365 * 24 * time.Hour
	// DefaultLife is how long a certificate lasts.
	DefaultLife = 90 * 24 * time.Hour
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 24 * time.Hour
)

// Authority signs a fleet's certificates.
type Authority struct {
	// Life is how long the certificates that it signs last.
	Life time.Duration
	pair tls.Certificate
}

// CreateAuthority makes a new authority in dir.
func CreateAuthority(dir string) (*Authority, error) {
	key, err := Dir(dir).newKey()
	if err != nil {
		return nil, err
	}
	self := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Requorum " + rand.Text()}, IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign, NotBefore: time.Now().Add(-backdate), NotAfter: time.Now().Add(authorityLife),
	}
	der, err := x509.CreateCertificate(rand.Reader, self, self, key.Public(), key)
	if err != nil {
		return nil, err
	}
	if err := durable.WriteFile(Dir(dir).Cert(), certPEM(der), 0o644); err != nil {
		return nil, err
	}
	return LoadAuthority(dir)
}

// LoadAuthority reads the authority in dir.
func LoadAuthority(dir string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(Dir(dir).Cert(), Dir(dir).Key())
	if err != nil {
		return nil, fmt.Errorf("certificate authority in %s: %w", dir, err)
	}
	return &Authority{Life: DefaultLife, pair: pair}, nil
}

// Signed is a certificate and its authority's, both as PEM.
type Signed struct {
	Cert []byte `json:"cert"`
	CA   []byte `json:"ca"`
}

// Sign certifies a PKIX public key for an identity that serves on the given hosts.
func (a *Authority) Sign(publicKey []byte, id Identity, hosts ...string) (Signed, error) {
	public, err := x509.ParsePKIXPublicKey(publicKey)
	if err != nil {
		return Signed{}, err
	}
	leaf := &x509.Certificate{
		Subject: pkix.Name{CommonName: id.CommonName()}, URIs: []*url.URL{id.uri()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		NotBefore:   time.Now().Add(-backdate), NotAfter: time.Now().Add(a.Life),
	}
	if len(hosts) > 0 {
		leaf.ExtKeyUsage = append(leaf.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			leaf.IPAddresses = append(leaf.IPAddresses, ip)
		} else {
			leaf.DNSNames = append(leaf.DNSNames, host)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, leaf, a.pair.Leaf, public, a.pair.PrivateKey)
	return Signed{Cert: certPEM(der), CA: certPEM(a.pair.Leaf.Raw)}, err
}

// Issue writes credentials for an identity into dir.
func (a *Authority) Issue(dir Dir, id Identity, hosts ...string) error {
	public, err := dir.PublicKey()
	if err != nil {
		return err
	}
	signed, err := a.Sign(public, id, hosts...)
	if err != nil {
		return err
	}
	return dir.Install(signed)
}

func certPEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
