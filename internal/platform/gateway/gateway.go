// Package gateway gives each cluster a stable client address. It is told where the members are placed,
// and learns of their health only from them, while they have clients here. TLS passes through it.
package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

const (
	retryAfter = 500 * time.Millisecond
	// gatherFor lets a storm of placements arrive in batches.
	gatherFor = 20 * time.Millisecond
)

// Config is one gateway's settings.
type Config struct {
	Credentials *pki.Credentials
	// Routes returns at least those that changed after a version. It may wait a while for a change.
	Routes func(ctx context.Context, after uint64) (orchestrator.RoutesReply, error)
	// Stranded, if set, is called at each tick while some clients have no member that speaks. It must not block.
	Stranded func()
	// Answered, if set, is called whenever a member sends a client something.
	Answered func()
	// Tell, if set, is given its figures every api.TrafficEvery.
	Tell func(context.Context, api.Traffic)
	// Zone is where it runs, if that is known. Members there are preferred.
	Zone fleet.Zone
	// Shared, if set, is an address for the clients of every cluster. Each names its own in its TLS hello.
	Shared string
	// Handover, if set, keeps the ports open from one gateway to the next.
	Handover *Handover
	// Passive closes no connection and prefers no member, as a Kubernetes Service does not. It gains nothing: clients of a dead
	// member then wait for their own keep-alives. It is only for measuring that (journal/decisions/the-gateway.md).
	Passive bool
}

type gateway struct {
	Config
	// life outlasts the ports, so that clients can be seen off.
	life  context.Context
	ports *ports
	// leaving ends when its clients are to dial the next gateway.
	leaving context.Context
	leave   context.CancelFunc
	shares  *shares
	doubts  *rate.Limiter

	mu sync.Mutex
	// holders are by the address that is listened on, which can pass to another cluster.
	holders map[string]fleet.ClusterName
	routes  map[fleet.ClusterName]orchestrator.Route
	// pools has only the clusters that are in use.
	pools map[fleet.ClusterName]*pool
}

func newGateway(life context.Context, cfg Config) *gateway {
	leaving, leave := context.WithCancel(life)
	return &gateway{
		Config: cfg, life: life, leaving: leaving, leave: leave, ports: newPorts(life), shares: newShares(processLimits()), doubts: newDoubtBudget(),
		holders: map[string]fleet.ClusterName{}, routes: map[fleet.ClusterName]orchestrator.Route{}, pools: map[fleet.ClusterName]*pool{},
	}
}

// Run serves the routes until ctx ends, and then sees its clients off. While their source is away it keeps those that it has.
func Run(ctx context.Context, cfg Config) error {
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	newGateway(life, cfg).run(ctx)
	return nil
}

func (g *gateway) run(ctx context.Context) {
	if g.Handover != nil {
		g.ports.inherit(g.Handover.take())
	}
	go g.keepTime()
	if g.Tell != nil {
		go g.tellTraffic(ctx)
	}
	var version uint64
	for pause := time.Duration(0); sleep(ctx, pause); {
		reply, err := g.Routes(ctx, version)
		if err == nil {
			g.learn(reply.Routes)
			version, pause = reply.Version, gatherFor
		} else if ctx.Err() == nil {
			slog.Warn("the routes are not up to date", "error", err)
			pause = retryAfter
		}
	}
	var give func(map[string]*net.TCPListener) error
	orphan, orphaned := errors.AsType[succeeded](context.Cause(ctx))
	if orphaned {
		give = orphan.give
	} else if g.Handover != nil {
		give = g.Handover.give
	}
	g.ports.close(give)
	if orphan.next != nil {
		g.warmNext()
	}
	g.leave()
	g.seeClientsOff(g.life)
}

func (g *gateway) learn(routes []orchestrator.Route) {
	for _, route := range routes {
		g.place(route)
		address := route.Listen
		g.ports.want(address, func(conn net.Conn, arrived func()) {
			g.serve(g.holderOf(address), client{Conn: conn, arrived: arrived})
		})
	}
	// It opens only with the first routes, so that a probe of it shows when this gateway can take over.
	if g.Shared != "" {
		g.ports.want(g.Shared, g.serveByName)
	}
	g.ports.open()
}

func (g *gateway) place(route orchestrator.Route) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if former := g.holders[route.Listen]; former != route.Cluster && g.routes[former].Listen == route.Listen {
		delete(g.routes, former)
		g.unfollow(former)
	}
	g.holders[route.Listen], g.routes[route.Cluster] = route.Cluster, route
	if p := g.pools[route.Cluster]; p != nil {
		p.place(g.ranked(route))
	}
}

// unfollow needs mu.
func (g *gateway) unfollow(cluster fleet.ClusterName) {
	if p := g.pools[cluster]; p != nil {
		p.place(nil)
		delete(g.pools, cluster)
	}
}

func (g *gateway) holderOf(address string) fleet.ClusterName {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.holders[address]
}

// A client is a connection that has yet to reach a member.
type client struct {
	net.Conn
	// read is what the gateway has taken from it so far.
	read []byte
	// arrived is called once it has reached one.
	arrived func()
	// answered is as in Config.
	answered func()
}

func (g *gateway) serve(cluster fleet.ClusterName, c client) {
	release, admitted := g.shares.take(string(cluster))
	if !admitted {
		return
	}
	defer release()
	if p := g.enter(cluster); p != nil {
		defer p.count(-1)
		c.answered = g.Answered
		p.serve(c)
	}
}

// enter returns a cluster's pool, which lasts until the client leaves it. It is nil if there is no such cluster.
func (g *gateway) enter(cluster fleet.ClusterName) *pool {
	g.mu.Lock()
	defer g.mu.Unlock()
	route, known := g.routes[cluster]
	if !known {
		return nil
	}
	p := g.pools[cluster]
	if p == nil {
		p = newPool(g.life, cluster, membersClient(g.Credentials), g.Passive)
		g.offerRetries(p)
		p.place(g.ranked(route))
		g.pools[cluster] = p
	}
	p.count(1)
	return p
}

// keepTime counts ticks, and not the clock. A gateway that is stalled misses them, and so does not
// take its own absence for its members'.
func (g *gateway) keepTime() {
	for ticks := time.Tick(tick); ; {
		select {
		case <-g.life.Done():
			return
		case <-ticks:
			g.advance()
		}
	}
}

func (g *gateway) advance() {
	g.mu.Lock()
	defer g.mu.Unlock()
	files := len(g.holders)
	for cluster, p := range g.pools {
		files += len(g.routes[cluster].Members)
		p.advance()
		p.raiseDoubts(g.doubts)
		if g.Stranded != nil && p.stranded() {
			g.Stranded()
		}
		if p.unused() {
			g.unfollow(cluster)
		}
	}
	g.shares.setAside(files)
}

// sleep reports whether ctx lasted.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
