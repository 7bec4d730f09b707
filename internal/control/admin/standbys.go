package admin

import (
	"context"

	"requorum/internal/core/fleet"
)

// These are for package standbys, which serves the calls about standby clusters.

const aboutStandby fleet.Subject = "standby"

// StandbyOrder returns the identity of a call about a standby's own record.
func (s *Server) StandbyOrder(ctx context.Context, deed string) (fleet.Order, error) {
	return s.order(doing(ctx, "%s", deed), aboutStandby)
}

// UpdateForStandby changes a cluster's record, as the order of whoever calls.
func (s *Server) UpdateForStandby(ctx context.Context, name fleet.ClusterName, deed string, change func(*fleet.Cluster) (bool, error)) error {
	return s.update(doing(ctx, "%s", deed), name, change, aboutStandby)
}

// SpecOfStandby is the source's, but for what names places in that fleet.
func SpecOfStandby(source fleet.Spec) fleet.Spec {
	source.Pool = ""
	return specLike(source, source.Name)
}

// MayOverride refuses as an override would in a copy of the fleet, or in a pause.
func (s *Server) MayOverride(ctx context.Context, c fleet.Cluster) error {
	if s.paused(c) {
		return fleet.Refuse(fleet.Busy, "%s is paused: resume it first", c.Spec.Name)
	}
	return s.checkClaimed(ctx)
}

// NewUID returns one for a cluster.
func NewUID() fleet.ClusterUID { return newUID() }
