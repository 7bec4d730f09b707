package hosts

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// getRouteChanges answers once the routes differ from a gateway's, or after a while.
var getRouteChanges = rpc.New[routesHeld, routeChanges]("hosts/route-changes", pki.Platform)

const (
	// routesPoll is the longest that a call waits for a change, and routesGather lets a burst of them end.
	routesPoll, routesGather = 4 * time.Second, 50 * time.Millisecond
	// An operator tells this many gateways a second of a change. In a storm each then hears of more at a
	// time, and the recoveries keep their CPU.
	gatewaysPerSecond = 500
	// routesFresh is how old the read of the ledger behind an answer may be.
	routesFresh = 2 * syncEvery
)

// routesHeld is what a gateway has.
type routesHeld struct {
	Tag uint64 `json:"tag"`
	// Through is the ledger's version up to which it has every change, so any operator can tell what it lacks.
	Through int64 `json:"through"`
}

// routeChanges takes a gateway to the routes with its tag. Each route replaces the one of its port.
type routeChanges struct {
	routesHeld
	Changed []Route `json:"changed,omitempty"`
	// Trust is the authority's last rotation.
	Trust pki.Trust `json:"trust,omitzero"`
}

// routeTable is the routes at one moment. It is never changed.
type routeTable struct {
	Routes
	through int64
	// versions has, for each route, that of the latest row that it depends on.
	versions []int64
	// outdated is closed when a row changes.
	outdated <-chan struct{}
}

// routeCache spares a thousand gateways each having the routes worked out.
type routeCache struct {
	sync.Mutex
	routeTable
	workedOut time.Time
	pace      *rate.Limiter
}

func newRouteCache() *routeCache {
	return &routeCache{pace: rate.NewLimiter(gatewaysPerSecond, gatewaysPerSecond/10)}
}

// tagOf stands for a set of routes, in any order. It is never zero.
func tagOf(routes []Route) uint64 {
	var tag uint64
	var text []byte
	for _, r := range routes {
		text = append(binary.BigEndian.AppendUint32(text[:0], uint32(r.Port)), r.Cluster...)
		for _, m := range r.Members {
			text = append(append(text, ' '), m.Client...) // its other ports follow from that
		}
		for _, zone := range r.Zones {
			text = append(append(text, ' '), zone...)
		}
		sum := sha256.Sum256(text)
		tag += binary.BigEndian.Uint64(sum[:])
	}
	return tag | 1
}

func (d *Driver) currentRoutes() routeTable { return d.routesWithin(0) }

// routesWithin may lack the changes since that long ago. A large fleet's routes take 25 ms to work out.
func (d *Driver) routesWithin(age time.Duration) routeTable {
	d.routes.Lock()
	defer d.routes.Unlock()
	if time.Since(d.routes.workedOut) < age {
		return d.routes.routeTable
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.routes.outdated != d.changed {
		d.routes.routeTable, d.routes.workedOut = d.workOutRoutes(), time.Now()
	}
	d.routes.through = d.through
	return d.routes.routeTable
}

// workOutRoutes needs mu.
func (d *Driver) workOutRoutes() routeTable {
	members, versions := make(map[fleet.ClusterName][]fleet.Address, len(d.ports)), make(map[fleet.ClusterName]int64, len(d.ports))
	zones := make(map[string]fleet.Zone, len(d.volumes))
	for id, v := range d.volumes {
		cluster, m := id.Cluster(), d.machines[v.value.Machine]
		versions[cluster] = max(versions[cluster], v.version, m.version)
		if v.value.Stage == inUse && m.value.Host != "" && !m.value.Removed {
			address := m.value.address(v.value.Port)
			members[cluster], zones[address.Client] = append(members[cluster], address), m.value.Zone
		}
	}
	table := routeTable{outdated: d.changed}
	for cluster, port := range d.ports {
		slices.SortFunc(members[cluster], func(a, b fleet.Address) int { return cmp.Compare(a.Client, b.Client) })
		route := Route{Cluster: cluster, Port: port, Members: members[cluster]}
		for _, address := range route.Members {
			route.Zones = append(route.Zones, zones[address.Client])
		}
		table.Clusters = append(table.Clusters, route)
	}
	slices.SortFunc(table.Clusters, byPort)
	for _, r := range table.Clusters {
		table.versions = append(table.versions, max(versions[r.Cluster], d.rows[portRow+strconv.Itoa(r.Port)].Version))
	}
	table.Tag = tagOf(table.Clusters)
	return table
}

func byPort(a, b Route) int { return cmp.Compare(a.Port, b.Port) }

// awaitChange returns when the routes no longer have a tag, or ctx ends.
func (d *Driver) awaitChange(ctx context.Context, tag uint64) {
	for table := d.routesWithin(syncEvery); table.Tag == tag; table = d.routesWithin(syncEvery) {
		select {
		case <-table.outdated:
			time.Sleep(routesGather)
		case <-ctx.Done():
			return
		}
	}
}

// awaitRoutes answers only from a copy that is up to date. An operator that is cut off would take
// a gateway back to members that have gone.
func (d *Driver) awaitRoutes(ctx context.Context, tag uint64) (Routes, error) {
	poll, cancel := context.WithTimeout(ctx, routesPoll)
	defer cancel()
	d.awaitChange(poll, tag)
	if err := d.sync(ctx); err != nil {
		return Routes{}, err
	}
	routes := d.currentRoutes().Routes
	if routes.Tag == tag {
		routes.Clusters = nil
	}
	return routes, nil
}

// awaitRouteChanges relies on the driver's own reads of the ledger, while those succeed. So a gateway that
// runs adds none, and one whose operator is cut off is still sent to another.
func (d *Driver) awaitRouteChanges(ctx context.Context, held routesHeld) (routeChanges, error) {
	poll, cancel := context.WithTimeout(ctx, routesPoll)
	defer cancel()
	d.awaitChange(poll, held.Tag)
	if d.routes.pace.Wait(poll) != nil {
		<-poll.Done() // one whose time is up is answered out of turn
	}
	table := d.routesWithin(syncEvery)
	if held.Through == 0 || held.Through > table.through || !d.readWithin(routesFresh) {
		if err := d.sync(ctx); err != nil {
			return routeChanges{}, err
		}
		table = d.currentRoutes()
	}
	reply := routeChanges{routesHeld: routesHeld{table.Tag, table.through}, Trust: d.Authority.Trust()}
	for i := 0; i < len(table.versions) && table.Tag != held.Tag; i++ {
		if table.versions[i] > held.Through {
			reply.Changed = append(reply.Changed, table.Clusters[i])
		}
	}
	return reply, nil
}
