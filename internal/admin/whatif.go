package admin

import (
	"context"
	"fmt"
	"slices"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

func (s *Server) whatIf(ctx context.Context, req api.WhatIfRequest) (api.Forecast, error) {
	view, err := s.overview()
	if err != nil {
		return api.Forecast{}, err
	}
	volumes, err := s.Scheduler.Volumes(ctx)
	if err != nil {
		return api.Forecast{}, fmt.Errorf("asking the scheduler for its volumes: %w", err)
	}
	return foresee(req, s.records(), view.Machines, volumes, s.Store.CachedSettings().Drained)
}

// foresee counts voters and volumes by where they are. It takes every volume in reach to be sound.
func foresee(req api.WhatIfRequest, records []fleet.Cluster, machines []api.MachineView, volumes []orchestrator.Volume, drained []fleet.MachineID) (api.Forecast, error) {
	none := []fleet.ClusterName{}
	f := api.Forecast{Degraded: none, Recover: none, Blocked: none}
	named, lost, alive, zoneLives := map[string]bool{}, map[fleet.MachineID]bool{}, map[fleet.MachineID]bool{}, map[string]bool{}
	for _, m := range machines {
		for _, place := range req.Lose {
			if (orchestrator.Machine{ID: m.ID, Zone: m.Zone, Rack: m.Rack}).In(place) {
				named[place], lost[m.ID] = true, true
			}
		}
		if lost[m.ID] || m.Silent {
			continue
		}
		alive[m.ID], zoneLives[m.Zone] = true, true
		if !slices.Contains(drained, m.ID) {
			f.Room += m.Capacity - m.Volumes
		}
	}
	for _, place := range req.Lose {
		if !named[place] {
			return api.Forecast{}, fleet.Refuse(fleet.NotFound, "this fleet has no zone, rack or machine named %.80q", place)
		}
	}
	f.Machines = len(lost)
	byID := map[fleet.VolumeID]orchestrator.Volume{}
	for _, v := range volumes {
		byID[v.ID] = v
	}
	for _, c := range records {
		if c.Opened == 0 || c.Deleting {
			continue
		}
		var voters, running, inReach int
		for _, m := range c.Members {
			if m.Role != fleet.Voter {
				continue
			}
			voters++
			v := byID[m.Volume]
			if v.Status != orchestrator.Available {
				continue
			}
			if alive[v.Machine] {
				running++
			}
			if (v.Zone == "" || zoneLives[v.Zone]) && (!req.WithVolumes || !lost[v.Machine]) {
				inReach++
			}
		}
		f.RoomNeeded += voters - running
		switch majority := fleet.Majority(voters); {
		case running == voters:
			f.Unaffected++
		case running >= majority:
			f.Degraded = append(f.Degraded, c.Spec.Name)
		case inReach >= majority:
			f.Recover = append(f.Recover, c.Spec.Name)
		default:
			f.Blocked = append(f.Blocked, c.Spec.Name)
		}
	}
	return f, nil
}
