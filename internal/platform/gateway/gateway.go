// Package gateway gives each cluster a stable client address. It is told where the members are placed,
// and learns of their health only from them. TLS passes through it.
package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
	"requorum/internal/wire/tcp"
)

const (
	retryAfter = 500 * time.Millisecond
	// gatherFor lets a storm of placements arrive in batches.
	gatherFor = 20 * time.Millisecond
)

// Config is one gateway's settings.
type Config struct {
	Credentials *pki.Credentials
	// Routes returns those that changed after a version. It may wait a while for a change.
	Routes func(ctx context.Context, after uint64) (orchestrator.RoutesReply, error)
	// Passive closes no connection, as a Kubernetes Service does not. It gains nothing: clients of a dead
	// member then wait for their own keep-alives. It is only for measuring that (journal/the-gateway.md).
	Passive bool
}

type gateway struct {
	Config
	members *http.Client

	mu sync.Mutex
	// pools are by the address that is listened on, which can pass to another cluster.
	pools map[string]*pool
}

// Run serves the routes until ctx ends, and then sees its clients off. While their source is away it keeps those that it has.
func Run(ctx context.Context, cfg Config) error {
	g := &gateway{Config: cfg, members: rpc.NewClient(cfg.Credentials, pki.Member), pools: map[string]*pool{}}
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	defer g.seeClientsOff(life)
	go g.keepTime(life)
	var version uint64
	for pause := time.Duration(0); sleep(ctx, pause); {
		reply, err := cfg.Routes(ctx, version)
		for _, route := range reply.Routes {
			if failure := g.follow(ctx, life, route); failure != nil {
				err = failure
			}
		}
		if err != nil {
			slog.Warn("the routes are not up to date", "error", err)
			pause = retryAfter
			continue
		}
		version, pause = reply.Version, gatherFor
	}
	return nil
}

// follow takes new connections until ctx ends, and keeps them until life does.
func (g *gateway) follow(ctx, life context.Context, route orchestrator.Route) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.pools[route.Listen]
	if p == nil {
		listener, err := net.Listen("tcp", route.Listen)
		if err != nil {
			return err
		}
		go tcp.Serve(ctx, listener, func(conn net.Conn) { g.poolAt(route.Listen).serve(ctx, conn) })
	} else if p.cluster != route.Cluster {
		p.place(nil)
	}
	if p == nil || p.cluster != route.Cluster {
		p = newPool(life, route.Cluster, g.members, g.Passive)
		g.pools[route.Listen] = p
	}
	p.place(route.Members)
	return nil
}

func (g *gateway) poolAt(address string) *pool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.pools[address]
}

// keepTime counts ticks, and not the clock. A gateway that is stalled misses them, and so does not
// take its own absence for its members'.
func (g *gateway) keepTime(ctx context.Context) {
	for ticks := time.Tick(tick); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		g.mu.Lock()
		for _, p := range g.pools {
			p.advance()
		}
		g.mu.Unlock()
	}
}

// sleep reports whether ctx lasted.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
