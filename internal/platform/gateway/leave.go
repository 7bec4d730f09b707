package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

const (
	// finishWait is how long the calls in flight have when the gateway stops. On a plain host its
	// successor starts only afterwards, so clients wait for as long as it lasts.
	finishWait = 1500 * time.Millisecond
	askEvery   = 20 * time.Millisecond
)

// seeClientsOff has the members ask this gateway's clients to dial again, and returns when they have left.
func (g *gateway) seeClientsOff(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, finishWait)
	defer cancel()
	var members sync.WaitGroup
	defer members.Wait()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.pools {
		members.Go(func() { p.retrying.awaitSessions(ctx) })
		p.mu.Lock()
		for address, b := range p.backends {
			members.Go(func() { p.seeClientsOff(ctx, address, b) })
		}
		p.mu.Unlock()
	}
}

func (p *pool) seeClientsOff(ctx context.Context, address fleet.Address, b *backend) {
	for pause := time.Duration(0); sleep(ctx, pause); pause = askEvery {
		p.mu.Lock()
		from := slices.Collect(maps.Keys(b.from))
		p.mu.Unlock()
		if len(from) == 0 {
			return
		}
		_, _ = api.AskToRedial.Call(ctx, p.client, address.Control, api.RedialRequest{From: from}) // those that stay are cut
	}
}
