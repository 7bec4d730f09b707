package gateway

import (
	"context"

	"requorum/internal/wire/api"
)

// tellTraffic gives Config.Tell the gateway's figures until ctx ends.
func (g *gateway) tellTraffic(ctx context.Context) {
	for again := true; again; again = sleep(ctx, api.TrafficEvery) {
		g.Tell(ctx, g.traffic())
	}
}

func (g *gateway) traffic() api.Traffic {
	t := api.Traffic{Zone: g.Zone}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.pools {
		if p.stranded() {
			t.Stranded++
		}
	}
	g.shares.mu.Lock()
	defer g.shares.mu.Unlock()
	t.Connections, t.Admitted, t.TurnedAway = g.shares.total, g.shares.admitted, g.shares.turnedAway
	return t
}
