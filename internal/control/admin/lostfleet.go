package admin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const aboutLostFleet fleet.Subject = "lost fleet"

func (s *Server) succeedFleet(ctx context.Context, lost fleet.LostFleet) (none rpc.None, _ error) {
	heir := Heir{s.Authority, s.Backups, s.Store}
	id, accept, err := heir.check(ctx, lost)
	if err != nil {
		return none, err
	}
	if _, err = s.updateSettings(doing(ctx, "accepted the clients' certificates of the lost fleet %s", id), func(settings *fleet.Settings) (bool, error) {
		accept(settings)
		return true, nil
	}, aboutLostFleet); err != nil {
		return none, err
	}
	return none, heir.Remember(ctx)
}

// Heir is a fleet that may accept a lost one's clients.
type Heir struct {
	Authority *pki.Authority
	Backups   *backup.Store
	Store     *ledger.Store
}

// check returns the change that takes over a lost fleet's revocations together with its clients.
func (h Heir) check(ctx context.Context, lost fleet.LostFleet) (_ fleet.ID, accept func(*fleet.Settings), _ error) {
	id, err := h.Authority.Succeeds(lost)
	if err != nil {
		return "", nil, fleet.Refuse(fleet.Invalid, "the lost fleet's authority does not vouch for this one's: %v", err)
	}
	if listed, err := h.Backups.ListsRevoked(ctx, id); err != nil {
		return "", nil, err
	} else if !listed {
		return "", nil, fleet.Refuse(fleet.Mismatch, "the store does not say which clients the lost fleet had revoked, so all would be let in. Leave out --authority, or if you know that it revoked none, make the file %s in the store", backup.RevokedKey(id))
	}
	theirs, err := h.Backups.RevokedClients(ctx, id)
	since, unread := h.Backups.RevokedClients(ctx, h.Authority.Fleet())
	if err := cmp.Or(err, unread); err != nil {
		return "", nil, fmt.Errorf("reading which certificates the lost fleet had revoked: %w", err)
	}
	return id, func(settings *fleet.Settings) {
		settings.LostFleet, settings.Revoked = &lost, slices.Compact(slices.Sorted(slices.Values(slices.Concat(settings.Revoked, theirs, since))))
	}, nil
}

// Remember gives the backup store the lost fleet that the ledger has, or gives it back to a ledger that was rebuilt without it.
func (h Heir) Remember(ctx context.Context) error {
	settings, err := h.Store.Settings(ctx)
	if err != nil {
		return err
	}
	text, err := h.Backups.LostFleet(ctx, h.Authority.Fleet())
	if err != nil {
		return err
	}
	stored, unsigned := h.Authority.Recall(text)
	if known := settings.LostFleet; known != nil {
		if bytes.Equal(known.Voucher, stored.Voucher) {
			return nil
		} else if text, err = h.Authority.Keep(*known); err != nil {
			return err
		}
		return h.Backups.PutLostFleet(ctx, h.Authority.Fleet(), text)
	}
	if _, ended := h.Authority.Succeeds(stored); unsigned != nil || ended != nil {
		return nil //nolint:nilerr // It then lets nobody in.
	}
	_, accept, err := h.check(ctx, stored)
	if err != nil {
		return err
	}
	if err := h.Store.UpdateSettings(ctx, func(settings *fleet.Settings) {
		if settings.LostFleet == nil {
			accept(settings)
		}
	}); err != nil {
		return err
	}
	return h.Store.Sync(ctx)
}
