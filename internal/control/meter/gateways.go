package meter

import (
	"context"
	"maps"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	// A gateway's figures are shown until it has missed a few turns.
	keepTraffic = 4 * api.TrafficEvery
	// maxGateways is several for each machine of the largest fleet, and maxLabel is the longest name of a host.
	maxGateways, maxLabel = 50_000, 253
)

// gateways has each gateway's last figures.
type gateways struct {
	mu   sync.Mutex
	last map[gatewayID]toldTraffic
}

type gatewayID struct{ name, host string }

type toldTraffic struct {
	api.Traffic
	at time.Time
}

// TakeTraffic answers api.TellTraffic.
func (m *Meter) TakeTraffic(ctx context.Context, t api.Traffic) (none rpc.None, _ error) {
	if len(t.Host) > maxLabel || len(t.Zone) > maxLabel {
		return none, fleet.Refuse(fleet.Invalid, "the name of a host or a zone is limited to %d bytes", maxLabel)
	}
	g := &m.gateways
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.last == nil {
		g.last = map[gatewayID]toldTraffic{}
	}
	if len(g.last) >= maxGateways {
		clear(g.last) // nobody scrapes this operator, or that would have dropped the old ones
	}
	g.last[gatewayID{rpc.Caller(ctx).Name, t.Host}] = toldTraffic{t, time.Now()}
	return none, nil
}

func (g *gateways) current() map[gatewayID]toldTraffic {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.last, func(_ gatewayID, t toldTraffic) bool { return time.Since(t.at) > keepTraffic })
	return maps.Clone(g.last)
}
