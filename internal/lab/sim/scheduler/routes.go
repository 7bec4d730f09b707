package scheduler

import (
	"context"
	"fmt"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
)

// routesWait bounds a gateway's wait for a change.
const routesWait = 20 * time.Second

// routes is where each cluster's members are placed, for the gateways.
type routes struct {
	clusters map[fleet.ClusterName]*route
	changed  chan struct{} // closed and replaced at each change
}

type route struct {
	members map[fleet.VolumeID]routed
	version uint64
}

type routed struct {
	address fleet.Address
	zone    fleet.Zone
}

func (r *route) to(cluster fleet.ClusterName, listen string) orchestrator.Route {
	whole := orchestrator.Route{Cluster: cluster, Listen: listen}
	for _, m := range r.members {
		whole.Members, whole.Zones = append(whole.Members, m.address), append(whole.Zones, m.zone)
	}
	return whole
}

func (s *scheduler) route(v scheduling.Volume) {
	cluster := v.ID.Cluster()
	var known fleet.Address
	if r := s.routes.clusters[cluster]; r != nil {
		known = r.members[v.ID].address
	}
	switch v.Address {
	case known:
	case fleet.Address{}:
		delete(s.reroute(cluster).members, v.ID)
	default:
		s.reroute(cluster).members[v.ID] = routed{v.Address, fleet.Zone(s.machines[v.Machine].Zone)}
	}
}

// reroute returns a cluster's route, marked as changed.
func (s *scheduler) reroute(cluster fleet.ClusterName) *route {
	r := s.routes.clusters[cluster]
	if r == nil {
		r = &route{members: map[fleet.VolumeID]routed{}}
		s.routes.clusters[cluster] = r
	}
	r.version = s.next()
	close(s.routes.changed)
	s.routes.changed = make(chan struct{})
	return r
}

// share deals the n'th endpoint to a gateway, and returns its address there.
func (s *scheduler) share(n int) (gateway int, addr string) {
	gateway = n % len(s.Gateways)
	return gateway, s.Gateways[gateway].At(n / len(s.Gateways))
}

func (s *scheduler) endpoint(_ context.Context, cluster fleet.ClusterName) (string, error) {
	if err := api.CheckName(cluster); err != nil {
		return "", err
	}
	s.mu.Lock()
	n, known := s.journal.endpoints[cluster]
	if !known {
		n = s.journal.nextEndpoint
		if n >= len(s.Gateways)*s.Gateways[0].Ports {
			s.mu.Unlock()
			return "", fmt.Errorf("the gateways have no address left for %s: all %d are taken", cluster, n)
		}
		s.journal.endpoints[cluster], s.journal.nextEndpoint = n, n+1
		s.reroute(cluster)
	}
	s.mu.Unlock()
	_, addr := s.share(n)
	return addr, s.journal.saveEndpoint(cluster)
}

func (s *scheduler) routesAfter(ctx context.Context, req orchestrator.RoutesRequest) (orchestrator.RoutesReply, error) {
	ctx, cancel := context.WithTimeout(ctx, routesWait)
	defer cancel()
	s.mu.Lock()
	reply, changed := orchestrator.RoutesReply{Version: s.version}, s.routes.changed
	for cluster, n := range s.journal.endpoints {
		if r := s.routes.clusters[cluster]; r.version > req.After {
			if gateway, addr := s.share(n); gateway == req.Gateway {
				reply.Routes = append(reply.Routes, r.to(cluster, addr))
			}
		}
	}
	s.mu.Unlock()
	if len(reply.Routes) == 0 { // the gateway asks again, at its own pace, when there may be news
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return reply, nil
}
