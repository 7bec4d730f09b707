package admin

import (
	"context"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/rpc"
)

const aboutLostFleet fleet.Subject = "lost fleet/"

// succeedFleet takes over that fleet's revocations, and then its clients.
func (s *Server) succeedFleet(ctx context.Context, lost fleet.LostFleet) (none rpc.None, _ error) {
	id, revoked, err := ledger.RevokedOf(ctx, s.Authority, s.Backups, lost)
	if err != nil {
		return none, err
	}
	// Each fleet is a subject of its own, so that no other's order makes this one leave its revocations out.
	order, err := s.order(doing(ctx, "accepted the clients' certificates of the lost fleet %s", id), aboutLostFleet+fleet.Subject(id))
	if err != nil {
		return none, err
	}
	if _, err := s.Store.CarryOnSettings(ctx, order, func(settings *fleet.Settings) (bool, error) {
		settings.AlsoRevoke(revoked)
		return true, nil
	}); err != nil {
		return none, err
	}
	if err := s.Store.AcceptLostFleet(ctx, order.Ticket, lost); err != nil {
		return none, err
	}
	return none, s.Store.ShareLostFleet(ctx)
}
