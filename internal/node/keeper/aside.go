package keeper

import (
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/saves"
)

// asidePrefix begins the ID of each mirror that SetAside makes.
const asidePrefix = "tail-"

// SetAside makes a sealed mirror of the entries that a member's volume has past its commit, which tail gives as
// saves.WriteTail does. No record has that mirror, so the ledger lists it at the next review, and judges it like any other.
func (k *Keeper) SetAside(of fleet.Identity, d fleet.Disk, tail io.Reader) error {
	if slices.ContainsFunc(k.List(), func(t fleet.MirrorTestimony) bool {
		return strings.HasPrefix(string(t.ID), asidePrefix) && t.Of == of && t.Disk != nil && t.Disk.Log.Last == d.Log.Last
	}) {
		return nil
	}
	m := k.make(mirror.Ref{ID: fleet.MirrorID(asidePrefix + strings.ToLower(rand.Text())), Of: of})
	if err := m.fill(d, tail); err != nil {
		return errors.Join(err, k.delete(m))
	}
	return nil
}

func (m *kept) fill(d fleet.Disk, tail io.Reader) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.end()
	for save, err := range saves.ReadTail(tail, d.Commit, d.Log.Last) {
		if err != nil {
			return err
		}
		save.Hard = mirror.Hard{Term: save.Last().Term, Commit: d.Commit.Index}
		save.Config = &mirror.Config{At: d.Applied, Membership: d.Membership, Removed: d.Removed}
		save.Changes = slices.DeleteFunc(slices.Clone(d.Changes), func(c fleet.LoggedChange) bool { return c.Index > save.Last().Index })
		if err := m.append(m.salt.Encode(save), save); err != nil {
			return err
		}
	}
	return m.seal()
}
