package admin

import (
	"context"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// exposeCopy is for an open generation only. Its dispute ends with it, so the member may remember the word.
func (s *Server) exposeCopy(ctx context.Context, v fleet.VolumeID) (none rpc.None, _ error) {
	record, err := s.get(ctx, v.Cluster())
	if err != nil {
		return none, err
	}
	m := record.Member(v)
	if m == nil || record.Dispute == "" || record.Phase != fleet.Open {
		return none, fleet.Refuse(fleet.Mismatch, "%.80q is not a member of an open generation that is in dispute", v)
	}
	return api.NoteDispute.Call(ctx, s.Members, m.Address.Control, record.Identity(*m))
}

func (s *Server) showDissent(ctx context.Context, v fleet.VolumeID) ([]api.OldWrite, error) {
	record, err := s.get(ctx, v.Cluster())
	if err != nil {
		return nil, err
	}
	retired := record.Dissenter(v)
	if retired == nil {
		return nil, fleet.Refuse(fleet.NotFound, "%.80q is not a retired volume that differs from its cluster", v)
	}
	var world storage
	if world.volumes, err = s.Scheduler.Volumes(ctx); err != nil {
		return nil, err
	}
	if world.machines, err = s.Scheduler.Machines(ctx); err != nil {
		return nil, err
	}
	ref := message.VolumeRef{UID: record.UID, Volume: v}
	machine, err := s.reach(ctx, ref, world)
	if err != nil {
		return nil, err
	}
	return api.ShowOldWrites.Call(ctx, s.Agents, machine.Agent, api.OldWritesRequest{VolumeRef: ref, Revision: retired.Differs.At})
}
