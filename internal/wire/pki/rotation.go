package pki

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

// An authority's directory keeps its first issuer for good, in key.pem and cert.pem. All later ones and the stage of the
// last rotation are in one more file, so each step is a single write. The ledger has none of it, and can't take it back.

// KeyHolder is the role in which whoever has the authority's key rotates it. No operator gives a certificate for it.
const KeyHolder Role = "keyholder"

// Rotations is the path of that file.
func (d Dir) Rotations() string { return filepath.Join(string(d), "rotations.json") }

// Rotations has private keys. It goes only to operators.
type Rotations struct {
	Successors []Successor `json:"successors"`
	Stage      Stage       `json:"stage"`
}

// Successor is an issuer that a rotation brought in.
type Successor struct {
	Issuer
	// Bridge is its anchor as signed by the issuer before, in DER form. Servers show it, since many clients read
	// their own certificate for each connection, but ca.pem only when they start.
	Bridge []byte `json:"bridge"`
}

// keyring is an authority's directory as parsed. It is never changed.
type keyring struct {
	Rotations
	// issuers has the first too. The chain of each is what servers show after their own certificates.
	issuers []tls.Certificate
	// ciphers has those of each purpose, once they have been made.
	ciphers sync.Map
}

// keys is shared by an Authority's copies.
type keys struct {
	changing sync.Mutex
	atomic.Pointer[keyring]
}

func newKeyring(first tls.Certificate, r Rotations) (*keyring, error) {
	if len(r.Successors) > 0 && (r.Stage < Announced || r.Stage > Retired) {
		return nil, fmt.Errorf("a rotation has no stage %d", r.Stage)
	}
	k := &keyring{Rotations: r, issuers: []tls.Certificate{first}}
	for _, s := range r.Successors {
		pair, err := tls.X509KeyPair(s.Cert, s.Key)
		if err != nil {
			return nil, err
		} else if fleetOf(pair.Leaf) != fleetOf(first.Leaf) {
			return nil, errors.New("the rotations are another fleet's")
		}
		pair.Certificate = append(pair.Certificate, s.Bridge)
		k.issuers = append(k.issuers, pair)
	}
	return k, nil
}

func (d Dir) readKeyring() (*keyring, error) {
	first, err := tls.LoadX509KeyPair(d.Cert(), d.Key())
	if err != nil {
		return nil, err
	}
	var r Rotations
	if text, err := os.ReadFile(d.Rotations()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if err == nil {
		if err := json.Unmarshal(text, &r); err != nil {
			return nil, fmt.Errorf("%s: %w", d.Rotations(), err)
		}
	}
	return newKeyring(first, r)
}

func (k *keyring) trust() Trust {
	n := len(k.Successors)
	if n == 0 {
		return Trust{}
	}
	return Trust{Rotation: n, Stage: k.Stage, Old: k.issuers[n-1].Leaf.Raw, New: k.issuers[n].Leaf.Raw}
}

// signer returns the issuer for a holder that serves, or for one that only dials.
func (k *keyring) signer(serves bool) tls.Certificate {
	if t := k.trust(); t.Rotation > 0 && !t.newSigns(serves) {
		return k.issuers[t.Rotation-1]
	}
	return k.issuers[len(k.issuers)-1]
}

// inForce returns the issuers that have not been retired, the oldest first.
func (k *keyring) inForce() []tls.Certificate {
	if k.trust().UnderWay() {
		return k.issuers[len(k.issuers)-2:]
	}
	return k.issuers[len(k.issuers)-1:]
}

// Trust is what the holders of its certificates should go by. With no authority, nothing has been rotated.
func (a *Authority) Trust() Trust {
	if a == nil {
		return Trust{}
	}
	return a.keys.Load().trust()
}

// Rotations returns its state, with the keys.
func (a *Authority) Rotations() Rotations { return a.keys.Load().Rotations }

// Anchors is the text of ca.pem for a certificate that it signs now.
func (a *Authority) Anchors() []byte { return a.keys.Load().anchors() }

func (k *keyring) anchors() []byte {
	if t := k.trust(); t.Rotation > 0 {
		return t.anchors()
	}
	return certPEM(k.issuers[0].Leaf.Raw)
}

// Knows reports whether an intermediate's key is, or ever was, one of the fleet's.
func (a *Authority) Knows(i Intermediate) bool {
	return i.key != nil && slices.ContainsFunc(a.keys.Load().issuers, i.is)
}

// IsNewest reports whether an intermediate's key is the last that was brought in.
func (a *Authority) IsNewest(i Intermediate) bool {
	issuers := a.keys.Load().issuers
	return i.key != nil && i.is(issuers[len(issuers)-1])
}

func (i Intermediate) is(issuer tls.Certificate) bool {
	return bytes.Equal(i.chain[0].RawSubjectPublicKeyInfo, issuer.Leaf.RawSubjectPublicKeyInfo)
}

// Next returns the state in which a successor is announced. It changes nothing.
func (a *Authority) Next(i Intermediate) (none Rotations, _ error) {
	k := a.keys.Load()
	if k.trust().UnderWay() {
		return none, fleet.Refuse(fleet.Busy, "a rotation to another authority is under way: end it with `requorum authority retire` first")
	} else if a.Knows(i) {
		return none, fleet.Refuse(fleet.Duplicate, "this fleet has had that key before, and a rotation needs a new one")
	}
	made, err := i.issuerFor(a.Fleet())
	if err != nil {
		return none, err
	}
	certs, err := readCertificates(made.Cert)
	if err != nil {
		return none, err
	}
	anchor, last := certs[0], k.issuers[len(k.issuers)-1]
	if slices.ContainsFunc(k.issuers, func(had tls.Certificate) bool { return bytes.Equal(had.Leaf.SubjectKeyId, anchor.SubjectKeyId) }) {
		return none, fleet.Refuse(fleet.Duplicate, "the certificate has the subject key identifier of an earlier authority of this fleet, so their certificates could not be told apart")
	}
	anchor.SerialNumber, anchor.SignatureAlgorithm, anchor.AuthorityKeyId = nil, x509.UnknownSignatureAlgorithm, last.Leaf.SubjectKeyId
	bridge, err := x509.CreateCertificate(rand.Reader, anchor, last.Leaf, anchor.PublicKey, last.PrivateKey.(crypto.Signer))
	return Rotations{Successors: append(slices.Clone(k.Successors), Successor{made, bridge}), Stage: Announced}, err
}

// Adopt saves a later state of the same history, and reports whether it was later. It refuses one that has other successors.
func (a *Authority) Adopt(r Rotations) (later bool, _ error) {
	a.keys.changing.Lock()
	defer a.keys.changing.Unlock()
	was := a.keys.Load()
	next, err := newKeyring(was.issuers[0], r)
	if err != nil {
		return false, fleet.Refuse(fleet.Invalid, "%v", err)
	}
	for i := range min(len(was.issuers), len(next.issuers)) {
		if !was.issuers[i].Leaf.Equal(next.issuers[i].Leaf) {
			return false, errOtherHistory
		}
	}
	if !next.trust().After(was.trust()) {
		return false, nil
	}
	text, err := json.Marshal(r)
	if err == nil {
		err = durable.WriteFile(a.dir.Rotations(), text, 0o600)
	}
	if err == nil {
		a.keys.Store(next)
	}
	return err == nil, err
}

var errOtherHistory = fleet.Refuse(fleet.Mismatch, "the fleet's authority has been rotated from another copy of its directory, so this one is out of date: give it the file authority/rotations.json from an operator's directory")

// Advance takes the last rotation to a stage, unless it has passed that.
func (a *Authority) Advance(to Stage) error {
	_, err := a.Adopt(Rotations{Successors: a.Rotations().Successors, Stage: to})
	return err
}

// CatchUp takes the stage that the fleet has reached. It refuses if the directory lacks the fleet's newest key.
func (a *Authority) CatchUp(fleets Trust) error {
	k := a.keys.Load()
	switch {
	case fleets.Rotation == 0:
		return nil
	case fleets.Rotation >= len(k.issuers) || !bytes.Equal(k.issuers[fleets.Rotation].Leaf.Raw, fleets.New):
		return errOtherHistory
	}
	_, err := a.Adopt(Rotations{Successors: k.Successors[:fleets.Rotation], Stage: fleets.Stage})
	return err
}

// Description is what a person knows an issuer by.
type Description struct {
	Subject string `json:"subject"`
	// KeyID is the subject key identifier, which its certificates name as their authority's.
	KeyID string `json:"keyId"`
	// IssuedBy is set for a company's intermediate.
	IssuedBy string    `json:"issuedBy,omitzero"`
	Ends     time.Time `json:"ends"`
}

// InForce describes the issuers that have not been retired, the oldest first.
func (a *Authority) InForce() (all []Description) {
	for _, issuer := range a.keys.Load().inForce() {
		d := Description{Subject: issuer.Leaf.Subject.String(), KeyID: fmt.Sprintf("%x", issuer.Leaf.SubjectKeyId), Ends: issuer.Leaf.NotAfter}
		if len(issuer.Certificate) > 1 {
			// A bridge names the fleet, and a company's certificate does not.
			if shown, err := x509.ParseCertificate(issuer.Certificate[1]); err == nil && fleetOf(shown) != a.Fleet() {
				d.IssuedBy, d.Ends = shown.Issuer.String(), shown.NotAfter
			}
		}
		all = append(all, d)
	}
	return all
}
