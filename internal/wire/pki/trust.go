package pki

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

// Stage is how far a rotation has come. Each begins only when every part in reach has done the one before, so no part
// is ever shown a certificate that it can't yet check.
type Stage int

// The stages, in order.
const (
	// Announced has every part trust the new authority, which signs nothing yet.
	Announced Stage = iota + 1
	// Overlap has it sign for clients, people and gateways. Servers keep the old one, which every client trusts.
	Overlap
	// Switching has it sign for servers too.
	Switching
	// Leaving has the parts replace, a few at a time, the connections between them that old certificates opened.
	Leaving
	// Retired has the old one's certificates refused.
	Retired
)

// Trust is the public state of a fleet's last rotation. It is zero until the first. Each holder of a certificate keeps the
// latest that it has been told, and never goes back.
type Trust struct {
	// Rotation counts from one.
	Rotation int   `json:"rotation,omitzero"`
	Stage    Stage `json:"stage,omitzero"`
	// Old and New are the two anchors, in DER form.
	Old []byte `json:"old,omitzero"`
	New []byte `json:"new,omitzero"`
}

// After reports whether a fleet comes to this state later than to the other.
func (t Trust) After(other Trust) bool {
	return cmp.Or(cmp.Compare(t.Rotation, other.Rotation), cmp.Compare(t.Stage, other.Stage)) > 0
}

// UnderWay is true from when a rotation is announced until the old authority is retired.
func (t Trust) UnderWay() bool { return t.Rotation > 0 && t.Stage < Retired }

// newSigns reports whether the new authority signs for a holder that serves, or for one that only dials.
func (t Trust) newSigns(serves bool) bool {
	return t.Stage >= Switching || t.Stage == Overlap && !serves
}

// IsOld reports whether a certificate is from before the last rotation.
func (t Trust) IsOld(cert *x509.Certificate) bool {
	if t.Rotation == 0 {
		return false
	}
	anchor, err := x509.ParseCertificate(t.New)
	return err == nil && !issuedBy(cert, anchor)
}

// Concerns reports whether a certificate is of the fleet that has rotated.
func (t Trust) Concerns(cert *x509.Certificate) bool {
	anchor, err := x509.ParseCertificate(t.New)
	return err == nil && fleetOf(anchor) == fleetOf(cert)
}

// Replaces reports whether a certificate's holder should get one from the new authority now.
func (t Trust) Replaces(cert *x509.Certificate) bool {
	return t.newSigns(len(HostsOf(cert)) > 0) && t.IsOld(cert)
}

// refuses reports whether a certificate is from neither of the authorities that are in force.
func (t Trust) refuses(cert *x509.Certificate) bool {
	if !t.IsOld(cert) {
		return false
	}
	old, err := x509.ParseCertificate(t.Old)
	return t.Stage == Retired || err == nil && !issuedBy(cert, old)
}

// Retirement is what revokes every certificate of the old authority.
func (t Trust) Retirement() Identity {
	old, err := x509.ParseCertificate(t.Old)
	if err != nil {
		return Identity{}
	}
	return authorityKey(fleetOf(old), old.SubjectKeyId)
}

// authorityKey names an authority among the revoked. It has the form of a key's name, so the machines keep it
// through a rebuild of the ledger, and the backup store for a lost site.
func authorityKey(id fleet.ID, keyID []byte) Identity {
	return KeyOf(fmt.Appendf(nil, "the authority %x of %s", keyID, id))
}

// anchors is the text of ca.pem.
func (t Trust) anchors() []byte {
	if t.Stage == Retired {
		return certPEM(t.New)
	}
	return slices.Concat(certPEM(t.New), certPEM(t.Old))
}

func (d Dir) trustPath() string { return filepath.Join(string(d), "trust.json") }

// Trust returns what the directory's holder has been told. If that can't be read it is zero, and ca.pem alone counts.
func (d Dir) Trust() (t Trust) {
	if text, err := os.ReadFile(d.trustPath()); err != nil || json.Unmarshal(text, &t) != nil {
		return Trust{}
	}
	return t
}

// Follows reports whether the directory has a state or a later one, and any certificate that the state asks for.
func (d Dir) Follows(t Trust) bool {
	pair, err := d.readPair()
	return !t.After(d.Trust()) && (err != nil || !t.Replaces(pair.Leaf))
}

// learning keeps a slow writer from putting an earlier state back.
var learning sync.Mutex

// Learn keeps a state that an operator has told of, unless the directory has a later one.
func (d Dir) Learn(t Trust) error {
	if t.Rotation == 0 || !t.After(d.Trust()) {
		return nil
	}
	learning.Lock()
	defer learning.Unlock()
	if !t.After(d.Trust()) {
		return nil
	}
	text, err := json.Marshal(t)
	if err := errors.Join(err, os.MkdirAll(string(d), 0o700)); err != nil {
		return err
	}
	if err := durable.WriteFile(d.CA(), t.anchors(), 0o644); err != nil {
		return err
	}
	return durable.WriteFile(d.trustPath(), text, 0o644)
}

// trusted is a Trust, ready for handshakes.
type trusted struct {
	Trust
	text []byte
	// servers has the anchors of those whom the holder may dial, and callers of those who may dial it.
	servers, callers *x509.CertPool
}

// trusted reads the file at each handshake, so that a member follows what its agent writes.
func (c *Credentials) trusted() *trusted {
	text, err := os.ReadFile(c.Dir.trustPath())
	for {
		was, next := c.trust.Load(), &trusted{text: text, servers: x509.NewCertPool(), callers: x509.NewCertPool()}
		if err != nil || bytes.Equal(text, was.text) || json.Unmarshal(text, &next.Trust) != nil || !next.After(was.Trust) {
			return was
		}
		next.servers.AppendCertsFromPEM(next.anchors())
		next.callers.AppendCertsFromPEM(next.anchors())
		if next.Stage == Retired {
			c.shutOut.add(Revoked{next.Retirement().String()}, false)
			if c.Identity.Role == Operator { // it lets a latecomer shake hands, to tell it what to do
				next.callers.AppendCertsFromPEM(certPEM(next.Old))
			}
		}
		if c.trust.CompareAndSwap(was, next) {
			return next
		}
	}
}

// Trust returns what this process goes by.
func (c *Credentials) Trust() Trust { return c.trusted().Trust }

// retired tells the holder of a certificate that its authority has been retired, and what to do.
func retired(id Identity) string {
	advice := "have whoever holds the new one run `requorum credentials " + id.Name + " --role " + string(id.Role) + " --out DIR`"
	switch id.Role {
	case Agent, Platform:
		advice = "run `requorum join` there again with a new token, which keeps the volumes, and restart it"
	case Operator:
		advice = "stop it, and make its directory anew with `requorum operators replace " + id.Name + "`"
	case Member:
		advice = "run `requorum join` on its machine again"
	case Tenant:
		advice = "give the client new files from `requorum env`"
	case Joining:
		advice = "get another token with `requorum token`"
	case KeyHolder:
		advice = "copy the directory authority from an operator"
	}
	return fmt.Sprintf("the certificate of %s is from an authority that the fleet has retired: %s", id, advice)
}
