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
	"sync"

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

// FetchedBy names all the clients' certificates that one of a fleet's admins has fetched, so that they can be revoked together.
// It has the form of a key's name, which every release checks, and which the backup store keeps for a lost site.
func FetchedBy(id fleet.ID, admin string) Identity {
	return KeyOf([]byte("fetched in " + string(id) + " by " + strings.ToLower(admin)))
}

// Revoked lists the identities that are shut out for good, as strings.
type Revoked []string

// ParseRevoked reads a list that has one to a line.
func ParseRevoked(text string) Revoked {
	return strings.FieldsFunc(text, func(r rune) bool { return r == '\n' })
}

// Has ignores letter case, since a person types the names.
func (r Revoked) Has(identity string) bool {
	return slices.ContainsFunc(r, func(revoked string) bool { return strings.EqualFold(revoked, identity) })
}

// With returns both lists as one, in order.
func (r Revoked) With(more Revoked) Revoked {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(r, more))))
}

// Check refuses a verified certificate if its holder is revoked, or its key, all that were fetched as it was, or its authority.
func (r Revoked) Check(cert *x509.Certificate) error {
	if len(r) == 0 {
		return nil
	}
	names := []string{KeyOf(cert.RawSubjectPublicKeyInfo).String()} // a tenant's own certificate has no other
	if id, err := IdentityOf(cert); err == nil {
		if r.Has(authorityKey(fleetOf(cert), cert.AuthorityKeyId).String()) {
			return fleet.Refuse(fleet.Denied, "%s", retired(id))
		}
		names = []string{id.String(), names[0], cert.URIs[0].Query().Get(byParameter)}
	}
	for _, name := range names {
		if r.Has(name) {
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
	return ParseRevoked(string(text)), err
}

func (d Dir) hasList() bool {
	_, err := os.Stat(d.revokedPath())
	return err == nil
}

// Revoke adds to that list. Nothing leaves it, so a ledger that was rebuilt lets nobody back in here.
func (d Dir) Revoke(more Revoked) error {
	had, err := d.Revoked()
	all := had.With(more)
	if err != nil || len(all) == len(had) && d.hasList() {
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

// shutOut is a process's own copy of the list, which neither a full disk nor a stopped ledger can take from it.
type shutOut struct {
	mu   sync.Mutex
	list Revoked
	// told is set once the process has been given a list, even an empty one.
	told bool
	// saving lets one caller at a time add to the file.
	saving sync.Mutex
	// ports has each running Expel's connections.
	ports sync.Map
}

func (s *shutOut) add(more Revoked, told bool) (grew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := len(s.list)
	s.list, s.told = s.list.With(more), s.told || told
	return len(s.list) > before
}

// Revoked returns whom this process turns away. It reads no file.
func (c *Credentials) Revoked() Revoked {
	c.shutOut.mu.Lock()
	defer c.shutOut.mu.Unlock()
	return c.shutOut.list
}

// KnowsRevoked reports whether this process, or an earlier one with its directory, has been given the list.
func (c *Credentials) KnowsRevoked() bool {
	c.shutOut.mu.Lock()
	told := c.shutOut.told
	c.shutOut.mu.Unlock()
	return told || c.Dir.hasList()
}

// TurnAway shuts more out at every port of this process, and has closed their connections when it returns.
func (c *Credentials) TurnAway(more Revoked) {
	if c.shutOut.add(more, true) {
		for port := range c.shutOut.ports.Range {
			c.expel(*port.(*connections))
		}
	}
}

// Revoke is TurnAway, and saves the list. An error means only that a restart would forget them.
func (c *Credentials) Revoke(more Revoked) error {
	c.TurnAway(more)
	c.shutOut.saving.Lock()
	defer c.shutOut.saving.Unlock()
	return c.Dir.Revoke(c.Revoked())
}

// readRevoked adds those in the file, which a member's agent writes.
func (c *Credentials) readRevoked() error {
	saved, err := c.Dir.Revoked()
	c.shutOut.add(saved, false)
	return err
}
