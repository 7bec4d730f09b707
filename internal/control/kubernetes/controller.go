package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/events"
	"k8s.io/client-go/util/workqueue"
	"sigs.k8s.io/controller-runtime/pkg/builder"
	"sigs.k8s.io/controller-runtime/pkg/cache"
	"sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/controller"
	"sigs.k8s.io/controller-runtime/pkg/event"
	"sigs.k8s.io/controller-runtime/pkg/handler"
	"sigs.k8s.io/controller-runtime/pkg/manager"
	metricsserver "sigs.k8s.io/controller-runtime/pkg/metrics/server"
	"sigs.k8s.io/controller-runtime/pkg/predicate"
	"sigs.k8s.io/controller-runtime/pkg/reconcile"
	"sigs.k8s.io/controller-runtime/pkg/source"

	"requorum/internal/control/rotation"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/pki"
)

const (
	// waitingAtOnce is for work that mostly waits. What fails is tried again ever more slowly, down to retryWithin.
	clustersAtOnce, waitingAtOnce, retryWithin = 16, 256, 10 * time.Second
	// Machines and gateways join with the token in joinSecret whenever their pods start. It outlasts
	// the controller by a day.
	joinSecret, tokenLife = "requorum-join", 25 * time.Hour
	renewEvery            = time.Hour
	// person is who the fleet's records say that the controller is.
	person = "kubernetes"
)

// Controller keeps one namespace's objects and its fleet in step. Nothing that is running depends on it.
type Controller struct {
	Namespace     string
	OperatorZones []string
	// Domain ends every Service's full name.
	Domain string
	// TenantNamespaces is set if the controller has rights in other namespaces.
	TenantNamespaces bool
	// ReleaseClusterIPs turns the clusters' Services that have IP addresses into names.
	ReleaseClusterIPs bool
	// FleetVersion is what the fleet's version is raised to, once every part runs that release.
	FleetVersion fleet.Version
	// AuthoritySecret names a Secret with the company's intermediate. With none, the fleet makes its own keys, and has rotated them Rotations times.
	AuthoritySecret string
	Rotations       int
	// Dir gets an admin's credentials, for the controller and for commands that people run in its pod.
	Dir string

	// kube reads from the watches' cache, and live from the API server.
	kube   client.Client
	live   client.Reader
	events events.EventRecorder

	authority *pki.Authority
	// home is what joinSecret has besides the token.
	home      map[string][]byte
	operators []string
	fleet     *access.Client
	// seen is nil until the first pass.
	seen atomic.Pointer[world]
	// introduced is the last rotation whose overlap this process has seen begin everywhere. Only keepAuthority uses it.
	introduced int
	// reached is how far the operators have said that the authority's last rotation has come. It is replaced only by a later state.
	reached atomic.Pointer[pki.Trust]

	// Only the passes use these. rebuilt is as in world, and was read at rebuildsRead.
	renewed, rebuilt, rebuildsRead time.Time
	renewedUnder                   *pki.Trust
	stuck                          stuck
	// crashes has the last that was told of each pod.
	crashes map[string]string
}

// Run founds the fleet if need be, and then works until ctx ends.
func (c *Controller) Run(ctx context.Context, config *rest.Config) error {
	// It elects no leader, since it would then exit whenever the API server is away. Two at once do no harm, since each order is checked with that server.
	m, err := manager.New(config, manager.Options{Scheme: Scheme(), Cache: c.watched(), Metrics: metricsserver.Options{BindAddress: "0"}})
	if err != nil {
		return err
	}
	c.kube, c.live, c.events, c.crashes = m.GetClient(), m.GetAPIReader(), m.GetEventRecorder("requorum"), map[string]string{}
	if err := c.start(ctx); err != nil {
		return err
	}
	defer c.fleet.Close()
	news := make(chan event.GenericEvent)
	follow := manager.RunnableFunc(func(ctx context.Context) error {
		wait.NonSlidingUntilWithContext(ctx, func(ctx context.Context) { c.pass(ctx, news) }, passEvery)
		return nil
	})
	if err := errors.Join(m.Add(follow), m.Add(manager.RunnableFunc(c.raiseVersion)), m.Add(manager.RunnableFunc(c.keepAuthority)), c.addReconcilers(m, news)); err != nil {
		return err
	}
	return m.Start(ctx)
}

// scope is where the controller looks for EtcdClusters.
func (c *Controller) scope() string {
	if c.TenantNamespaces {
		return metav1.NamespaceAll
	}
	return c.Namespace
}

// watched keeps other people's pods and Secrets out of the cache.
func (c *Controller) watched() cache.Options {
	in := func(namespace, label string) cache.ByObject {
		selector, _ := labels.Parse(label) // it is a constant
		return cache.ByObject{Namespaces: map[string]cache.Config{namespace: {}}, Label: selector}
	}
	return cache.Options{DefaultTransform: cache.TransformStripManagedFields(), ByObject: map[client.Object]cache.ByObject{
		&corev1.Pod{}: in(c.Namespace, partLabel), &appsv1.StatefulSet{}: in(c.Namespace, partLabel), &DataLossOverride{}: in(c.Namespace, ""),
		&corev1.Service{}: in(c.scope(), clusterLabel), &corev1.Secret{}: in(c.scope(), clusterLabel), &EtcdCluster{}: in(c.scope(), ""),
	}}
}

// addReconcilers gives deletions and adoptions workers of their own, since a last backup or an old cluster can keep one for long.
func (c *Controller) addReconcilers(m manager.Manager, news <-chan event.GenericEvent) error {
	named := func(name string, workers int, timeout time.Duration) *builder.Builder {
		return builder.ControllerManagedBy(m).Named(name).WithOptions(controller.Options{
			MaxConcurrentReconciles: workers, ReconciliationTimeout: timeout, SkipNameValidation: new(true),
			RateLimiter: workqueue.NewTypedItemExponentialFailureRateLimiter[reconcile.Request](passEvery, retryWithin),
		})
	}
	byName := &handler.EnqueueRequestForObject{}
	// A status that differs each time, as an adoption's lag does, must not keep its reconciler spinning.
	soon := handler.Funcs{UpdateFunc: func(_ context.Context, e event.UpdateEvent, queue workqueue.TypedRateLimitingInterface[reconcile.Request]) {
		after := passEvery
		if e.ObjectOld.(*EtcdCluster).needsFinalizer() != e.ObjectNew.(*EtcdCluster).needsFinalizer() {
			after = 0
		}
		queue.AddAfter(reconcile.Request{NamespacedName: client.ObjectKeyFromObject(e.ObjectNew)}, after)
	}}
	ofClusters := func(b *builder.Builder, isNews func(event.UpdateEvent) bool) *builder.Builder {
		if c.TenantNamespaces {
			b = b.Watches(&corev1.Namespace{}, handler.EnqueueRequestsFromMapFunc(c.clustersIn))
		}
		return b.For(&EtcdCluster{}, builder.WithPredicates(predicate.Funcs{UpdateFunc: isNews}))
	}
	clusters := ofClusters(named("clusters", clustersAtOnce, passTimeout), hasNewSpec).Watches(&EtcdCluster{}, soon).
		Watches(&corev1.Service{}, byName).Watches(&corev1.Secret{}, byName).WatchesRawSource(source.Channel(news, byName))
	return errors.Join(
		clusters.Complete(c.served(c.tend)),
		ofClusters(named("deletions", waitingAtOnce, 0), hasNewSpec).Complete(c.served(c.deleteCluster)),
		ofClusters(named("adoptions", waitingAtOnce, 0), hasNewOrder).Complete(c.served(c.orderOnce)),
		named("overrides", clustersAtOnce, passTimeout).For(&DataLossOverride{}).Complete(reconciler(c, func(ctx context.Context, o *DataLossOverride) (time.Duration, error) {
			return 0, c.give(ctx, o)
		})),
	)
}

// hasNewSpec looks at the UID too, since a watch that missed a deletion and a creation reports them as one update.
func hasNewSpec(e event.UpdateEvent) bool {
	return e.ObjectNew.GetGeneration() != e.ObjectOld.GetGeneration() || e.ObjectNew.GetUID() != e.ObjectOld.GetUID()
}

// hasNewOrder is true too when the goal of the same spec comes due again.
func hasNewOrder(e event.UpdateEvent) bool {
	return hasNewSpec(e) || !e.ObjectOld.(*EtcdCluster).awaitsOrder() && e.ObjectNew.(*EtcdCluster).awaitsOrder()
}

// A step takes an object further, and returns when it is due again even if nothing changes. Zero is never.
type step[T client.Object] func(context.Context, T) (time.Duration, error)

// Reconcile implements reconcile.ObjectReconciler.
func (s step[T]) Reconcile(ctx context.Context, object T) (reconcile.Result, error) {
	switch again, err := s(ctx, object); {
	case apierrors.IsConflict(err): // it wrote from an old copy
		return reconcile.Result{RequeueAfter: passEvery}, nil
	case err != nil:
		return reconcile.Result{}, err
	default:
		return reconcile.Result{RequeueAfter: again}, nil
	}
}

func reconciler[T client.Object](c *Controller, s step[T]) reconcile.Reconciler {
	return reconcile.AsReconciler[T](c.kube, s)
}

// start leaves no status that says a cluster is healthy, if the controller will not be there to follow it.
func (c *Controller) start(ctx context.Context) error {
	why := c.connect(ctx)
	if fleet.ReasonOf(why) == "" {
		return why
	}
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	var clusters list[EtcdCluster]
	failure := c.live.List(ctx, &clusters, client.InNamespace(c.scope()))
	for _, cluster := range pointers(clusters.Items) {
		ours, err := c.serves(ctx, c.live, cluster)
		if ours {
			err = c.report(ctx, cluster, unknown(cluster, why))
		}
		failure = cmp.Or(failure, about(cluster.Name, err))
	}
	return errors.Join(why, failure)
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
	if err := os.WriteFile(rotation.ManagedFile(pki.Dir(keys)), []byte(managed), 0o600); err != nil {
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

// renew replaces the controller's own certificates, and the token.
func (c *Controller) renew(ctx context.Context) error {
	trust := c.reached.Load()
	if time.Since(c.renewed) < renewEvery && trust == c.renewedUnder {
		return nil
	}
	token, err := hosts.NewToken(c.authority, c.operators, person, tokenLife)
	if err := errors.Join(err, access.Write(c.Dir, c.operators, c.authority, person)); err != nil {
		return err
	}
	secret := &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Namespace: c.Namespace, Name: joinSecret}, Data: map[string][]byte{"token": []byte(token)}}
	maps.Copy(secret.Data, c.home)
	if err := errors.Join(c.put(ctx, secret), c.renewScraper(ctx)); err != nil {
		return err
	}
	c.renewed, c.renewedUnder = time.Now(), trust
	return nil
}

// put writes a Secret that is the controller's alone.
func (c *Controller) put(ctx context.Context, secret *corev1.Secret) error {
	err := c.kube.Update(ctx, secret)
	if apierrors.IsNotFound(err) {
		return c.kube.Create(ctx, secret)
	}
	return err
}

// about passes over a write that was made from an old copy. The next pass has a newer one.
func about(name string, err error) error {
	if err == nil || apierrors.IsConflict(err) {
		return nil
	}
	return fmt.Errorf("%s: %w", name, err)
}

// tell records an event, within the API server's limit of 1 KiB. One that is lost does no harm.
func (c *Controller) tell(of runtime.Object, trouble bool, reason, message string) {
	kind := map[bool]string{true: corev1.EventTypeWarning, false: corev1.EventTypeNormal}[trouble]
	c.events.Eventf(of, nil, kind, reason, "Report", "%.900s", message)
}

func pointers[T any](items []T) []*T {
	all := make([]*T, len(items))
	for i := range items {
		all[i] = &items[i]
	}
	return all
}
