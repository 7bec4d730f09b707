package kubernetes

import (
	"context"
	"os"
	"slices"

	"requorum/internal/cli/access"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// give puts an override to the fleet once, in its author's name. One that is refused stays refused:
// it must not wait for a later outage.
func (c *Controller) give(ctx context.Context, o *DataLossOverride) error {
	if o.Status.Outcome != "" {
		return nil
	}
	dir, err := os.MkdirTemp("", "requorum-override")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := access.Write(dir, c.operators, c.authority, o.Spec.Author); err != nil {
		return err
	}
	author, err := access.Open(dir)
	if err != nil {
		return err
	}
	defer author.Close()
	request := message.OverrideRequest{Cluster: fleet.ClusterName(o.Spec.Cluster), Plan: o.Spec.Plan, Reason: o.Spec.Reason, ConfirmedStopped: o.Spec.ConfirmedStopped}
	_, refusal := access.Change(ctx, author, api.GiveOverride, request)
	if refusal != nil && fleet.ReasonOf(refusal) == "" {
		return refusal
	}
	next := *o
	next.Status.Outcome, next.Status.Message = "Accepted", "The fleet has recorded it."
	if refusal != nil {
		// An earlier try may have been carried out before its answer was written down.
		given, err := access.Read(ctx, author, api.ListOverrides, rpc.None{})
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(given, func(g fleet.Override) bool {
			return g.Cluster == request.Cluster && g.Plan == request.Plan && g.By == o.Spec.Author
		}) {
			next.Status.Outcome, next.Status.Message = "Refused", refusal.Error()
		}
	}
	if err := c.overrides.update(ctx, &next, "status"); err != nil {
		return err
	}
	c.tell(ctx, o.TypeMeta, o.ObjectMeta, true, next.Status.Outcome, next.Status.Message)
	return nil
}
