package kubernetes

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/dynamic/fake"
	k8stesting "k8s.io/client-go/testing"
	"k8s.io/client-go/tools/cache"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// shop is a controller with one EtcdCluster, between a fake API server and a real ledger that has its cluster.
type shop struct {
	*Controller
	t      *testing.T
	bed    *admintest.Bed
	client *fake.FakeDynamicClient
}

func startShop(t *testing.T, spec map[string]any) shop {
	bed, client := admintest.Start(t), fake.NewSimpleDynamicClient(runtime.NewScheme())
	bed.Add(admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0"))
	c := &Controller{
		Namespace: "etcd", clusters: kindOf[EtcdCluster](client, "etcd", group, "v1alpha1", "etcdclusters"), secrets: secretsIn(client, "etcd"),
		services: kindOf[corev1.Service](client, "etcd", "", "v1", "services"), events: kindOf[corev1.Event](client, "etcd", "", "v1", "events"),
	}
	c.services.store, c.secrets.store = cache.NewStore(cache.MetaNamespaceKeyFunc), cache.NewStore(cache.MetaNamespaceKeyFunc)
	var err error
	c.fleet, err = access.Open(bed.Dir)
	require.NoError(t, err)
	t.Cleanup(c.fleet.Close)
	spec["members"] = int64(3)
	require.NoError(t, c.clusters.create(t.Context(), &map[string]any{
		"apiVersion": group + "/v1alpha1", "kind": "EtcdCluster", "metadata": map[string]any{"name": "shop", "uid": "first"}, "spec": spec,
	}))
	return shop{c, t, bed, client}
}

func (s shop) object() *EtcdCluster {
	cluster, err := s.clusters.get(s.t.Context(), "shop")
	require.NoError(s.t, err)
	return cluster
}

func (s shop) edit(change func(*EtcdCluster)) {
	cluster := s.object()
	change(cluster)
	require.NoError(s.t, s.clusters.update(s.t.Context(), cluster))
}

// step is one pass, with the copies that the watches would have.
func (s shop) step() error {
	ctx := s.t.Context()
	if service, err := s.services.get(ctx, "shop"); err == nil {
		require.NoError(s.t, s.services.store.Add(service))
	}
	if secret, err := s.secrets.get(ctx, "shop"); err == nil {
		require.NoError(s.t, s.secrets.store.Add(secret))
	}
	view, err := s.fleet.Overview(ctx)
	require.NoError(s.t, err)
	rebuilt, err := s.lastRebuild(ctx)
	require.NoError(s.t, err)
	return s.tend(ctx, ctx, s.object(), world{
		rebuilt:  rebuilt,
		clusters: map[fleet.ClusterName]message.Summary{"shop": view.Clusters[0]}, routes: map[fleet.ClusterName]hosts.Route{"shop": {Port: 20000}},
	})
}

func (s shop) steps(n int) {
	for range n {
		require.NoError(s.t, s.step())
	}
}

// startDeleting returns a shop whose EtcdCluster has been deleted, and waits for its data to go.
func startDeleting(t *testing.T) shop {
	s := startShop(t, map[string]any{"deletionPolicy": deleteData})
	s.steps(2)
	s.edit(func(c *EtcdCluster) { c.DeletionTimestamp = new(metav1.Now()) })
	return s
}

func TestOnlyAnObjectThatStillAsksForItHasItsDataDeleted(t *testing.T) {
	for name, meanwhile := range map[string]func(shop){
		"nothing":             func(shop) {},
		"Retain":              func(s shop) { s.edit(func(c *EtcdCluster) { c.Spec.DeletionPolicy = "Retain" }) },
		"no finalizer":        func(s shop) { s.edit(func(c *EtcdCluster) { c.Finalizers = nil }) },
		"another of its name": func(s shop) { s.edit(func(c *EtcdCluster) { c.UID = "second" }) },
		"no object": func(s shop) {
			require.NoError(s.t, s.clusters.client.Delete(s.t.Context(), "shop", metav1.DeleteOptions{}))
		},
	} {
		t.Run(name+" during the last backup", func(t *testing.T) {
			t.Parallel()
			s, backup := startDeleting(t), make(chan bool)
			s.bed.OnBackUp(func(context.Context, api.BackUpRequest) (fleet.Backup, error) {
				backup <- true
				<-backup
				return fleet.Backup{}, nil
			})
			s.steps(1)
			<-backup
			meanwhile(s)
			close(backup)
			require.Eventually(t, func() bool {
				_, busy := s.deleting.Load(types.UID("first"))
				return !busy
			}, 30*time.Second, 10*time.Millisecond)
			require.Equal(t, name == "nothing", s.bed.Record("shop").Deleting)
		})
	}
}

func TestADeleteThatIsStillOnItsWayIsVoidOnceTheObjectIsLetGo(t *testing.T) {
	s := startDeleting(t)
	ticket, err := access.Read(t.Context(), s.fleet, api.DrawTicket, rpc.None{})
	require.NoError(t, err)
	s.edit(func(c *EtcdCluster) { c.Spec.DeletionPolicy = "Retain" })
	s.steps(1)
	require.Empty(t, s.object().Finalizers)

	late := rpc.NewClient(s.bed.Credentials(pki.Admin, person), pki.Operator)
	_, err = api.Delete.Call(rpc.WithTicket(t.Context(), ticket), late, s.bed.Address, api.DeleteRequest{Cluster: "shop", UID: "uid-shop"})
	require.ErrorContains(t, err, "a later order")
	require.False(t, s.bed.Record("shop").Deleting)
}

func TestAFinalizerLeavesTheSpecAsItWasWritten(t *testing.T) {
	spec := map[string]any{"deletionPolicy": deleteData, "quota": "1.1Gi", "maxRequest": "1024Ki"}
	s := startShop(t, spec)
	s.steps(1)
	stored, err := s.clusters.client.Get(t.Context(), "shop", metav1.GetOptions{})
	require.NoError(t, err)
	require.Equal(t, []any{[]string{finalizer}, spec}, []any{stored.GetFinalizers(), stored.Object["spec"]})
}

func TestTheStatusFollowsTheFleetWhileAFinalizerIsRefusedOrWaits(t *testing.T) {
	blocked := admintest.Blocked("shop", fleet.NotFound, "z0r0m0", "z1r0m0", "z2r0m0")
	s := startShop(t, map[string]any{})
	s.steps(1)
	s.edit(func(c *EtcdCluster) { c.Spec.DeletionPolicy = deleteData })
	s.client.PrependReactor("update", "etcdclusters", func(a k8stesting.Action) (bool, runtime.Object, error) {
		return a.GetSubresource() == "", &unstructured.Unstructured{}, errors.New("a policy forbids it")
	})
	s.bed.Find(blocked)
	s.steps(1)
	status := s.object().Status
	require.Equal(t, "Blocked", status.State)
	require.Contains(t, meta.FindStatusCondition(status.Conditions, "Synced").Message, "a policy forbids it")

	s = startDeleting(t)
	s.bed.OnBackUp(func(context.Context, api.BackUpRequest) (fleet.Backup, error) {
		return fleet.Backup{}, errors.New("no quorum")
	})
	s.bed.Find(blocked)
	s.steps(1)
	require.Equal(t, "Blocked", s.object().Status.State)
}

// replace puts a namesake in the place of the ledger's cluster.
func (s shop) replace() {
	record, err := s.bed.Store.Get(s.t.Context(), "shop")
	require.NoError(s.t, err)
	require.NoError(s.t, s.bed.Store.Delete(s.t.Context(), record))
	look := admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0")
	look.Record.UID, look.Summary.UID = "namesake", "namesake"
	s.bed.Add(look)
}

func (s shop) secret() map[string][]byte {
	secret, err := s.secrets.get(s.t.Context(), "shop")
	require.NoError(s.t, err)
	return secret.Data
}

func TestASecretThatADeletedClusterLeftGetsANewCertificateAndKey(t *testing.T) {
	s := startShop(t, map[string]any{})
	s.steps(1)
	old := s.secret()
	s.steps(1)
	require.Equal(t, old, s.secret())

	s.replace()
	s.edit(func(c *EtcdCluster) { c.UID, c.Status = "second", ClusterStatus{} })
	s.steps(1)
	pair, err := tls.X509KeyPair(s.secret()[corev1.TLSCertKey], s.secret()[corev1.TLSPrivateKeyKey])
	require.NoError(t, err)
	holder, err := pki.IdentityOf(pair.Leaf)
	require.NoError(t, err)
	require.Equal(t, pki.TenantOf("shop", "namesake"), holder)
	require.NotEqual(t, old[corev1.TLSPrivateKeyKey], s.secret()[corev1.TLSPrivateKeyKey])
}

func TestAnObjectIsNotGivenANamesakeOfItsCluster(t *testing.T) {
	s := startShop(t, map[string]any{})
	s.steps(1)
	old := s.secret()
	s.replace()
	s.edit(func(c *EtcdCluster) { c.Generation, c.Spec.Members = 2, 5 })
	s.steps(1)
	status := s.object().Status
	require.Equal(t, []any{"uid-shop", "Unknown", 0, 3}, []any{status.UID, status.State, status.Voters, s.bed.Record("shop").Spec.Members})
	require.Contains(t, meta.FindStatusCondition(status.Conditions, "Synced").Message, "another of its name")
	require.Equal(t, old, s.secret())
}

func TestASpecIsAppliedAgainOnceAfterEachRebuildOfTheLedger(t *testing.T) {
	s := startShop(t, map[string]any{"priority": int64(7)})
	s.steps(1)
	// priorityAfter gives the record another priority, and the list of overrides an entry, as a rebuild does.
	priorityAfter := func(entry *fleet.Override) int {
		record, err := s.bed.Store.Get(t.Context(), "shop")
		require.NoError(t, err)
		for _, record.Override = range []*fleet.Override{entry, nil} {
			record.Spec.Priority = 1
			record, err = s.bed.Store.Put(t.Context(), record, nil)
			require.NoError(t, err)
		}
		s.rebuildsRead = time.Time{}
		s.steps(1)
		return s.bed.Record("shop").Spec.Priority
	}
	for range 2 {
		require.Equal(t, 1, priorityAfter(nil), "a priority that a person gave with the command stands")
		require.Equal(t, 7, priorityAfter(&fleet.Override{Cluster: ledger.OverrideOfLedger, At: time.Now()}))
	}
}

// Statuses can take a slow API server a minute, and by then the fleet may no longer be able to spare a pod.
func TestAPodIsReplacedBeforeAnyStatusIsWritten(t *testing.T) {
	s := startShop(t, map[string]any{})
	s.pods, s.sets = kindOf[corev1.Pod](s.client, "etcd", "", "v1", "pods"), new(kind[appsv1.StatefulSet])
	s.overrides = new(kind[DataLossOverride])
	for _, store := range []*cache.Store{&s.pods.store, &s.sets.store, &s.overrides.store, &s.clusters.store} {
		*store = cache.NewStore(cache.MetaNamespaceKeyFunc)
	}
	outdated := pod("m", "machine", "old", corev1.PodReady, rejoined)
	outdated.Spec.ReadinessGates = []corev1.PodReadinessGate{{ConditionType: rejoined}}
	require.NoError(t, s.pods.store.Add(outdated))
	require.NoError(t, s.sets.store.Add(&appsv1.StatefulSet{
		ObjectMeta: metav1.ObjectMeta{Name: "set"}, Spec: appsv1.StatefulSetSpec{Replicas: new(int32(1))}, Status: appsv1.StatefulSetStatus{UpdateRevision: "new"},
	}))
	for i := range 2 * clustersAtOnce {
		require.NoError(t, s.clusters.store.Add(&EtcdCluster{ObjectMeta: metav1.ObjectMeta{Name: fmt.Sprint("gone-", i)}, Status: ClusterStatus{UID: "gone"}}))
	}
	s.client.PrependReactor("*", "*", func(k8stesting.Action) (bool, runtime.Object, error) {
		return true, &unstructured.Unstructured{}, errors.New("too slow")
	})
	s.client.ClearActions()
	require.Error(t, s.act(t.Context(), t.Context(), worldWith(message.Healthy, "192.0.2.1"), nil))
	require.Len(t, s.client.Actions(), 1+2*clustersAtOnce)
	require.Equal(t, "eviction", s.client.Actions()[0].GetSubresource())
}
