package pki

import (
	"crypto/x509"
	"encoding/pem"
	"time"

	"requorum/internal/core/fleet"
)

// ExtendMember gives a member's certificate a new life, with the same key and names. That is of use only to
// whoever has the key, so the certificate itself is all the proof that is needed.
func (a *Authority) ExtendMember(present []byte, revoked Revoked) (Signed, error) {
	block, chain := pem.Decode(present)
	if block == nil {
		return Signed{}, fleet.Refuse(fleet.Invalid, "that is not a PEM certificate")
	}
	old, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return Signed{}, fleet.Refuse(fleet.Invalid, "%v", err)
	}
	id, err := IdentityOf(old)
	if err != nil || id.Role != Member || old.CheckSignatureFrom(a.pair.Leaf) != nil || time.Now().After(old.NotAfter) {
		return Signed{}, fleet.Refuse(fleet.Denied, "that is not a valid certificate of one of this fleet's members")
	}
	if err := revoked.Check(old); err != nil {
		return Signed{}, err
	}
	same := *a
	same.predecessor, same.chain = fleet.ClusterUID(old.URIs[0].Query().Get(predecessorParameter)), chain
	return same.Sign(old.RawSubjectPublicKeyInfo, id, HostsOf(old)...)
}
