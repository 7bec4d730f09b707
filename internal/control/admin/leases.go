package admin

import (
	"context"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
)

// listLeases has an agent read what a plan's override would rebuild from: the source's own, or any for a backup.
func (s *Server) listLeases(ctx context.Context, req api.LeasesRequest) (none fleet.TenantLeases, _ error) {
	if err := message.CheckRevokeLeases(req.UpTo); err != nil {
		return none, err
	}
	look, err := s.assess(ctx, req.Cluster)
	if err != nil {
		return none, err
	}
	block := look.Block
	if block == nil || block.Plan != req.Plan || block.Source == "" && block.Backup == nil {
		return none, fleet.Refuse(fleet.Mismatch, "%.80q is not a plan that %s can be rebuilt by now", req.Plan, req.Cluster)
	}
	machines, err := s.Scheduler.Machines(ctx)
	if err != nil {
		return none, err
	}
	read := api.ReadLeasesRequest{VolumeRef: message.VolumeRef{UID: look.Record.UID, Volume: block.Source}, Backup: block.Backup, UpTo: req.UpTo}
	if block.Backup != nil {
		read.Volume = look.Volumes[0].Volume // only for an agent to be asked about
	} else {
		source, err := s.Scheduler.Volume(ctx, block.Source) // it may be no member's
		if err != nil {
			return none, err
		}
		machines = slices.DeleteFunc(slices.Clone(machines), func(m scheduling.Machine) bool { return m.ID != source.Machine })
	}
	machine, found := s.firstToAnswer(ctx, machines, read.VolumeRef)
	if !found {
		return none, fleet.Refuse(fleet.OutOfReach, "no agent that could read them answers")
	}
	return api.ReadLeases.Call(ctx, s.Agents, machine.Agent, read)
}
