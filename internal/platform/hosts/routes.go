package hosts

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"net"
	"strconv"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// DefaultEndpoint is the gateway on the client's own machine.
const DefaultEndpoint = "127.0.0.1:{port}"

// Each cluster has one of these ports on every gateway. They lie below Linux's ephemeral ones.
const firstGatewayPort, gatewayPorts = 12000, 20000

// Endpoint implements orchestrator.Scheduler. A cluster keeps its port for good, and a deleted one's
// is given out again only when no other is left.
func (d *Driver) Endpoint(ctx context.Context, cluster fleet.ClusterName) (string, error) {
	if err := d.recallPort(ctx, cluster); err != nil {
		return "", err
	}
	port, err := d.takePort(ctx, cluster, func(fleet.ClusterName) bool { return false })
	if err == nil && port == 0 {
		port, err = d.takeDeletedPort(ctx, cluster)
	}
	if err != nil {
		return "", err
	} else if port == 0 {
		return "", fleet.Refuse(fleet.NotPlaced, "all %d of the gateways' ports are in use", gatewayPorts)
	}
	return d.endpointAt(cluster, port), nil
}

func (d *Driver) endpointAt(cluster fleet.ClusterName, port int) string {
	// On Kubernetes, a tenant's cluster has its Service in the tenant's namespace.
	_, servicePort, isService := strings.Cut(d.Config.Endpoint, ".svc:")
	if namespace, name, ok := cluster.Namespace(); ok && isService {
		return fmt.Sprintf("%s.%s.svc:%s", name, namespace, servicePort)
	}
	return strings.NewReplacer("{cluster}", string(cluster), "{port}", strconv.Itoa(port)).Replace(d.Config.Endpoint)
}

// answerAnnouncement hears a machine, and tells it the stable addresses of the volumes that it has listed.
func (d *Driver) answerAnnouncement(ctx context.Context, a announcement) (stableAddresses, error) {
	known := stableAddresses{}
	for id := range a.Volumes {
		if port := d.portOf(id.Cluster()); port != 0 {
			known[id.Cluster()] = d.endpointAt(id.Cluster(), port)
		}
	}
	return known, d.hear(ctx, a)
}

// takePort returns the cluster's port, or else takes the first that is free or whose holder yields it. It is zero if none is.
func (d *Driver) takePort(ctx context.Context, cluster fleet.ClusterName, yields func(fleet.ClusterName) bool) (int, error) {
	for try := 0; try < gatewayPorts && d.portOf(cluster) == 0; try++ {
		// Every operator tries the ports in one order, so two that race agree.
		key := fmt.Sprint(portRow, firstGatewayPort+(int(crc32.ChecksumIEEE([]byte(cluster))%gatewayPorts)+try)%gatewayPorts)
		d.mu.RLock()
		row := d.rows[key]
		d.mu.RUnlock()
		if row.Version == 0 || yields(holderOf(row)) {
			if err := d.put(ctx, key, row.Version, cluster); err != nil && fleet.ReasonOf(err) != fleet.Mismatch {
				return 0, err
			}
		}
	}
	return d.portOf(cluster), nil
}

// takeDeletedPort takes the port of a name that has neither a record nor a volume.
func (d *Driver) takeDeletedPort(ctx context.Context, cluster fleet.ClusterName) (int, error) {
	table, err := d.ledger()
	if err != nil {
		return 0, err
	}
	// Only those who held a port before the names were read, since a newer one may be missing from them.
	d.mu.RLock()
	deleted := maps.Clone(d.ports)
	d.mu.RUnlock()
	recorded, err := table.Clusters(ctx)
	if err != nil {
		return 0, err
	}
	volumes, _ := d.Volumes(ctx) // it can't fail
	for _, v := range volumes {
		delete(deleted, v.ID.Cluster())
	}
	return d.takePort(ctx, cluster, func(holder fleet.ClusterName) bool { return deleted[holder] != 0 && !recorded[holder] })
}

// holderOf returns the name in a port's row, or none if there is no row.
func holderOf(row orchestrator.Row) (name fleet.ClusterName) {
	_ = json.Unmarshal(row.Value, &name) // index has checked it
	return name
}

// putBackPorts takes the ports that a gateway still serves, and that a rebuilt ledger has lost.
func (d *Driver) putBackPorts(ctx context.Context, routes []Route) (none rpc.None, _ error) {
	for _, r := range routes {
		if api.CheckName(r.Cluster) != nil || !isGatewayPort(r.Port) {
			return none, fleet.Refuse(fleet.Invalid, "%.80q and %d are not a cluster and a gateway's port", r.Cluster, r.Port)
		}
		if err := d.putBackPort(ctx, r.Cluster, r.Port); err != nil {
			return none, err
		}
	}
	for _, r := range routes { // one whose port has passed to another gets a new one
		if _, err := d.Endpoint(ctx, r.Cluster); err != nil {
			return none, err
		}
	}
	return none, nil
}

func isGatewayPort(port int) bool {
	return port >= firstGatewayPort && port < firstGatewayPort+gatewayPorts
}

// putBackPort does nothing if the cluster has a port, or another has this one.
func (d *Driver) putBackPort(ctx context.Context, cluster fleet.ClusterName, port int) error {
	if d.portOf(cluster) != 0 {
		return nil
	}
	if err := d.put(ctx, fmt.Sprint(portRow, port), 0, cluster); fleet.ReasonOf(err) != fleet.Mismatch {
		return err
	}
	return nil
}

// recallPort asks the machines of a cluster's volumes for a port that a rebuilt ledger has lost.
func (d *Driver) recallPort(ctx context.Context, cluster fleet.ClusterName) error {
	if d.portOf(cluster) != 0 || !strings.HasSuffix(d.Config.Endpoint, ":{port}") {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	machines := d.machinesOf(cluster)
	ports := make(chan int, len(machines))
	for _, m := range machines {
		go func() {
			address, _ := askStable.Call(brief, d.disks, m.Disks(), cluster) // any failure gives no port
			_, number, _ := net.SplitHostPort(address)
			port, _ := strconv.Atoi(number)
			ports <- port
		}()
	}
	for range machines {
		if port := <-ports; isGatewayPort(port) {
			return d.putBackPort(ctx, cluster, port)
		}
	}
	return nil
}

func (r *registry) machinesOf(cluster fleet.ClusterName) (all []Machine) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for id, v := range r.volumes {
		if v.value.Stage != inUse || id.Cluster() != cluster {
			continue
		}
		if m, found := r.machines[v.value.Machine]; found && !m.value.Removed {
			all = append(all, m.value.Machine)
		}
	}
	return all
}

// givePorts gives one to each cluster that has volumes and, as at the last call, no port. No gateway remembers those.
func (d *Driver) givePorts(ctx context.Context) error {
	volumes, _ := d.Volumes(ctx) // it can't fail
	waited := d.portless
	d.portless = map[fleet.ClusterName]bool{}
	for _, v := range volumes {
		if cluster := v.ID.Cluster(); d.portOf(cluster) == 0 {
			d.portless[cluster] = true
			if !waited[cluster] {
				continue
			}
			if _, err := d.Endpoint(ctx, cluster); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Driver) portOf(cluster fleet.ClusterName) int {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.ports[cluster]
}
