// Package access is how a person or a tool reaches a fleet: the addresses and credentials that
// --dir holds, and a client that finds a live operator.
package access

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const formatVersion = 1

// directory is the part of --dir that this package owns.
type directory string

func within(dir string) (directory, error) {
	path, err := filepath.Abs(filepath.Join(dir, "access"))
	return directory(path), err
}

func (d directory) addresses() string { return filepath.Join(string(d), "operators.json") }

func (d directory) person(role pki.Role) pki.Dir {
	return pki.Dir(filepath.Join(string(d), string(role)))
}

func (d directory) tenant(name fleet.ClusterName) pki.Dir {
	return pki.Dir(filepath.Join(string(d), "tenants", string(name)))
}

type addresses struct {
	Version   int      `json:"version"`
	Operators []string `json:"operators"`
	// First has the first address of each of those that has moved, which remains its name.
	First map[string]string `json:"first,omitempty"`
}

// Write gives dir the operators' host:port addresses, and admin and viewer credentials in a
// person's name. Writing again renews the certificates and keeps the keys.
func Write(dir string, operators []string, authority *pki.Authority, person string) error {
	return WriteRoles(dir, operators, authority, person, pki.Admin, pki.Viewer)
}

// WriteRoles is Write with only some of the person's credentials.
func WriteRoles(dir string, operators []string, authority *pki.Authority, person string, roles ...pki.Role) error {
	d, err := within(dir)
	if err != nil {
		return err
	}
	for _, role := range roles {
		if err := authority.Issue(d.person(role), pki.Identity{Role: role, Name: person}); err != nil {
			return err
		}
	}
	return d.writeOperators(operators, nil)
}

// Grant makes out a directory that reaches the same fleet as dir, with one person's credentials and
// no others. It returns where they are.
func Grant(dir, out, authorityDir string, id pki.Identity) (pki.Dir, error) {
	from, err := within(dir)
	if err != nil {
		return "", err
	}
	operators, err := from.readOperators()
	if err != nil {
		return "", err
	}
	authority, err := pki.LoadAuthority(authorityDir)
	if errors.Is(err, os.ErrNotExist) {
		return "", fleet.Refuse(fleet.NotFound, "%s holds no certificate authority: name its directory with --authority", authorityDir)
	}
	if err != nil {
		return "", err
	}
	for _, role := range []pki.Role{pki.Admin, pki.Provisioner, pki.Viewer} { // a spare copy of the authority may be from before a rotation
		if trust := from.person(role).Trust(); err == nil {
			err = authority.CatchUp(trust)
		}
	}
	if err != nil {
		return "", err
	}
	to, err := within(out)
	if err != nil {
		return "", err
	}
	if err := authority.Issue(to.person(id.Role), id); err != nil {
		return "", err
	}
	moves := from.moves()
	return to.person(id.Role), errors.Join(to.writeOperators(operators, moves), moves.Teach(to.person(id.Role)), from.plans().Plan(pki.Dir(to)))
}

// writeOperators takes their first addresses, and lists their present ones, for callers of the API.
func (d directory) writeOperators(operators []string, moves rpc.Moves) error {
	stored := addresses{Version: formatVersion, First: map[string]string{}}
	for _, first := range operators {
		present := moves.Follow(first)
		if slices.ContainsFunc(operators, func(other string) bool { return other != first && moves.Follow(other) == present }) {
			present = first // a move has yet to be learned, and no name must be lost meanwhile
		}
		stored.Operators = append(stored.Operators, present)
		if present != first {
			stored.First[present] = first
		}
	}
	text, err := json.MarshalIndent(stored, "", "  ")
	if err != nil {
		return err
	}
	if had, _ := os.ReadFile(d.addresses()); bytes.Equal(bytes.TrimSpace(had), text) {
		return nil
	}
	return durable.WriteFile(d.addresses(), append(text, '\n'), 0o644)
}

// readOperators returns their first addresses.
func (d directory) readOperators() ([]string, error) {
	text, err := os.ReadFile(d.addresses())
	if errors.Is(err, os.ErrNotExist) {
		return nil, fleet.Refuse(fleet.NotFound, "%s holds no fleet: start one with `requorum up`, or name one with --dir", filepath.Dir(string(d)))
	}
	if err != nil {
		return nil, err
	}
	var stored addresses
	if err := json.Unmarshal(text, &stored); err != nil {
		return nil, fmt.Errorf("%s: %w", d.addresses(), err)
	}
	if stored.Version != formatVersion {
		return nil, fmt.Errorf("%s has format %d, and this requorum reads format %d", d.addresses(), stored.Version, formatVersion)
	}
	if len(stored.Operators) == 0 {
		return nil, fmt.Errorf("%s names no operator", d.addresses())
	}
	for i, present := range stored.Operators {
		stored.Operators[i] = cmp.Or(stored.First[present], present)
	}
	return stored.Operators, nil
}
