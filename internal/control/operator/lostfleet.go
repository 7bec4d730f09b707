package operator

import (
	"context"
	"log/slog"
	"time"

	"requorum/internal/control/admin"
	"requorum/internal/core/fleet"
)

// recallTimeout is short, since a recovery may be waiting for the certificate.
const recallTimeout = time.Second

// rememberLostFleet leaves the store alone in a fleet that never had one.
func (o *Operator) rememberLostFleet(ctx context.Context) error {
	for r := range o.store.Each {
		if r.Predecessor != "" {
			return admin.Heir{Authority: o.Authority, Backups: o.backups, Store: o.store}.Remember(ctx)
		}
	}
	return nil
}

// lostFleetFor returns the one whose clients a cluster's members accept. If a rebuilt ledger lacks it, it asks the store.
func (o *Operator) lostFleetFor(ctx context.Context, c fleet.Cluster) *fleet.LostFleet {
	if c.Predecessor != "" && o.store.CachedSettings().LostFleet == nil {
		ctx, cancel := context.WithTimeout(ctx, recallTimeout)
		defer cancel()
		if err := o.rememberLostFleet(ctx); err != nil {
			slog.Warn("a member will not accept the lost fleet's clients", "cluster", c.Spec.Name, "error", err)
		}
	}
	return o.store.CachedSettings().LostFleet
}
