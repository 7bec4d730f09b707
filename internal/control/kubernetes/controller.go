package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/tools/cache"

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
	passEvery, passTimeout = time.Second, time.Minute
	clustersAtOnce         = 16
	// Machines and gateways join with the token in joinSecret whenever their pods start. It outlasts
	// the controller by a day.
	joinSecret, tokenLife = "requorum-join", 25 * time.Hour
	renewEvery            = time.Hour
	// Rebuilds are in the list of every override, which is too long to read on each pass.
	readRebuildsEvery = 10 * time.Second
	// person is who the fleet's records say that the controller is.
	person = "kubernetes"
)

// Controller keeps one namespace's objects and its fleet in step. Nothing that is running depends on it.
type Controller struct {
	Namespace     string
	OperatorZones []string
	// Domain ends every Service's full name.
	Domain string
	// Dir gets an admin's credentials, for the controller and for commands that people run in its pod.
	Dir string

	clusters  *kind[EtcdCluster]
	overrides *kind[DataLossOverride]
	services  *kind[corev1.Service]
	secrets   *kind[corev1.Secret]
	pods      *kind[corev1.Pod]
	sets      *kind[appsv1.StatefulSet]
	events    *kind[corev1.Event]
	claims    *kind[corev1.PersistentVolumeClaim]

	authority *pki.Authority
	// home is what joinSecret has besides the token.
	home      map[string][]byte
	operators []string
	fleet     *access.Client
	renewed   time.Time
	stuck     stuck
	// oldGateways is set for a pass if any pod is as in isOldGateway.
	oldGateways bool
	// rebuilt is as in world, and was read at rebuildsRead.
	rebuilt, rebuildsRead time.Time
	// deleting has the UIDs of the EtcdClusters whose last backups are being taken.
	deleting sync.Map
	// adopting has the last *adoptionOrder of each whose status does not show it yet.
	adopting sync.Map
}

// world is what the fleet said at the start of a pass.
type world struct {
	api.Overview
	clusters map[fleet.ClusterName]message.Summary
	routes   map[fleet.ClusterName]hosts.Route
	machines []hosts.MachineState
	// rebuilt is when the ledger was last rebuilt, or zero.
	rebuilt time.Time
	// unseen is set if the fleet said nothing.
	unseen bool
}

// Run founds the fleet if need be, and then works until ctx ends.
func (c *Controller) Run(ctx context.Context, client dynamic.Interface) error {
	c.clusters = kindOf[EtcdCluster](client, c.Namespace, group, "v1alpha1", "etcdclusters")
	c.overrides = kindOf[DataLossOverride](client, c.Namespace, group, "v1alpha1", "datalossoverrides")
	c.services, c.secrets = kindOf[corev1.Service](client, c.Namespace, "", "v1", "services"), secretsIn(client, c.Namespace)
	c.pods, c.events = kindOf[corev1.Pod](client, c.Namespace, "", "v1", "pods"), kindOf[corev1.Event](client, c.Namespace, "", "v1", "events")
	c.sets = kindOf[appsv1.StatefulSet](client, c.Namespace, "apps", "v1", "statefulsets")
	c.claims = kindOf[corev1.PersistentVolumeClaim](client, c.Namespace, "", "v1", "persistentvolumeclaims")
	if err := c.connect(ctx); fleet.ReasonOf(err) != "" {
		return errors.Join(err, c.reportRefusal(ctx, err))
	} else if err != nil {
		return err
	}
	defer c.fleet.Close()
	cache.WaitForCacheSync(ctx.Done(), c.clusters.watch(ctx, ""), c.overrides.watch(ctx, ""), c.services.watch(ctx, clusterLabel),
		c.secrets.watch(ctx, clusterLabel), c.pods.watch(ctx, partLabel), c.sets.watch(ctx, partLabel))
	for tick := time.Tick(passEvery); ctx.Err() == nil; {
		if err := c.pass(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("a pass did not finish", "error", err)
		}
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
	return nil
}

func (c *Controller) connect(ctx context.Context) error {
	secret, err := c.found(ctx)
	if err != nil {
		return fmt.Errorf("found the fleet: %w", err)
	}
	keys := filepath.Join(c.Dir, "authority")
	operators, err := unpack(secret, pki.Dir(keys))
	if err != nil {
		return err
	}
	if c.authority, err = pki.LoadAuthority(keys); err != nil {
		return err
	}
	if err := c.claimServices(ctx, operators); err != nil {
		return err
	}
	c.operators, c.home = operators.Addresses(), map[string][]byte{homeKey: []byte(c.Namespace), authorityKey: secret.Data["cert.pem"]}
	if err := c.renew(ctx); err != nil {
		return err
	}
	c.fleet, err = access.Open(c.Dir)
	return err
}

// reportRefusal leaves no status that says a cluster is healthy, when the controller will not be there to follow it.
func (c *Controller) reportRefusal(ctx context.Context, why error) (failures error) {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	cache.WaitForCacheSync(ctx.Done(), c.clusters.watch(ctx, ""))
	for _, cluster := range c.clusters.all() {
		failures = cmp.Or(failures, about(cluster.Name, c.report(ctx, cluster, unknown(cluster, why))))
	}
	return failures
}

// renew replaces the controller's own certificates, and the token.
func (c *Controller) renew(ctx context.Context) error {
	if time.Since(c.renewed) < renewEvery {
		return nil
	}
	token, err := hosts.NewToken(c.authority, c.operators, person, tokenLife)
	if err := errors.Join(err, access.Write(c.Dir, c.operators, c.authority, person)); err != nil {
		return err
	}
	secret := &corev1.Secret{TypeMeta: core("Secret"), ObjectMeta: metav1.ObjectMeta{Name: joinSecret}, Data: map[string][]byte{"token": []byte(token)}}
	maps.Copy(secret.Data, c.home)
	if err = c.secrets.update(ctx, secret); apierrors.IsNotFound(err) {
		err = c.secrets.create(ctx, secret)
	}
	if err == nil {
		c.renewed = time.Now()
	}
	return err
}

func (c *Controller) pass(life context.Context) error {
	ctx, cancel := context.WithTimeout(life, passTimeout)
	defer cancel()
	if err := c.renew(ctx); err != nil {
		return err
	}
	w, err := c.look(ctx)
	return errors.Join(c.act(ctx, life, w, err), c.dropEndpoints(ctx, time.Now()))
}

// act does a pass's work. With err set, nothing is known of the fleet.
func (c *Controller) act(ctx, life context.Context, w world, err error) error {
	var failures error
	c.oldGateways = slices.ContainsFunc(c.pods.all(), isOldGateway)
	if err == nil {
		// These rest on the fleet being as it was seen, so they don't wait behind thousands of statuses.
		failures = errors.Join(c.pace(ctx, w), c.reseat(ctx, c.pods.all(), w, time.Now()))
	} else { // a pod that can't start may be why
		failures = errors.Join(err, c.evict(ctx, nextToReplace(c.statefulPods(), c.sets.all(), world{unseen: true})))
	}
	var work errgroup.Group
	work.SetLimit(clustersAtOnce)
	for _, cluster := range c.clusters.all() {
		work.Go(func() error {
			if err != nil { // what the status says may no longer be so
				return about(cluster.Name, c.report(ctx, cluster, unknown(cluster, errNoFleet)))
			}
			return about(cluster.Name, c.tend(ctx, life, cluster, w))
		})
	}
	if err != nil {
		c.stuck = stuck{}
		return errors.Join(failures, work.Wait())
	}
	for _, override := range c.overrides.all() {
		work.Go(func() error { return about(override.Name, c.give(ctx, override)) })
	}
	return errors.Join(failures, work.Wait())
}

// about passes over a write that was made from an old copy. The next pass has a newer one.
func about(name string, err error) error {
	if err == nil || apierrors.IsConflict(err) {
		return nil
	}
	return fmt.Errorf("%s: %w", name, err)
}

func (c *Controller) look(ctx context.Context) (w world, err error) {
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
	w.clusters, w.routes = map[fleet.ClusterName]message.Summary{}, map[fleet.ClusterName]hosts.Route{}
	for _, row := range w.Clusters {
		w.clusters[row.Name] = row
	}
	for _, route := range routes.Clusters {
		w.routes[route.Cluster] = route
	}
	return w, err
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

// tell records an event. One that is lost does no harm.
func (c *Controller) tell(ctx context.Context, t metav1.TypeMeta, of metav1.ObjectMeta, trouble bool, reason, message string) {
	now := metav1.Now()
	_ = c.events.create(ctx, &corev1.Event{
		TypeMeta: core("Event"), ObjectMeta: metav1.ObjectMeta{GenerateName: of.Name + "."},
		InvolvedObject: corev1.ObjectReference{APIVersion: t.APIVersion, Kind: t.Kind, Namespace: of.Namespace, Name: of.Name, UID: of.UID},
		Type:           map[bool]string{true: corev1.EventTypeWarning, false: corev1.EventTypeNormal}[trouble],
		Reason:         reason, Message: message, Source: corev1.EventSource{Component: "requorum"}, FirstTimestamp: now, LastTimestamp: now, Count: 1,
	})
}
