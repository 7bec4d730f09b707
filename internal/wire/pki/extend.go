package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// ExtendMember gives a member's certificate a new life, with the same key and names. That is of use only to
// whoever has the key, so the certificate itself is all the proof that is needed.
func (a *Authority) ExtendMember(present []byte, revoked Revoked) (Signed, error) {
	block, rest := pem.Decode(present)
	if block == nil {
		return Signed{}, fleet.Refuse(fleet.Invalid, "that is not a PEM certificate")
	}
	old, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return Signed{}, fleet.Refuse(fleet.Invalid, "%v", err)
	}
	id, err := IdentityOf(old)
	ours := slices.ContainsFunc(a.keys.Load().inForce(), func(issuer tls.Certificate) bool {
		return issuedBy(old, issuer.Leaf) && old.CheckSignatureFrom(issuer.Leaf) == nil
	})
	if err != nil || id.Role != Member || !ours || time.Now().After(old.NotAfter) {
		return Signed{}, fleet.Refuse(fleet.Denied, "that is not a valid certificate of one of this fleet's members")
	}
	if err := revoked.Check(old); err != nil {
		return Signed{}, err
	}
	same := *a
	same.predecessor = fleet.ClusterUID(old.URIs[0].Query().Get(predecessorParameter))
	if chain, _ := readCertificates(rest); same.predecessor != "" && len(chain) >= 2 { // the voucher and the lost authority
		same.chain = slices.Concat(certPEM(chain[0].Raw), certPEM(chain[1].Raw))
	}
	return same.Sign(old.RawSubjectPublicKeyInfo, id, HostsOf(old)...)
}
