package kubernetes

import (
	"context"
	"os"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// give puts an override to the fleet once, in its author's name. One that is refused stays refused:
// it must not wait for a later outage.
func (c *Controller) give(ctx context.Context, o *DataLossOverride) error {
	if o.Status.Outcome != "" {
		return nil
	}
	next := *o
	if o.Status.Message == "" { // that change of its status brings it back
		before, err := c.precedent(ctx, o)
		next.Status.Message = before
		if err != nil {
			return err
		}
		return c.kube.Status().Update(ctx, &next)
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
	if seconds := o.Spec.RevokeLeasesSeconds; seconds != nil {
		request.RevokeLeases = new(time.Duration(*seconds) * time.Second)
	}
	_, refusal := access.Change(ctx, author, api.GiveOverride, request)
	if refusal != nil && fleet.ReasonOf(refusal) == "" {
		return refusal
	}
	next.Status.Outcome, next.Status.Message = "Accepted", "The fleet has recorded it."
	if refusal != nil {
		// An earlier try may have been carried out before its answer was written down.
		now, err := c.precedent(ctx, o)
		if err != nil {
			return err
		}
		if now == o.Status.Message || now == noPrecedent {
			next.Status.Outcome, next.Status.Message = "Refused", refusal.Error()
		}
	}
	if err := c.kube.Status().Update(ctx, &next); err != nil {
		return err
	}
	c.tell(o, true, next.Status.Outcome, next.Status.Message)
	return nil
}

const noPrecedent = "It is being put to the fleet."

// precedent names the fleet's last record of the same decision by the same author. It is written down before
// the first try, so that such a record is not taken for this object's.
func (c *Controller) precedent(ctx context.Context, o *DataLossOverride) (string, error) {
	given, err := access.Read(ctx, c.fleet, api.ListOverrides, rpc.None{})
	for _, g := range slices.Backward(given) {
		if string(g.Cluster) == o.Spec.Cluster && g.Plan == o.Spec.Plan && g.By == o.Spec.Author {
			return "It is being put to the fleet, which has one like it from " + g.At.UTC().Format(time.RFC3339Nano), err
		}
	}
	return noPrecedent, err
}
