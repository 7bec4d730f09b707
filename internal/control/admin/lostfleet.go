package admin

import (
	"context"
	"fmt"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/rpc"
)

const aboutLostFleet fleet.Subject = "lost fleet"

// succeedFleet takes over that fleet's revocations together with its clients.
func (s *Server) succeedFleet(ctx context.Context, lost fleet.LostFleet) (none rpc.None, _ error) {
	id, err := s.Authority.Succeeds(lost)
	if err != nil {
		return none, fleet.Refuse(fleet.Invalid, "the lost fleet's authority does not vouch for this one's: %v", err)
	}
	if listed, err := s.Backups.ListsRevoked(ctx, id); err != nil {
		return none, err
	} else if !listed {
		return none, fleet.Refuse(fleet.Mismatch, "the store does not say which clients the lost fleet had revoked, so all would be let in. Leave out --authority, or if you know that it revoked none, make the file %s in the store", backup.RevokedKey(id))
	}
	revoked, err := s.Backups.RevokedClients(ctx, id)
	if err != nil {
		return none, fmt.Errorf("reading which certificates the lost fleet had revoked: %w", err)
	}
	_, err = s.updateSettings(doing(ctx, "accepted the clients' certificates of the lost fleet %s", id), func(settings *fleet.Settings) (bool, error) {
		settings.LostFleet, settings.Revoked = &lost, slices.Compact(slices.Sorted(slices.Values(slices.Concat(settings.Revoked, revoked))))
		return true, nil
	}, aboutLostFleet)
	return none, err
}
