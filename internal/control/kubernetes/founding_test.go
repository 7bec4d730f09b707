package kubernetes

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
)

// namespace is what the chart makes, on a fake API server, and an EtcdCluster that was last seen healthy.
type namespace struct{ server }

// install gives the Services the addresses from 127.0.0.first on.
func install(t *testing.T, name string, first int) namespace {
	n := namespace{newServer(t, name)}
	n.makeServices(first, "a", "b", "c")
	shop := &EtcdCluster{ObjectMeta: n.named("shop")}
	n.add(shop)
	shop.Status.State = "Healthy"
	require.NoError(t, n.Status().Update(t.Context(), shop))
	return n
}

func (n namespace) makeServices(first int, zones ...string) {
	for i, zone := range zones {
		service := &corev1.Service{ObjectMeta: n.named("requorum-operator-" + zone), Spec: corev1.ServiceSpec{ClusterIP: fmt.Sprint("127.0.0.", first+i)}}
		_ = n.Delete(n.t.Context(), service.DeepCopy()) // there may be none
		n.add(service)
	}
}

// start runs a controller until it refuses, or is about to make its first pass. So it calls no operator.
func (n namespace) start() error {
	c := n.controller()
	err := c.start(n.t.Context())
	if err == nil {
		c.fleet.Close()
	}
	return err
}

func (n namespace) secret(name string) *corev1.Secret { return stored[corev1.Secret](n.server, name) }

// refuses requires the reason in the error, and in the status.
func (n namespace) refuses(why string) {
	require.ErrorContains(n.t, n.start(), why)
	shop := stored[EtcdCluster](n.server, "shop")
	require.Equal(n.t, "Unknown", shop.Status.State)
	require.Contains(n.t, meta.FindStatusCondition(shop.Status.Conditions, "Synced").Message, why)
}

func TestNoSecondFleetIsFoundedWhenTheSecretIsLost(t *testing.T) {
	for name, also := range map[string]func(namespace){
		"alone":                    func(namespace) {},
		"with the Services' marks": func(n namespace) { n.makeServices(1, "a", "b", "c") },
		"with every other Secret": func(n namespace) {
			remove[corev1.Secret](n.server, joinSecret)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := install(t, "etcd", 1)
			require.NoError(t, n.start())
			kept := n.secret(fleetSecret)
			remove[corev1.Secret](n.server, fleetSecret)
			also(n)
			n.refuses("Put the Secret back")
			require.True(t, isGone[corev1.Secret](n.server, fleetSecret))

			n.add(kept)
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
	return CheckHome(n.namespace, join, disk)
}

func TestNothingRunsInACopyOfTheNamespace(t *testing.T) {
	original, operator, empty := install(t, "etcd", 1), hosts.Site(t.TempDir()), hosts.Site(t.TempDir())
	require.NoError(t, original.start())
	require.NoError(t, PrepareOperator(t.Context(), original, Settings{Namespace: "etcd", Clocks: fleet.ClocksMayStop}, operator, "operator-a"))

	copied := install(t, "copy", 11)
	for _, name := range []string{fleetSecret, joinSecret} {
		copied.add(original.secret(name))
	}
	copied.refuses("requorum-operator-a at 127.0.0.1")
	for _, disk := range []hosts.Site{operator, empty} {
		require.NoError(t, original.checkHome(disk))
		require.ErrorContains(t, copied.checkHome(disk), "a copy from namespace etcd")
	}

	late := install(t, "late", 31)
	require.NoError(t, late.start())
	remove[corev1.Secret](late.server, fleetSecret)
	late.add(original.secret(fleetSecret))
	require.NoError(t, late.checkHome(empty))
	err := PrepareOperator(t.Context(), late, Settings{Namespace: "late", Clocks: fleet.ClocksMayStop}, empty, "operator-b")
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
		require.NoError(t, PrepareOperator(t.Context(), n, Settings{Namespace: "etcd", Clocks: fleet.ClocksMayStop}, disk, "operator-a"))
		installation, err := os.ReadFile(disk.Installation())
		require.NoError(t, err)
		return string(installation)
	}
	first := startIn(original)
	require.Equal(t, first, startIn(original))
	require.ErrorContains(t, PrepareOperator(t.Context(), deadServer(), Settings{ServerCA: []byte("another")}, disk, "operator-a"), "kube-system")
	require.NotEqual(t, first, startIn(copied))
}
