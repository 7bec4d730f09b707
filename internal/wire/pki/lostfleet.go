package pki

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// A fleet that restores a lost one's clusters has an authority of its own, so the lost one's machines and admins have no
// rights in it. Only its tenants' certificates still work. The members of a restored cluster get a chain that leads on to
// the lost authority, which is all that those clients trust, and it names the UID that their certificates have.

const predecessorParameter = "after"

// Vouch has a lost fleet's authority certify a new one's, given as PEM, for as long as any certificate of its own can last.
func (a *Authority) Vouch(heir []byte) (none fleet.LostFleet, _ error) {
	block, _ := pem.Decode(heir)
	if block == nil {
		return none, errors.New("the fleet's authority is not a PEM certificate")
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return none, err
	} else if fleetOf(cert) == a.Fleet() {
		return none, fleet.Refuse(fleet.Invalid, "%s is this fleet's own authority, and not the lost one's", a.dir)
	}
	issuer := a.keys.Load().signer(false)
	cert.SerialNumber, cert.SignatureAlgorithm, cert.AuthorityKeyId = nil, x509.UnknownSignatureAlgorithm, issuer.Leaf.SubjectKeyId
	cert.NotAfter = time.Now().Add(a.Life)
	voucher, err := x509.CreateCertificate(rand.Reader, cert, issuer.Leaf, cert.PublicKey, issuer.PrivateKey)
	return fleet.LostFleet{Authority: issuer.Leaf.Raw, Voucher: voucher}, err
}

// Succeeds returns the ID of a lost fleet, if that vouches for this authority now.
func (a *Authority) Succeeds(lost fleet.LostFleet) (fleet.ID, error) {
	voucher, authority, err := parseLost(lost.Voucher, lost.Authority)
	if err != nil {
		return "", err
	}
	if !slices.ContainsFunc(a.keys.Load().issuers, func(own tls.Certificate) bool { return own.Leaf.CheckSignatureFrom(voucher) == nil }) {
		return "", errors.New("it vouches for another")
	}
	return fleetOf(authority), stillVouches(voucher)
}

// Retired reports whether a lost fleet's own list shows that it had retired the authority which now vouches in its name.
func (r Revoked) Retired(lost fleet.LostFleet) bool {
	return r.Has(Trust{Old: lost.Authority}.Retirement().String())
}

func parseLost(voucherDER, authorityDER []byte) (voucher, authority *x509.Certificate, _ error) {
	both, err := x509.ParseCertificates(slices.Concat(voucherDER, authorityDER))
	if err != nil || len(both) != 2 {
		return nil, nil, cmp.Or(err, errors.New("a lost fleet is given by two certificates"))
	}
	return both[0], both[1], both[0].CheckSignatureFrom(both[1])
}

func stillVouches(voucher *x509.Certificate) error {
	if time.Now().After(voucher.NotAfter) {
		return fmt.Errorf("the lost fleet's certificates were accepted until %s", voucher.NotAfter.Format(time.RFC3339))
	}
	return nil
}

// keptLost is a lost fleet with this one's signature. Anybody can make an authority that vouches for this one, so
// only that signature shows that an admin accepted it.
type keptLost struct {
	fleet.LostFleet
	Signature []byte `json:"signature"`
}

func signedPartOf(lost fleet.LostFleet) []byte {
	return fmt.Appendf(nil, "requorum succeeds %x by %x", lost.Authority, lost.Voucher)
}

func schemeOf(anchor *x509.Certificate) (x509.SignatureAlgorithm, crypto.Hash) {
	switch anchor.PublicKeyAlgorithm {
	case x509.RSA:
		return x509.SHA256WithRSA, crypto.SHA256
	case x509.Ed25519:
		return x509.PureEd25519, 0
	}
	return x509.ECDSAWithSHA256, crypto.SHA256
}

// Keep returns a text from which Recall gets a lost fleet back. It may lie where others can write.
func (a *Authority) Keep(lost fleet.LostFleet) ([]byte, error) {
	issuer := a.keys.Load().signer(false)
	_, hash := schemeOf(issuer.Leaf)
	signature, err := crypto.SignMessage(issuer.PrivateKey.(crypto.Signer), rand.Reader, signedPartOf(lost), hash)
	if err != nil {
		return nil, err
	}
	return json.Marshal(keptLost{lost, signature})
}

// Recall refuses a text that this authority did not make.
func (a *Authority) Recall(text []byte) (none fleet.LostFleet, _ error) {
	var kept keptLost
	if err := json.Unmarshal(text, &kept); err != nil {
		return none, err
	}
	for _, issuer := range a.keys.Load().inForce() {
		if algorithm, _ := schemeOf(issuer.Leaf); issuer.Leaf.CheckSignature(algorithm, signedPartOf(kept.LostFleet), kept.Signature) == nil {
			return kept.LostFleet, nil
		}
	}
	return none, errors.New("no authority that is in force has signed it")
}

// After returns the authority for the members of a cluster that had another UID in a lost fleet. Either may be zero.
func (a *Authority) After(lost *fleet.LostFleet, uid fleet.ClusterUID) *Authority {
	if lost == nil || uid == "" {
		return a
	} else if _, err := a.Succeeds(*lost); err != nil {
		return a
	}
	heir := *a
	heir.predecessor, heir.chain = uid, slices.Concat(certPEM(lost.Voucher), certPEM(lost.Authority))
	return &heir
}

// AdmitFormerClients widens the configuration of a member's client port, if its cluster was restored from a lost fleet.
func (c *Credentials) AdmitFormerClients(config *tls.Config, name fleet.ClusterName) {
	pair, err := c.pair()
	if err != nil || len(pair.Certificate) < 3 || !pair.Leaf.URIs[0].Query().Has(predecessorParameter) {
		return
	}
	voucher, lost, err := parseLost(pair.Certificate[1], pair.Certificate[2])
	if err != nil {
		return
	}
	former, verifyOwn := TenantOf(name, fleet.ClusterUID(pair.Leaf.URIs[0].Query().Get(predecessorParameter))), config.VerifyConnection
	config.ClientCAs = config.ClientCAs.Clone()
	config.ClientCAs.AddCert(lost)
	config.VerifyConnection = func(s tls.ConnectionState) error {
		if fleetOf(s.PeerCertificates[0]) == c.Fleet {
			return verifyOwn(s)
		} else if !slices.ContainsFunc(s.VerifiedChains, func(chain []*x509.Certificate) bool { return len(chain) == 2 && chain[1].Equal(lost) }) {
			return errors.New("the certificate was issued neither by this fleet nor by the lost one")
		}
		if id, _ := IdentityOf(s.PeerCertificates[0]); id.As("") != former {
			return fmt.Errorf("the lost fleet's certificate of %s does not open %s", id, name)
		}
		return cmp.Or(stillVouches(voucher), c.unrevoked(s))
	}
}
