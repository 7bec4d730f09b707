package pki

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

const (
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
	keys  *keys
	dir   Dir
	asker Identity
	// until, unless zero, is when the holder must go back to whoever has the authority.
	until time.Time
	// predecessor and chain are set by After.
	predecessor fleet.ClusterUID
	chain       []byte
}

// CreateAuthority makes a new fleet's authority in dir, with a key of its own.
func CreateAuthority(dir string) (*Authority, error) { return Intermediate{}.CreateAuthority(dir) }

// CreateAuthority makes a new fleet's authority in dir.
func (i Intermediate) CreateAuthority(dir string) (*Authority, error) {
	first, err := i.issuerFor("")
	if err := errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	if err := errors.Join(durable.WriteFile(Dir(dir).Key(), first.Key, 0o600), durable.WriteFile(Dir(dir).Cert(), first.Cert, 0o644)); err != nil {
		return nil, err
	}
	return LoadAuthority(dir)
}

// LoadAuthority reads the authority in dir.
func LoadAuthority(dir string) (*Authority, error) {
	ring, err := Dir(dir).readKeyring()
	if err != nil {
		return nil, fmt.Errorf("certificate authority in %s: %w", dir, err)
	}
	a := &Authority{Life: DefaultLife, keys: new(keys), dir: Dir(dir)}
	a.keys.Store(ring)
	return a, nil
}

// CopyAuthority gives the directory the authority that another has.
func (d Dir) CopyAuthority(from Dir) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	for _, file := range []func(Dir) string{Dir.Rotations, Dir.Key, Dir.Cert} {
		text, err := os.ReadFile(file(from))
		if errors.Is(err, os.ErrNotExist) && file(from) == from.Rotations() {
			continue
		} else if err == nil {
			err = durable.WriteFile(file(d), text, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Ends is when the certificate of the servers' issuer does. For a company's intermediate, that is the one which the company gave.
func (a *Authority) Ends() time.Time { return a.InForce()[0].Ends }

// Fleet is the one that the authority is for.
func (a *Authority) Fleet() fleet.ID { return fleetOf(a.keys.Load().issuers[0].Leaf) }

// Signed is a certificate and the anchors that its holder should trust, both as PEM.
type Signed struct {
	Cert  []byte `json:"cert"`
	CA    []byte `json:"ca"`
	Trust Trust  `json:"trust,omitzero"`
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
	ring, notes := a.keys.Load(), leaf.URIs[0].Query()
	issuer := ring.signer(len(hosts) > 0)
	if len(issuer.Leaf.URIs) > 0 {
		notes.Set(fleetParameter, string(a.Fleet()))
	}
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
	der, err := x509.CreateCertificate(rand.Reader, leaf, issuer.Leaf, public, issuer.PrivateKey)
	if err == nil {
		leaf, err = x509.ParseCertificate(der) // for its serial number
	}
	if err != nil {
		return Signed{}, err
	}
	a.note(log, leaf)
	text := append(certPEM(der), a.chain...)
	if id.Role == Member || id.Role == Operator { // the servers that programs outside the fleet dial
		for _, link := range issuer.Certificate[1:] {
			text = append(text, certPEM(link)...)
		}
	}
	return Signed{Cert: text, CA: ring.anchors(), Trust: ring.trust()}, nil
}

// Issue writes credentials for an identity into dir, and a line in the IssuedLog.
func (a *Authority) Issue(dir Dir, id Identity, hosts ...string) error {
	if err := dir.Learn(a.Trust()); err != nil {
		return err
	}
	public, err := dir.keyToCertify()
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
