package pki

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"net/url"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
)

// The fleet always trusts a self-signed certificate, which this file calls an anchor. For a company's intermediate it makes
// one with the intermediate's name and key. So nothing else that the company's root has signed counts, and no client needs
// the root or an option for partial chains. What the key signs is valid under the intermediate too.

const (
	authorityLife = 20 * 365 * 24 * time.Hour
	minRSABits    = 2048
	// MaxIntermediateBytes bounds each of an intermediate's two files. Members show its chain in every handshake with a client.
	MaxIntermediateBytes = 64 << 10
	// fleetParameter has the fleet's ID in a certificate whose issuer's name does not give it.
	fleetParameter = "fleet"
)

// Issuer is one key that signs for a fleet, in the form in which it is stored.
type Issuer struct {
	// Key is PEM. So is Cert, which has the anchor and then any chain of the company's.
	Key  []byte `json:"key"`
	Cert []byte `json:"cert"`
}

// Intermediate is a company's own authority. The zero value asks for a new key that only the fleet knows.
type Intermediate struct {
	key crypto.Signer
	// chain begins with the key's own certificate, and has no root.
	chain []*x509.Certificate
}

// ReadIntermediate reads the two PEM files as people save them. The certificates may come in any order.
func ReadIntermediate(certText, keyText []byte) (none Intermediate, _ error) {
	if len(certText) > MaxIntermediateBytes || len(keyText) > MaxIntermediateBytes {
		return none, fleet.Refuse(fleet.Invalid, "the authority's certificate and its key may each take %d KiB", MaxIntermediateBytes>>10)
	}
	certText, keyText = bytes.TrimPrefix(certText, []byte("\ufeff")), bytes.TrimPrefix(keyText, []byte("\ufeff"))
	if bytes.Contains(keyText, []byte("ENCRYPTED")) {
		return none, fleet.Refuse(fleet.Invalid, "the authority's key is encrypted, and the operators must sign with it unattended: decrypt it with `openssl pkey`")
	} else if !bytes.Contains(keyText, []byte("PRIVATE KEY-----")) {
		return none, fleet.Refuse(fleet.Invalid, "the authority's key must be a PEM private key")
	}
	certs, err := readCertificates(certText)
	if err != nil {
		return none, fleet.Refuse(fleet.Invalid, "the authority's certificate can't be read: %v", err)
	}
	for _, cert := range certs {
		var pair tls.Certificate
		if pair, err = tls.X509KeyPair(certPEM(cert.Raw), keyText); err == nil {
			return Intermediate{pair.PrivateKey.(crypto.Signer), chainFrom(cert, certs)}, mayIssue(cert)
		}
	}
	return none, fleet.Refuse(fleet.Invalid, "the authority's key is not that of its certificate, %.80q: %v", certs[0].Subject, err)
}

func readCertificates(text []byte) (certs []*x509.Certificate, _ error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certs = append(certs, cert)
	}
	if len(certs) != bytes.Count(text, []byte("-----BEGIN CERTIFICATE-----")) {
		return nil, errors.New("it is cut short or damaged, or has lost its line breaks")
	} else if len(certs) == 0 {
		return nil, errors.New("it needs the text of a PEM certificate, which begins with -----BEGIN CERTIFICATE-----")
	}
	return certs, nil
}

// chainFrom follows a certificate's issuers as far as the root, which it leaves out.
func chainFrom(cert *x509.Certificate, among []*x509.Certificate) []*x509.Certificate {
	for chain := []*x509.Certificate{cert}; ; {
		next := slices.IndexFunc(among, func(parent *x509.Certificate) bool {
			return !isRoot(parent) && !slices.ContainsFunc(chain, parent.Equal) && chain[len(chain)-1].CheckSignatureFrom(parent) == nil
		})
		if next < 0 {
			return chain
		}
		chain = append(chain, among[next])
	}
}

func isRoot(cert *x509.Certificate) bool {
	return bytes.Equal(cert.RawSubject, cert.RawIssuer) && cert.CheckSignatureFrom(cert) == nil
}

func mayIssue(cert *x509.Certificate) error {
	rsaKey, isRSA := cert.PublicKey.(*rsa.PublicKey)
	switch now := time.Now(); {
	case isRSA && rsaKey.N.BitLen() < minRSABits:
		return fleet.Refuse(fleet.Invalid, "the key of %.80q has %d bits, and many clients refuse RSA keys of under %d: ask for a stronger one", cert.Subject, rsaKey.N.BitLen(), minRSABits)
	case !cert.IsCA || cert.KeyUsage != 0 && cert.KeyUsage&x509.KeyUsageCertSign == 0:
		return fleet.Refuse(fleet.Invalid, "the certificate of %.80q may not sign others: ask for one with CA:TRUE and keyCertSign", cert.Subject)
	case len(cert.Subject.Names) == 0:
		return fleet.Refuse(fleet.Invalid, "the authority's certificate has no subject: ask for one with a common name")
	case isRoot(cert):
		return fleet.Refuse(fleet.Invalid, "%.80q is a root, and every operator would hold its key: give an intermediate that it has signed for this fleet", cert.Subject)
	case now.After(cert.NotAfter) || now.Before(cert.NotBefore):
		return fleet.Refuse(fleet.Invalid, "the certificate of %.80q is valid from %s to %s, and it is now %s", cert.Subject,
			cert.NotBefore.Format(time.RFC3339), cert.NotAfter.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// issuerFor makes the anchor of a fleet. With no ID, it is a new fleet's.
func (i Intermediate) issuerFor(id fleet.ID) (none Issuer, err error) {
	anchor := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Requorum " + rand.Text()}, IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign, NotBefore: time.Now().Add(-backdate), NotAfter: time.Now().Add(authorityLife),
	}
	if i.key == nil {
		if i.key, err = generateKey(); err != nil {
			return none, err
		}
	} else {
		anchor.RawSubject, anchor.SubjectKeyId = i.chain[0].RawSubject, i.chain[0].SubjectKeyId
		if id == "" { // a company may give two fleets one intermediate
			id = fleetNamed([]byte(rand.Text()))
		}
	}
	if id != "" {
		anchor.URIs = []*url.URL{{Scheme: scheme, Host: fleetParameter, Path: "/" + string(id)}}
	}
	der, err := x509.CreateCertificate(rand.Reader, anchor, anchor, i.key.Public(), i.key)
	if err != nil {
		return none, err
	}
	made := Issuer{Cert: certPEM(der)}
	for _, cert := range i.chain {
		made.Cert = append(made.Cert, certPEM(cert.Raw)...)
	}
	made.Key, err = keyPEM(i.key)
	return made, err
}

// fleetNamed gives an ID for a random name.
func fleetNamed(name []byte) fleet.ID {
	sum := sha256.Sum256(name)
	return fleet.ID(hex.EncodeToString(sum[:8]))
}

// fleetOf returns the fleet of an anchor or of a certificate that names an identity. One that does not name its fleet
// is from the first authority of a fleet that made its own, and the fleet is named after that.
func fleetOf(cert *x509.Certificate) fleet.ID {
	if len(cert.URIs) == 1 && cert.URIs[0].Scheme == scheme {
		if uri := cert.URIs[0]; uri.Host == fleetParameter {
			return fleet.ID(strings.TrimPrefix(uri.Path, "/"))
		} else if id := uri.Query().Get(fleetParameter); id != "" {
			return fleet.ID(id)
		}
	}
	return fleetNamed(cert.RawIssuer)
}

// FleetIn returns the fleet whose anchor, or whose part's certificate, a PEM text begins with. It is empty for any other text.
func FleetIn(text []byte) fleet.ID {
	certs, err := readCertificates(text)
	if err != nil {
		return ""
	}
	return fleetOf(certs[0])
}

// issuedBy reports whether a certificate says that an anchor's key signed it. Once that has been verified,
// the claim is the name under which the certificate is retired.
func issuedBy(cert, anchor *x509.Certificate) bool {
	return bytes.Equal(cert.AuthorityKeyId, anchor.SubjectKeyId) && fleetOf(cert) == fleetOf(anchor)
}
