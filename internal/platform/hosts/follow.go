package hosts

import (
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/platform/orchestrator"
)

// Follower gets a gateway its routes. It keeps the last on the site's disk, so that a gateway can
// start while no operator answers.
type Follower struct {
	client    *http.Client
	operators []string
	bind      string
	path      string
	asking    int
	started   bool
	// known are the last routes.
	known []Route
}

// NewFollower returns the follower of a site's gateway.
func NewFollower(s Site, p Part, client *http.Client) *Follower {
	return &Follower{client: client, operators: p.Operators, bind: p.Gateway.Bind, path: filepath.Join(string(s), "routes.json"), asking: rand.N(len(p.Operators))}
}

// Routes is a gateway.Config.Routes. After a failure it asks the next operator.
func (f *Follower) Routes(ctx context.Context, after uint64) (orchestrator.RoutesReply, error) {
	var routes Routes
	if !f.started {
		f.started = true
		if text, err := os.ReadFile(f.path); err == nil && json.Unmarshal(text, &routes) == nil {
			f.known = routes.Clusters
			return f.reply(routes), nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, routesPoll+silentAfter)
	defer cancel()
	routes, err := GetRoutes.Call(ctx, f.client, f.operators[f.asking], after)
	if lost := f.lostFrom(routes); err == nil && routes.Tag != after && len(lost) > 0 {
		if _, err = putBackPorts.Call(ctx, f.client, f.operators[f.asking], lost); err == nil {
			return orchestrator.RoutesReply{Version: after}, nil // the next routes have them
		}
	}
	if err != nil {
		f.asking = (f.asking + 1) % len(f.operators)
		return orchestrator.RoutesReply{}, err
	}
	if routes.Tag != after {
		f.known = routes.Clusters
		text, _ := json.Marshal(routes) // it has only strings and numbers
		if err := durable.WriteFile(f.path, text, 0o600); err != nil {
			slog.Warn("the routes were not saved", "error", err)
		}
	}
	return f.reply(routes), nil
}

// lostFrom returns the ports that new routes lack, with their clusters. A port is never given up, so the ledger has lost those.
func (f *Follower) lostFrom(routes Routes) (lost []Route) {
	kept, held := map[fleet.ClusterName]bool{}, map[int]bool{}
	for _, r := range routes.Clusters {
		kept[r.Cluster], held[r.Port] = true, true
	}
	for _, r := range f.known {
		if !kept[r.Cluster] && !held[r.Port] {
			lost = append(lost, Route{Cluster: r.Cluster, Port: r.Port})
		}
	}
	return lost
}

func (f *Follower) reply(routes Routes) orchestrator.RoutesReply {
	reply := orchestrator.RoutesReply{Version: routes.Tag}
	for _, r := range routes.Clusters {
		reply.Routes = append(reply.Routes, orchestrator.Route{Cluster: r.Cluster, Listen: net.JoinHostPort(f.bind, strconv.Itoa(r.Port)), Members: r.Members})
	}
	return reply
}
