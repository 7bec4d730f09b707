package agent

import (
	"context"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// tellReleases names the members' releases too, since a member outlives the agent that started it.
func (a *agent) tellReleases(context.Context, rpc.None) (api.Releases, error) {
	all := api.Releases{Own: fleet.NewestVersion, FleetVersion: a.policy.fleetVersion(), Programs: a.programs.now(), Members: map[fleet.VolumeID]*fleet.Version{}}
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, s := range a.slots {
		switch {
		case s.proc == nil:
		case s.proc.heard.IsZero():
			all.Members[id] = nil
		default:
			all.Members[id] = new(s.proc.state.Release)
		}
	}
	return all, nil
}
