// Package gateway gives each cluster a stable client address. Like a load balancer, it is told where
// the members are placed, and learns of their health only by probing them. TLS passes through it.
package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
	"requorum/internal/sim/tcp"
	"requorum/internal/sim/wire"
)

const (
	retryAfter = 500 * time.Millisecond
	// gatherFor lets a storm of placements arrive in batches.
	gatherFor = 20 * time.Millisecond
)

type gateway struct {
	prober *http.Client
	pools  map[fleet.ClusterName]*pool
}

// Run serves the scheduler's index'th share of the clusters until ctx ends. While the scheduler is
// away it keeps the routes that it has.
func Run(ctx context.Context, creds *pki.Credentials, scheduler string, index int) error {
	g := gateway{prober: rpc.NewClient(creds, pki.Member), pools: map[fleet.ClusterName]*pool{}}
	client, request := rpc.NewClient(creds, pki.Platform), wire.RoutesRequest{Gateway: index}
	for pause := time.Duration(0); sleep(ctx, pause); {
		reply, err := wire.Routes.Call(ctx, client, scheduler, request)
		for _, route := range reply.Routes {
			if failure := g.follow(ctx, route); failure != nil {
				err = failure
			}
		}
		if err != nil {
			slog.Warn("the routes are not up to date", "error", err)
			pause = retryAfter
			continue
		}
		request.After, pause = reply.Version, gatherFor
	}
	return nil
}

func (g *gateway) follow(ctx context.Context, route wire.Route) error {
	p := g.pools[route.Cluster]
	if p == nil {
		listener, err := net.Listen("tcp", route.Listen)
		if err != nil {
			return err
		}
		p = newPool(route.Cluster, g.prober)
		g.pools[route.Cluster] = p
		go tcp.Serve(ctx, listener, func(conn net.Conn) { p.serve(ctx, conn) })
	}
	p.place(ctx, route.Members)
	return nil
}

// sleep reports whether ctx lasted.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
