package kubernetes

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/dynamic/fake"
	"k8s.io/client-go/features"
	featurestesting "k8s.io/client-go/features/testing"
	k8stesting "k8s.io/client-go/testing"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
)

// namespace is what the chart makes, on a fake API server, and an EtcdCluster that was last seen healthy.
type namespace struct {
	t        *testing.T
	name     string
	client   *fake.FakeDynamicClient
	secrets  *kind[corev1.Secret]
	services *kind[corev1.Service]
	clusters *kind[EtcdCluster]
}

// install gives the Services the addresses from 127.0.0.first on.
func install(t *testing.T, name string, first int) namespace {
	featurestesting.SetFeatureDuringTest(t, features.WatchListClient, false) // the fake streams no list
	client := fake.NewSimpleDynamicClientWithCustomListKinds(runtime.NewScheme(), map[schema.GroupVersionResource]string{
		{Group: group, Version: "v1alpha1", Resource: "etcdclusters"}: "List", {Group: group, Version: "v1alpha1", Resource: "datalossoverrides"}: "List",
		{Version: "v1", Resource: "services"}: "List", {Version: "v1", Resource: "secrets"}: "List", {Version: "v1", Resource: "pods"}: "List",
		{Group: "apps", Version: "v1", Resource: "statefulsets"}: "List",
	})
	n := namespace{t, name, client, secretsIn(client, name), kindOf[corev1.Service](client, name, "", "v1", "services"), kindOf[EtcdCluster](client, name, group, "v1alpha1", "etcdclusters")}
	makeSystemNamespace(t, client)
	n.makeServices(first, "a", "b", "c")
	require.NoError(t, n.clusters.create(t.Context(), &EtcdCluster{
		TypeMeta: metav1.TypeMeta{APIVersion: group + "/v1alpha1", Kind: "EtcdCluster"}, ObjectMeta: metav1.ObjectMeta{Name: "shop"}, Status: ClusterStatus{State: "Healthy"},
	}))
	return n
}

func makeSystemNamespace(t *testing.T, client *fake.FakeDynamicClient) {
	require.NoError(t, kindOf[corev1.Namespace](client, "", "", "v1", "namespaces").create(t.Context(), &corev1.Namespace{
		TypeMeta: core("Namespace"), ObjectMeta: metav1.ObjectMeta{Name: metav1.NamespaceSystem, UID: types.UID(rand.Text())},
	}))
}

func deadServer() *fake.FakeDynamicClient {
	client := fake.NewSimpleDynamicClient(runtime.NewScheme())
	client.PrependReactor("*", "*", func(k8stesting.Action) (bool, runtime.Object, error) { return true, nil, context.DeadlineExceeded })
	return client
}

func (n namespace) makeServices(first int, zones ...string) {
	for i, zone := range zones {
		_ = n.services.client.Delete(n.t.Context(), "requorum-operator-"+zone, metav1.DeleteOptions{}) // there may be none
		require.NoError(n.t, n.services.create(n.t.Context(), &corev1.Service{
			TypeMeta: core("Service"), ObjectMeta: metav1.ObjectMeta{Name: "requorum-operator-" + zone}, Spec: corev1.ServiceSpec{ClusterIP: fmt.Sprint("127.0.0.", first+i)},
		}))
	}
}

// start runs a controller until it refuses, or is about to make its first pass. So it calls no operator.
func (n namespace) start() error {
	ctx, stop := context.WithCancel(n.t.Context())
	defer stop()
	n.client.Lock() // PrependReactor does not, and the last controller's watches may still be ending
	n.client.PrependReactor("list", "pods", func(k8stesting.Action) (bool, runtime.Object, error) {
		stop()
		return true, nil, context.Canceled
	})
	n.client.Unlock()
	return (&Controller{Namespace: n.name, OperatorZones: []string{"a", "b", "c"}, Dir: n.t.TempDir()}).Run(ctx, n.client)
}

func (n namespace) secret(name string) *corev1.Secret {
	secret, err := n.secrets.get(n.t.Context(), name)
	require.NoError(n.t, err)
	secret.Namespace = ""
	return secret
}

// refuses requires the reason in the error, and in the status.
func (n namespace) refuses(why string) {
	require.ErrorContains(n.t, n.start(), why)
	shop, err := n.clusters.get(n.t.Context(), "shop")
	require.NoError(n.t, err)
	require.Equal(n.t, "Unknown", shop.Status.State)
	require.Contains(n.t, meta.FindStatusCondition(shop.Status.Conditions, "Synced").Message, why)
}

func TestNoSecondFleetIsFoundedWhenTheSecretIsLost(t *testing.T) {
	for name, also := range map[string]func(namespace){
		"alone":                    func(namespace) {},
		"with the Services' marks": func(n namespace) { n.makeServices(1, "a", "b", "c") },
		"with every other Secret": func(n namespace) {
			require.NoError(n.t, n.secrets.client.Delete(n.t.Context(), joinSecret, metav1.DeleteOptions{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := install(t, "etcd", 1)
			require.NoError(t, n.start())
			kept := n.secret(fleetSecret)
			require.NoError(t, n.secrets.client.Delete(t.Context(), fleetSecret, metav1.DeleteOptions{}))
			also(n)
			n.refuses("Put the Secret back")
			_, err := n.secrets.get(t.Context(), fleetSecret)
			require.True(t, apierrors.IsNotFound(err))

			require.NoError(t, n.secrets.create(t.Context(), kept))
			require.NoError(t, n.start())
			require.Equal(t, kept.Data, n.secret(fleetSecret).Data)
		})
	}
}

// checkHome is the first step of a pod with that disk.
func (n namespace) checkHome(disk hosts.Site) error {
	join := n.t.TempDir()
	for key, value := range n.secret(joinSecret).Data {
		require.NoError(n.t, os.WriteFile(filepath.Join(join, key), value, 0o600))
	}
	return CheckHome(n.name, join, disk)
}

func TestNothingRunsInACopyOfTheNamespace(t *testing.T) {
	original, operator, empty := install(t, "etcd", 1), hosts.Site(t.TempDir()), hosts.Site(t.TempDir())
	require.NoError(t, original.start())
	require.NoError(t, PrepareOperator(t.Context(), original.client, Settings{Namespace: "etcd", Clocks: fleet.ClocksMayStop}, operator, "operator-a"))

	copied := install(t, "copy", 11)
	for _, name := range []string{fleetSecret, joinSecret} {
		require.NoError(t, copied.secrets.create(t.Context(), original.secret(name)))
	}
	copied.refuses("requorum-operator-a at 127.0.0.1")
	for _, disk := range []hosts.Site{operator, empty} {
		require.NoError(t, original.checkHome(disk))
		require.ErrorContains(t, copied.checkHome(disk), "a copy from namespace etcd")
	}

	late := install(t, "late", 31)
	require.NoError(t, late.start())
	require.NoError(t, late.secrets.update(t.Context(), original.secret(fleetSecret)))
	require.NoError(t, late.checkHome(empty))
	err := PrepareOperator(t.Context(), late.client, Settings{Namespace: "late", Clocks: fleet.ClocksMayStop}, empty, "operator-b")
	require.ErrorContains(t, err, "another fleet's", "its Secret was put in after the controller had founded one")
	require.NoDirExists(t, empty.Authority())

	onlyDisks := install(t, "disks", 21)
	require.NoError(t, onlyDisks.start())
	require.NoError(t, onlyDisks.checkHome(empty))
	require.ErrorContains(t, onlyDisks.checkHome(operator), "of another fleet")

	original.makeServices(31, "a", "b")
	require.NoError(t, original.start(), "one Service is enough to show whose the fleet is")

	copied.makeServices(1, "a", "b", "c")
	require.NoError(t, copied.start(), "the addresses are free only once the original is gone")
	require.NoError(t, copied.checkHome(operator))
}

func TestACopyInAnotherKubernetesClusterIsAnotherInstallation(t *testing.T) {
	original, copied, disk := install(t, "etcd", 1), install(t, "etcd", 1), hosts.Site(t.TempDir())
	require.NoError(t, original.start())
	startIn := func(n namespace) string {
		require.NoError(t, PrepareOperator(t.Context(), n.client, Settings{Namespace: "etcd", Clocks: fleet.ClocksMayStop}, disk, "operator-a"))
		installation, err := os.ReadFile(disk.Installation())
		require.NoError(t, err)
		return string(installation)
	}
	first := startIn(original)
	require.Equal(t, first, startIn(original))
	require.ErrorContains(t, PrepareOperator(t.Context(), deadServer(), Settings{ServerCA: []byte("another")}, disk, "operator-a"), "kube-system")
	require.NotEqual(t, first, startIn(copied))
}
