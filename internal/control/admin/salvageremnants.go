package admin

import (
	"context"
	"net/http"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// neededSources lists the unsound sources that may have been alone in holding a write which they did not pass on.
func neededSources(losses fleet.Losses, kept []keptVolume, mirrors []keptMirror) (sources []api.KeptVolume) {
	unread := countUnread(kept, mirrors)
	for _, loss := range losses {
		for _, v := range loss.Unsound {
			k := api.KeptVolume{Volume: v, Override: loss.Override, Source: true, Needed: true}
			if unread[loss.Override] > loss.Spare && !mirrored(k, mirrors) {
				k.Problem = fleet.Refuse(fleet.Damaged, "the override was built on it, and it was not sound")
				sources = append(sources, k)
			}
		}
	}
	return sources
}

func (s *Server) salvageRemnants(ctx context.Context, req api.RemnantsRequest, w http.ResponseWriter) error {
	find := s.findDamaged
	if req.Source {
		find = s.findSource
	}
	agent, read, err := find(ctx, req)
	if err != nil {
		return err
	}
	read.Remnants = &req
	lines, err := api.SalvageVolume.Open(ctx, s.Agents, agent, read)
	if err != nil {
		return err
	}
	defer lines.Close()
	return rpc.Relay(w, lines)
}

func (s *Server) findDamaged(ctx context.Context, req api.RemnantsRequest) (agent string, none api.SalvageRequest, _ error) {
	k, err := s.examineOne(ctx, req.Volume)
	if err != nil {
		return "", none, err
	} else if k.agent == "" {
		return "", none, k.Problem
	}
	return k.agent, k.request, nil
}

// findSource neither seals nor moves the volume, on which a member may run.
func (s *Server) findSource(ctx context.Context, req api.RemnantsRequest) (agent string, none api.SalvageRequest, _ error) {
	record, err := s.get(ctx, req.Volume.Cluster())
	if err != nil {
		return "", none, err
	}
	loss := slices.IndexFunc(record.Losses, func(l fleet.Loss) bool { return l.Override == req.Override && slices.Contains(l.Unsound, req.Volume) })
	if loss < 0 {
		return "", none, fleet.Refuse(fleet.NotFound, "%.80q is not an unsound source of generation %d", req.Volume, req.Override)
	}
	v, err := s.Scheduler.Volume(ctx, req.Volume)
	if err != nil {
		return "", none, err
	}
	machines, err := s.Scheduler.Machines(ctx)
	if err != nil {
		return "", none, err
	}
	i := slices.IndexFunc(machines, func(m scheduling.Machine) bool { return m.ID == v.Machine })
	if i < 0 {
		return "", none, fleet.Refuse(fleet.OutOfReach, "%s is on no machine", req.Volume)
	}
	return machines[i].Agent, api.SalvageRequest{Identity: fleet.Identity{UID: record.UID, Volume: req.Volume}, Loss: record.Losses[loss]}, nil
}
