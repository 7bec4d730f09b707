package kubernetes

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/event"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// The fleet can't be watched, so it is asked once in each pass.
	passEvery, passTimeout = time.Second, time.Minute
	// Rebuilds are in the list of every override, which is too long to read on each pass.
	readRebuildsEvery = 10 * time.Second
)

// world is what the fleet said at the start of a pass, and the chart's pods then. It is never changed.
type world struct {
	api.Overview
	fleetWide
	clusters map[fleet.ClusterName]message.Summary
	routes   map[fleet.ClusterName]hosts.Route
	// hosted has the clusters with a member at each IP address.
	hosted   map[string][]fleet.ClusterName
	machines []hosts.MachineState
	pods     []*corev1.Pod
}

// fleetWide is what every EtcdCluster depends on.
type fleetWide struct {
	// trust is as in Controller.reached.
	trust *pki.Trust
	// rebuilt is when the ledger was last rebuilt, or zero.
	rebuilt time.Time
	// unseen is set if the fleet said nothing.
	unseen bool
	// ownEndpoints is as in needsOwnEndpoints.
	ownEndpoints bool
}

// pass looks at the fleet, acts on the pods, and wakes the reconcilers of the clusters that have news.
func (c *Controller) pass(life context.Context, news chan<- event.GenericEvent) {
	ctx, cancel := context.WithTimeout(life, passTimeout)
	defer cancel()
	failures := c.renew(ctx)
	w, err := c.look(ctx)
	// The pods come first. That rests on the fleet being as it was seen, so it can't wait behind thousands of statuses.
	failures = errors.Join(failures, err, c.tendPods(ctx, w))
	changed, err := c.publish(life, w)
	for _, cluster := range changed {
		select {
		case news <- event.GenericEvent{Object: cluster}:
		case <-life.Done():
		}
	}
	if err := errors.Join(failures, err, c.dropEndpoints(ctx, w, time.Now())); err != nil && life.Err() == nil {
		slog.Warn("a pass did not finish", "error", err)
	}
}

// tendPods works with the fleet unseen too, since a pod that can't start may be why.
func (c *Controller) tendPods(ctx context.Context, w world) error {
	return errors.Join(c.budget(ctx, w, time.Now()), c.pace(ctx, w), c.reseat(ctx, w.pods, w, time.Now()))
}

// publish gives the reconcilers a new world, and returns the EtcdClusters to which it makes a difference. They must not be changed.
func (c *Controller) publish(ctx context.Context, w world) ([]*EtcdCluster, error) {
	was := c.seen.Swap(&w)
	var all list[EtcdCluster]
	err := c.kube.List(ctx, &all, client.UnsafeDisableDeepCopy)
	return slices.DeleteFunc(pointers(all.Items), func(cluster *EtcdCluster) bool {
		name := c.nameOf(cluster)
		return was != nil && was.fleetWide == w.fleetWide && was.gist(name) == w.gist(name)
	}), err
}

// gist is all that tend reads of a cluster in the world.
func (w world) gist(name fleet.ClusterName) [6]any {
	row := w.clusters[name]
	return [...]any{row.UID, row.State, row.Generation, row.Voters, row.Unarchived, w.routes[name].Port}
}

// look returns a world that is unseen with an error.
func (c *Controller) look(ctx context.Context) (world, error) {
	w, err := c.askFleet(ctx)
	var pods corev1.PodList
	unlisted := c.kube.List(ctx, &pods, client.InNamespace(c.Namespace), client.UnsafeDisableDeepCopy)
	if err = errors.Join(err, unlisted); err != nil {
		w = world{fleetWide: fleetWide{unseen: true}}
	}
	w.pods, w.trust = pointers(pods.Items), c.reached.Load()
	w.ownEndpoints = c.needsOwnEndpoints(ctx)
	return w, err
}

func (c *Controller) askFleet(ctx context.Context) (w world, err error) {
	if w.machines, err = access.Read(ctx, c.fleet, hosts.ListMachines, rpc.None{}); err != nil {
		return w, err
	}
	if w.rebuilt, err = c.lastRebuild(ctx); err != nil {
		slog.Warn("could not read whether the ledger was rebuilt", "error", err) // nothing else waits for that
	}
	routes, err := access.Read(ctx, c.fleet, hosts.GetRoutes, 0)
	if err != nil {
		return w, err
	}
	w.Overview, err = c.fleet.Overview(ctx)
	return w.indexed(routes.Clusters), err
}

func (w world) indexed(routes []hosts.Route) world {
	w.clusters, w.routes, w.hosted = map[fleet.ClusterName]message.Summary{}, map[fleet.ClusterName]hosts.Route{}, map[string][]fleet.ClusterName{}
	for _, row := range w.Clusters {
		w.clusters[row.Name] = row
	}
	for _, route := range routes {
		w.routes[route.Cluster] = route
		for _, member := range route.Members {
			host, _, _ := net.SplitHostPort(member.Client) // the driver joined it
			w.hosted[host] = append(w.hosted[host], route.Cluster)
		}
	}
	return w
}

func (w world) clustersOn(pod *corev1.Pod) []fleet.ClusterName { return w.hosted[pod.Status.PodIP] }

// machineIn finds none that is silent, since another pod may have its address by now.
func (w world) machineIn(pod *corev1.Pod) (_ hosts.MachineState, found bool) {
	for _, m := range w.machines {
		if m.Host == pod.Status.PodIP && !m.Silent {
			return m, true
		}
	}
	return hosts.MachineState{}, false
}

// machinesOf returns the machine that answers in a pod, or else those that its disks have joined as: its name with a tag.
func (w world) machinesOf(pod *corev1.Pod) []hosts.MachineState {
	if m, answers := w.machineIn(pod); answers {
		return []hosts.MachineState{m}
	}
	return slices.DeleteFunc(slices.Clone(w.machines), func(m hosts.MachineState) bool {
		tag, named := strings.CutPrefix(string(m.ID), pod.Name+"-")
		return !named || strings.Contains(tag, "-")
	})
}

func (c *Controller) lastRebuild(ctx context.Context) (time.Time, error) {
	if time.Since(c.rebuildsRead) < readRebuildsEvery {
		return c.rebuilt, nil
	}
	given, err := access.Read(ctx, c.fleet, api.ListOverrides, rpc.None{})
	if err != nil {
		return time.Time{}, err
	}
	c.rebuilt, c.rebuildsRead = time.Time{}, time.Now()
	for _, g := range given {
		if g.Cluster == ledger.OverrideOfLedger {
			c.rebuilt = g.At
		}
	}
	return c.rebuilt, nil
}
