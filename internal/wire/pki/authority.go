package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

const (
	authorityLife = 20 * 365 * 24 * time.Hour
	// DefaultLife is how long a certificate lasts.
	DefaultLife = 90 * 24 * time.Hour
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 24 * time.Hour
	// adminLife is how long an admin's certificate renews itself. One that was stolen must not do so for ever.
	adminLife = 366 * 24 * time.Hour
)

// A member's certificate names the agent that got it, and a client's has its admin's FetchedBy. An admin's that was renewed
// names the day when that ends.
const byParameter, untilParameter = "by", "until"

// Authority signs a fleet's certificates.
type Authority struct {
	// Life is how long the certificates that it signs last.
	Life  time.Duration
	pair  tls.Certificate
	dir   Dir
	asker Identity
	// until, unless zero, is when the holder must go back to whoever has the authority.
	until time.Time
	// predecessor and chain are set by After.
	predecessor fleet.ClusterUID
	chain       []byte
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
	return &Authority{Life: DefaultLife, pair: pair, dir: Dir(dir)}, nil
}

// Ends is when the authority's own certificate does.
func (a *Authority) Ends() time.Time { return a.pair.Leaf.NotAfter }

// Fleet is the one that the authority is for.
func (a *Authority) Fleet() fleet.ID { return fleetOf(a.pair.Leaf) }

// Signed is a certificate and its authority's, both as PEM.
type Signed struct {
	Cert []byte `json:"cert"`
	CA   []byte `json:"ca"`
}

// Sign certifies a PKIX public key for an identity that serves on the given hosts, and logs that.
func (a *Authority) Sign(publicKey []byte, id Identity, hosts ...string) (Signed, error) {
	return a.sign(slog.Default(), publicKey, id, hosts)
}

// RenewsForAYear reports whether the role's certificates stop renewing themselves, because they can change things.
func (r Role) RenewsForAYear() bool { return r.Among(Admin, Provisioner) }

// Renew certifies a key for the holder of a verified certificate, as that is.
func (a *Authority) Renew(publicKey []byte, old *x509.Certificate) (Signed, error) {
	id, err := IdentityOf(old)
	if err != nil {
		return Signed{}, err
	}
	renewing := a.AskedBy(id)
	if id.Role.RenewsForAYear() {
		if renewing.until, err = time.Parse(time.DateOnly, old.URIs[0].Query().Get(untilParameter)); err != nil {
			renewing.until = old.NotBefore.Add(backdate + adminLife).Truncate(24 * time.Hour)
		}
		if !old.NotAfter.Before(renewing.until) {
			return Signed{}, fleet.Refuse(fleet.Denied, "a certificate that can change things renews itself for a year, and this one ends on %s: have whoever holds the authority run `requorum credentials %s --role %s --out DIR`", old.NotAfter.Format(time.DateOnly), id.Name, id.Role)
		}
	}
	return renewing.Sign(publicKey, id, HostsOf(old)...)
}

func (a *Authority) sign(log *slog.Logger, publicKey []byte, id Identity, hosts []string) (Signed, error) {
	public, err := x509.ParsePKIXPublicKey(publicKey)
	if err != nil {
		return Signed{}, err
	}
	leaf := &x509.Certificate{
		Subject: pkix.Name{Organization: []string{"Requorum"}, CommonName: id.CommonName()}, URIs: []*url.URL{id.uri()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		NotBefore:   time.Now().Add(-backdate), NotAfter: time.Now().Add(a.Life),
	}
	notes := leaf.URIs[0].Query()
	if id.Role == Member && a.asker.Role == Agent {
		notes.Set(byParameter, a.asker.String())
	} else if id.Role == Tenant && a.asker.Role == Admin {
		notes.Set(byParameter, FetchedBy(a.Fleet(), a.asker.Name).String())
	}
	if a.predecessor != "" {
		notes.Set(predecessorParameter, string(a.predecessor))
	}
	if !a.until.IsZero() {
		notes.Set(untilParameter, a.until.UTC().Format(time.DateOnly))
		if leaf.NotAfter.After(a.until) {
			leaf.NotAfter = a.until
		}
	}
	leaf.URIs[0].RawQuery = notes.Encode()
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
	if err == nil {
		leaf, err = x509.ParseCertificate(der) // for its serial number
	}
	if err != nil {
		return Signed{}, err
	}
	a.note(log, leaf)
	return Signed{Cert: append(certPEM(der), a.chain...), CA: certPEM(a.pair.Leaf.Raw)}, nil
}

// Issue writes credentials for an identity into dir, and a line in the IssuedLog.
func (a *Authority) Issue(dir Dir, id Identity, hosts ...string) error {
	public, err := dir.PublicKey()
	if err != nil {
		return err
	}
	log, done := a.openLog()
	defer done()
	signed, err := a.sign(log, public, id, hosts)
	if err != nil {
		return err
	}
	return dir.Install(signed)
}

func certPEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
