package admin

import (
	"context"
	"log/slog"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/wire/rpc"
)

// keep records a person's choice among copies that differ. It rests on a look begun after the request arrived.
func (s *Server) keep(ctx context.Context, req message.KeepRequest) (given fleet.Override, _ error) {
	if err := (message.OverrideRequest{Reason: req.Reason, RevokeLeases: req.RevokeLeases}).Check(); err != nil {
		return given, err
	}
	look, err := s.assessToRewind(ctx, req.Volume.Cluster())
	if err != nil {
		return given, err
	}
	req.Volume = look.Record.Resolve(req.Volume)
	err = s.update(doing(ctx, "chose the copy %s: %s", req.Volume, req.Reason), req.Volume.Cluster(), func(c *fleet.Cluster) (bool, error) {
		if c.Override != nil && c.Override.Keep == req.Volume {
			given = *c.Override // an earlier copy of this call got there
			return false, nil
		}
		if c.UID != look.Record.UID || c.Generation != look.Record.Generation {
			return false, fleet.Refuse(fleet.Mismatch, "%s has been recovered meanwhile", c.Spec.Name)
		}
		look.Record = *c
		choice, refusal := plan.Keep(look, req)
		if refusal != nil {
			return false, refusal
		}
		choice.By, choice.At = rpc.Caller(ctx).Name, time.Now().UTC()
		c.CloseForOverride(choice)
		given = choice
		return true, nil
	}, aboutSource)
	if err == nil {
		slog.Warn("a copy was chosen", "cluster", given.Cluster, "volume", given.Keep, "by", given.By, "reason", given.Reason)
	}
	return given, err
}
