package kubernetes

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/client/interceptor"
	"sigs.k8s.io/controller-runtime/pkg/event"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// shop is a controller with one EtcdCluster, between a fake API server and a real ledger that has its cluster.
type shop struct {
	*Controller
	server
	bed *admintest.Bed
}

// startFleet is admintest.Start with the calls of plain hosts. Each cluster has the port 20000.
func startFleet(t *testing.T) *admintest.Bed {
	bed := admintest.Start(t)
	hosts.ListMachines.Handle(bed.Mux, func(context.Context, rpc.None) ([]hosts.MachineState, error) { return nil, nil })
	hosts.GetRoutes.Handle(bed.Mux, func(context.Context, uint64) (all hosts.Routes, _ error) {
		for _, record := range bed.Store.All() {
			all.Clusters = append(all.Clusters, hosts.Route{Cluster: record.Spec.Name, Port: 20000})
		}
		return all, nil
	})
	return bed
}

func resourceOf(name string, spec map[string]any) *unstructured.Unstructured {
	spec["members"] = int64(3)
	return &unstructured.Unstructured{Object: map[string]any{
		"apiVersion": version.String(), "kind": "EtcdCluster", "metadata": map[string]any{"name": name, "uid": rand.Text(), "generation": int64(1)}, "spec": spec,
	}}
}

func startShop(t *testing.T, spec map[string]any) shop {
	kube := newServer(t, "etcd")
	s := shop{kube.controller(), kube, startFleet(t)}
	s.bed.Add(admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0"))
	var err error
	s.fleet, err = access.Open(s.bed.Dir)
	require.NoError(t, err)
	t.Cleanup(s.fleet.Close)
	s.add(resourceOf("shop", spec))
	return s
}

func (s shop) object() *EtcdCluster { return stored[EtcdCluster](s.server, "shop") }

func (s shop) edit(change func(*EtcdCluster)) {
	cluster := s.object()
	change(cluster)
	require.NoError(s.t, s.Update(s.t.Context(), cluster))
}

func (s shop) world() world {
	w, err := s.look(s.t.Context())
	require.NoError(s.t, err)
	return w
}

// steps has the cluster tended after each of n passes.
func (s shop) steps(n int) {
	for range n {
		s.seen.Store(new(s.world()))
		_, err := s.tend(s.t.Context(), s.object())
		require.NoError(s.t, err)
	}
}

// startDeleting returns a shop whose EtcdCluster has been deleted, and waits for its data to go.
func startDeleting(t *testing.T) shop {
	s := startShop(t, map[string]any{"deletionPolicy": deleteData})
	s.steps(2)
	remove[EtcdCluster](s.server, "shop")
	return s
}

func TestOnlyAnObjectThatStillAsksForItHasItsDataDeleted(t *testing.T) {
	for name, meanwhile := range map[string]func(shop){
		"nothing":      func(shop) {},
		"Retain":       func(s shop) { s.edit(func(c *EtcdCluster) { c.Spec.DeletionPolicy = "Retain" }) },
		"no finalizer": func(s shop) { s.edit(func(c *EtcdCluster) { c.Finalizers = []string{"example.com/other"} }) },
		"no object":    func(s shop) { s.edit(func(c *EtcdCluster) { c.Finalizers = nil }) },
		"another of its name": func(s shop) {
			s.edit(func(c *EtcdCluster) { c.Finalizers = nil })
			s.add(resourceOf("shop", map[string]any{"deletionPolicy": deleteData}))
			s.steps(1)
			remove[EtcdCluster](s.server, "shop")
		},
	} {
		t.Run(name+" during the last backup", bubble.Subtest(func(t *testing.T) {
			s, backups := startDeleting(t), new(atomic.Int32)
			s.bed.OnBackUp(func(context.Context, api.BackUpRequest) (fleet.Backup, error) {
				backups.Add(1)
				meanwhile(s)
				return fleet.Backup{}, nil
			})
			_, err := s.deleteCluster(t.Context(), s.object())
			require.NoError(t, err)
			require.EqualValues(t, 1, backups.Load())
			require.Equal(t, name == "nothing", s.bed.Record("shop").Deleting)
		}))
	}
}

func TestADeleteThatIsStillOnItsWayIsVoidOnceTheObjectIsLetGo(t *testing.T) {
	bubble.Run(t, testADeleteThatIsStillOnItsWayIsVoidOnceTheObjectIsLetGo)
}

func testADeleteThatIsStillOnItsWayIsVoidOnceTheObjectIsLetGo(t *testing.T) {
	s := startDeleting(t)
	ticket, err := access.Read(t.Context(), s.fleet, api.DrawTicket, rpc.None{})
	require.NoError(t, err)
	s.edit(func(c *EtcdCluster) { c.Spec.DeletionPolicy = "Retain" })
	s.steps(1)
	require.True(t, isGone[EtcdCluster](s.server, "shop"))

	late := rpc.NewClient(s.bed.Credentials(pki.Admin, person), pki.Operator)
	_, err = api.DeleteBackedUp.Call(rpc.WithTicket(t.Context(), ticket), late, s.bed.Address, api.DeleteRequest{Cluster: "shop", UID: "uid-shop"})
	require.ErrorContains(t, err, "a later order")
	require.False(t, s.bed.Record("shop").Deleting)
}

func TestAFinalizerLeavesTheSpecAsItWasWritten(t *testing.T) {
	bubble.Run(t, testAFinalizerLeavesTheSpecAsItWasWritten)
}

func testAFinalizerLeavesTheSpecAsItWasWritten(t *testing.T) {
	spec := map[string]any{"deletionPolicy": deleteData, "quota": "1.1Gi", "maxRequest": "1024Ki"}
	s := startShop(t, spec)
	var sent []byte
	s.kube = interceptor.NewClient(s.server, interceptor.Funcs{Patch: func(ctx context.Context, c client.WithWatch, o client.Object, patch client.Patch, _ ...client.PatchOption) (err error) {
		sent, err = patch.Data(o)
		return errors.Join(err, c.Patch(ctx, o, patch))
	}})
	s.steps(1)
	require.JSONEq(t, `{"metadata": {"finalizers": ["requorum.dev/delete-data"], "resourceVersion": "1"}}`, string(sent))
}

func TestTheStatusFollowsTheFleetWhileAFinalizerIsRefusedOrWaits(t *testing.T) {
	bubble.Run(t, testTheStatusFollowsTheFleetWhileAFinalizerIsRefusedOrWaits)
}

func testTheStatusFollowsTheFleetWhileAFinalizerIsRefusedOrWaits(t *testing.T) {
	blocked := admintest.Blocked("shop", fleet.NotFound, "z0r0m0", "z1r0m0", "z2r0m0")
	s := startShop(t, map[string]any{})
	s.steps(1)
	s.edit(func(c *EtcdCluster) { c.Spec.DeletionPolicy = deleteData })
	s.kube = interceptor.NewClient(s.server, interceptor.Funcs{Patch: func(context.Context, client.WithWatch, client.Object, client.Patch, ...client.PatchOption) error {
		return errors.New("a policy forbids it")
	}})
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
	_, err := s.deleteCluster(t.Context(), s.object())
	require.NoError(t, err)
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

func (s shop) secret() map[string][]byte { return stored[corev1.Secret](s.server, "shop").Data }

func TestASecretThatADeletedClusterLeftGetsANewCertificateAndKey(t *testing.T) {
	bubble.Run(t, testASecretThatADeletedClusterLeftGetsANewCertificateAndKey)
}

func testASecretThatADeletedClusterLeftGetsANewCertificateAndKey(t *testing.T) {
	s := startShop(t, map[string]any{})
	s.steps(1)
	old := s.secret()
	s.steps(1)
	require.Equal(t, old, s.secret())

	s.replace()
	remove[EtcdCluster](s.server, "shop")
	s.add(resourceOf("shop", map[string]any{}))
	s.steps(1)
	pair, err := tls.X509KeyPair(s.secret()[corev1.TLSCertKey], s.secret()[corev1.TLSPrivateKeyKey])
	require.NoError(t, err)
	holder, err := pki.IdentityOf(pair.Leaf)
	require.NoError(t, err)
	require.Equal(t, pki.TenantOf("shop", "namesake"), holder)
	require.NotEqual(t, old[corev1.TLSPrivateKeyKey], s.secret()[corev1.TLSPrivateKeyKey])
}

func TestAnObjectIsNotGivenANamesakeOfItsCluster(t *testing.T) {
	bubble.Run(t, testAnObjectIsNotGivenANamesakeOfItsCluster)
}

func testAnObjectIsNotGivenANamesakeOfItsCluster(t *testing.T) {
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

// This runs in real time, since two rebuilds are told apart by their times.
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
	bubble.Run(t, testAPodIsReplacedBeforeAnyStatusIsWritten)
}

func testAPodIsReplacedBeforeAnyStatusIsWritten(t *testing.T) {
	s := startShop(t, map[string]any{})
	outdated := pod("m", "machine", "old", corev1.PodReady, rejoined)
	outdated.Spec.ReadinessGates = []corev1.PodReadinessGate{{ConditionType: rejoined}}
	s.add(outdated)
	s.add(&appsv1.StatefulSet{ObjectMeta: s.named("set"), Spec: appsv1.StatefulSetSpec{Replicas: new(int32(1))}, Status: appsv1.StatefulSetStatus{UpdateRevision: "new"}})
	s.renewed = time.Now()
	news := make(chan event.GenericEvent)
	go s.pass(t.Context(), news)
	require.Eventually(t, func() bool { return isGone[corev1.Pod](s.server, "m") }, 30*time.Second, 10*time.Millisecond)
	require.Equal(t, "shop", (<-news).Object.GetName())
}

func TestOnlyNewsWakesAClustersReconciler(t *testing.T) {
	bubble.Run(t, testOnlyNewsWakesAClustersReconciler)
}

func testOnlyNewsWakesAClustersReconciler(t *testing.T) {
	s := startShop(t, map[string]any{})
	woken := func(w world) int {
		clusters, err := s.publish(t.Context(), w)
		require.NoError(t, err)
		return len(clusters)
	}
	require.Equal(t, []int{1, 0}, []int{woken(s.world()), woken(s.world())})
	s.bed.Find(admintest.Blocked("shop", fleet.NotFound, "z0r0m0", "z1r0m0", "z2r0m0"))
	require.Equal(t, []int{1, 1, 0, 1}, []int{woken(s.world()), woken(unseen), woken(unseen), woken(s.world())})
}

func TestAClusterThatIsNewerThanTheLastPassIsNotTakenForGone(t *testing.T) {
	bubble.Run(t, testAClusterThatIsNewerThanTheLastPassIsNotTakenForGone)
}

func testAClusterThatIsNewerThanTheLastPassIsNotTakenForGone(t *testing.T) {
	s := startDeleting(t)
	s.seen.Store(&world{})
	_, err := s.tend(t.Context(), s.object())
	require.NoError(t, err)
	require.True(t, s.object().awaitsDeletion(), "its data has yet to go")
}

func TestAControllerThatIsCutOffAppliesNothing(t *testing.T) {
	bubble.Run(t, testAControllerThatIsCutOffAppliesNothing)
}

func testAControllerThatIsCutOffAppliesNothing(t *testing.T) {
	s := startShop(t, map[string]any{"priority": int64(7)})
	s.live = deadServer()
	s.steps(1)
	require.Zero(t, s.bed.Record("shop").Spec.Priority)
}

func TestASecretIsKeptUpWhileTheSpecIsRefused(t *testing.T) {
	bubble.Run(t, testASecretIsKeptUpWhileTheSpecIsRefused)
}

func testASecretIsKeptUpWhileTheSpecIsRefused(t *testing.T) {
	s := startShop(t, map[string]any{})
	s.steps(1)
	s.edit(func(c *EtcdCluster) { c.Generation, c.Spec.Compaction = 2, "0s" })
	remove[corev1.Secret](s.server, "shop")
	require.Contains(t, s.problem(), "compaction must be")
	require.NotEmpty(t, s.secret())
}

func TestAnEditJustAfterADeletionMakesNoEmptyCluster(t *testing.T) {
	bubble.Run(t, testAnEditJustAfterADeletionMakesNoEmptyCluster)
}

func testAnEditJustAfterADeletionMakesNoEmptyCluster(t *testing.T) {
	s := startShop(t, map[string]any{})
	s.steps(1)
	record, err := s.bed.Store.Get(t.Context(), "shop")
	require.NoError(t, err)
	require.NoError(t, s.bed.Store.Delete(t.Context(), record))
	s.edit(func(c *EtcdCluster) { c.Generation++ })
	_, err = s.tend(t.Context(), s.object())
	require.NoError(t, err)
	_, err = s.bed.Store.Get(t.Context(), "shop")
	require.Equal(t, fleet.NotFound, fleet.ReasonOf(err))
}
