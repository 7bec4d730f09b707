package pki

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"time"

	"requorum/internal/core/fleet"
)

// statementPrefix begins all that a Statement's signature covers. The same key signs TLS handshakes, of which a client
// chooses at most the first 32 bytes. The prefix is longer, so no handshake's signature can pass for a statement's.
const statementPrefix = "Requorum signed statement, version 1\x00"

// Statement is a text that a part has signed with its own key, so that others can pass it on and can't change it.
type Statement struct {
	Text      []byte `json:"text"`
	Signature []byte `json:"signature"`
	// Certificate is the signer's, in DER form.
	Certificate []byte `json:"certificate"`
}

func digestOf(purpose string, text []byte) []byte {
	sum := sha256.Sum256(append([]byte(statementPrefix+purpose+"\x00"), text...))
	return sum[:]
}

// Sign makes a statement, which counts only for the same purpose.
func (c *Credentials) Sign(purpose string, text []byte) (Statement, error) {
	pair, err := c.pair()
	if err != nil {
		return Statement{}, err
	}
	signature, err := pair.PrivateKey.(crypto.Signer).Sign(rand.Reader, digestOf(purpose, text), crypto.SHA256)
	return Statement{Text: text, Signature: signature, Certificate: pair.Certificate[0]}, err
}

// Verify returns who made a statement. It refuses a signer of another role or fleet, and one whose certificate has
// been revoked or has run out by now, whenever it signed.
func (c *Credentials) Verify(purpose string, signer Role, s Statement) (Identity, error) {
	cert, err := c.certified(s.Certificate)
	if err != nil {
		return Identity{}, fleet.Refuse(fleet.Denied, "the signer's certificate does not count: %v", err)
	}
	id, err := IdentityOf(cert)
	key, usable := cert.PublicKey.(*ecdsa.PublicKey)
	switch {
	case err != nil || id.Role != signer:
		return id, fleet.Refuse(fleet.Denied, "the statement is signed by %s, and not by the role %s", id, signer)
	case time.Now().After(cert.NotAfter):
		return id, fleet.Refuse(fleet.Denied, "the certificate of %s ran out at %s", id, cert.NotAfter.Format(time.RFC3339))
	case !usable || !ecdsa.VerifyASN1(key, digestOf(purpose, s.Text), s.Signature):
		return id, fleet.Refuse(fleet.Denied, "the statement is not what %s signed", id)
	}
	return id, c.Revoked().Check(cert)
}

// certified returns a certificate if the authority issued it. It remembers each signer's last, since that check costs
// twice as much as a statement's own.
func (c *Credentials) certified(der []byte) (*x509.Certificate, error) {
	for _, known := range c.signers.Range {
		if cert := known.(*x509.Certificate); string(cert.Raw) == string(der) {
			return cert, nil
		}
	}
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	chains, err := cert.Verify(x509.VerifyOptions{Roots: c.trusted().callers, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err := cmp.Or(err, c.checkIssuer(chains)); err != nil {
		return nil, err
	}
	id, err := IdentityOf(cert)
	if err == nil {
		c.signers.Store(id, cert)
	}
	return cert, err
}
