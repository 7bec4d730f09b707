package hosts

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"requorum/internal/core/fleet"
)

// DefaultEndpoint is the gateway on the client's own machine.
const DefaultEndpoint = "127.0.0.1:{port}"

const (
	// Each cluster has one of these ports on every gateway. They lie below Linux's ephemeral ones.
	firstGatewayPort, gatewayPorts = 12000, 20000
	// routesPoll is the longest that GetRoutes waits, and routesGather lets a burst of changes end.
	routesPoll, routesGather = 4 * time.Second, 50 * time.Millisecond
)

// Endpoint implements orchestrator.Scheduler. A name keeps its port for good.
func (d *Driver) Endpoint(ctx context.Context, cluster fleet.ClusterName) (string, error) {
	for try := range gatewayPorts {
		// Every operator tries the ports in one order, so two that race agree.
		port := firstGatewayPort + (int(crc32.ChecksumIEEE([]byte(cluster))%gatewayPorts)+try)%gatewayPorts
		key := fmt.Sprint(portRow, port)
		d.mu.RLock()
		own, taken := d.ports[cluster], d.rows[key].Version != 0
		d.mu.RUnlock()
		if own != 0 {
			return strings.NewReplacer("{cluster}", string(cluster), "{port}", strconv.Itoa(own)).Replace(d.Config.Endpoint), nil
		}
		if !taken {
			if err := d.put(ctx, key, 0, cluster); err != nil && fleet.ReasonOf(err) != fleet.Mismatch {
				return "", err
			}
		}
	}
	return "", fleet.Refuse(fleet.NotPlaced, "all %d of the gateways' ports have been given out", gatewayPorts)
}

// routeCache spares a thousand gateways each having the routes worked out.
type routeCache struct {
	sync.Mutex
	changes int64
	Routes
}

func (d *Driver) currentRoutes() (Routes, <-chan struct{}) {
	d.routes.Lock()
	defer d.routes.Unlock()
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.routes.changes == d.changes && d.routes.Tag != 0 {
		return d.routes.Routes, d.changed
	}
	members := map[fleet.ClusterName][]fleet.Address{}
	for id, v := range d.volumes {
		if m := d.machines[v.value.Machine].value; v.value.Stage == inUse && m.Host != "" && !m.Removed {
			members[id.Cluster()] = append(members[id.Cluster()], m.address(v.value.Port))
		}
	}
	var all []Route
	for cluster, port := range d.ports {
		slices.SortFunc(members[cluster], func(a, b fleet.Address) int { return cmp.Compare(a.Client, b.Client) })
		all = append(all, Route{cluster, port, members[cluster]})
	}
	slices.SortFunc(all, func(a, b Route) int { return cmp.Compare(a.Port, b.Port) })
	text, _ := json.Marshal(all) // it has only strings and numbers
	sum := sha256.Sum256(text)
	d.routes.changes, d.routes.Routes = d.changes, Routes{binary.BigEndian.Uint64(sum[:]) | 1, all}
	return d.routes.Routes, d.changed
}

// awaitRoutes answers only from a copy that is up to date. An operator that is cut off would take
// a gateway back to members that have gone.
func (d *Driver) awaitRoutes(ctx context.Context, tag uint64) (Routes, error) {
	if routes, changed := d.currentRoutes(); routes.Tag == tag {
		select {
		case <-changed:
			time.Sleep(routesGather)
		case <-time.After(routesPoll):
		case <-ctx.Done():
		}
	}
	if err := d.sync(ctx); err != nil {
		return Routes{}, err
	}
	routes, _ := d.currentRoutes()
	if routes.Tag == tag {
		routes.Clusters = nil
	}
	return routes, nil
}
