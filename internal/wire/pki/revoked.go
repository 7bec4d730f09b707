package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

// Key is the role of no certificate. It names a public key, so that one of a cluster's clients can be revoked alone.
const Key Role = "key"

// KeyOf names a PKIX public key.
func KeyOf(publicKey []byte) Identity {
	sum := sha256.Sum256(publicKey)
	return Identity{Role: Key, Name: fmt.Sprintf("%x", sum[:16])}
}

// Revoked lists the identities that are shut out for good, as strings.
type Revoked []string

// Check refuses a verified certificate if its holder is revoked, or its key, or the agent that got it for a member.
func (r Revoked) Check(cert *x509.Certificate) error {
	id, err := IdentityOf(cert)
	if err != nil || len(r) == 0 {
		return nil // whoever asks for its identity refuses one that has none
	}
	for _, name := range []string{id.String(), KeyOf(cert.RawSubjectPublicKeyInfo).String(), cert.URIs[0].Query().Get(byParameter)} {
		if slices.Contains(r, name) {
			return fleet.Refuse(fleet.Denied, "%s was revoked", name)
		}
	}
	return nil
}

func (d Dir) revokedPath() string { return filepath.Join(string(d), "revoked") }

// Revoked reads whom the directory's holder must turn away.
func (d Dir) Revoked() (Revoked, error) {
	text, err := os.ReadFile(d.revokedPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' }), err
}

// Revoke adds to that list. Nothing leaves it, so a ledger that was rebuilt lets nobody back in here.
func (d Dir) Revoke(more Revoked) error {
	if len(more) == 0 {
		return nil
	}
	had, err := d.Revoked()
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(had, more))))
	if err != nil || len(all) == len(had) {
		return err
	}
	return durable.WriteFile(d.revokedPath(), []byte(strings.Join(all, "\n")+"\n"), 0o644)
}

// RevokeAs makes the directory's list that of another on the same machine.
func (d Dir) RevokeAs(other Dir) error {
	target, err := filepath.Abs(other.revokedPath())
	if was, _ := os.Readlink(d.revokedPath()); err != nil || was == target {
		return err
	}
	// A link to nothing would fail whatever copies the directory.
	list, err := os.OpenFile(target, os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(list.Close(), os.MkdirAll(string(d), 0o700), renameio.Symlink(target, d.revokedPath()))
}
