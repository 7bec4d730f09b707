package admin

import (
	"context"
	"slices"
	"time"

	"requorum/internal/control/leaselogs"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
)

// leaseLogsTimeout is short, since a person waits, and the source's database and the archive are yet to be read.
const leaseLogsTimeout = 5 * time.Second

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
	agentOf := func(id fleet.MachineID) string {
		if i := slices.IndexFunc(machines, func(m scheduling.Machine) bool { return m.ID == id }); i >= 0 {
			return machines[i].Agent
		}
		return ""
	}
	reading, cancel := context.WithTimeout(ctx, leaseLogsTimeout)
	defer cancel()
	read.After, read.Tail = look.Cut.Last, leaselogs.Read(reading, s.Agents, agentOf, read.UID, look.Cut.Tail, nil)
	read.Lost = leaselogs.Read(reading, s.Agents, agentOf, read.UID, look.Cut.Lost, nil)
	if block.Backup != nil {
		read.Volume = fleet.NewVolumeID(req.Cluster, 0) // only for an agent to be asked about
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
	leases, err := api.ReadLeases.Call(ctx, s.Agents, machine.Agent, read)
	leases.Unread = leases.Unread || leaselogs.Lacks(read.Tail, look.Cut.Tail) || leaselogs.Lacks(read.Lost, look.Cut.Lost)
	return leases, err
}
