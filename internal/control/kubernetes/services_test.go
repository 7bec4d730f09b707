package kubernetes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"

	"requorum/internal/lab/bubble"
)

func (s shop) service(name string) *corev1.Service { return stored[corev1.Service](s.server, name) }

func TestAClustersServiceHasNoEndpointsOfItsOwn(t *testing.T) {
	bubble.Run(t, testAClustersServiceHasNoEndpointsOfItsOwn)
}

func testAClustersServiceHasNoEndpointsOfItsOwn(t *testing.T) {
	s := startShop(t, map[string]any{})
	s.Domain = ClusterDomain("nameserver 192.0.2.10\nsearch etcd.svc.harbor.test svc.harbor.test harbor.test\noptions ndots:5\n", "etcd")
	s.steps(2)
	spec := s.service("shop").Spec
	require.Equal(t, "requorum-gateway.etcd.svc.harbor.test", spec.ExternalName)
	require.Empty(t, spec.Selector)
}

func TestAServiceKeepsItsEndpointsUntilItIsReleasedAndItsAddressForOldCaches(t *testing.T) {
	bubble.Run(t, testAServiceKeepsItsEndpointsUntilItIsReleasedAndItsAddressForOldCaches)
}

func testAServiceKeepsItsEndpointsUntilItIsReleasedAndItsAddressForOldCaches(t *testing.T) {
	s := startShop(t, map[string]any{})
	s.steps(2)
	old := s.service("shop")
	old.UID, old.Spec = "first", corev1.ServiceSpec{ClusterIP: "192.0.2.7", Selector: map[string]string{partLabel: "gateway"}, Ports: clientPortAt(20000)}
	require.NoError(t, s.Update(t.Context(), old))
	s.steps(1)
	require.NoError(t, s.dropEndpoints(t.Context(), s.world(), time.Time{}))
	require.Equal(t, old.Spec, s.service("shop").Spec, "its clients may dial the address")

	s.ReleaseClusterIPs = true
	require.NoError(t, s.dropEndpoints(t.Context(), s.world(), time.Time{}))
	s.steps(1)
	require.Equal(t, s.alias(), s.service("shop").Spec)
	made := s.service("requorum-was-first").CreationTimestamp
	require.NoError(t, s.dropEndpoints(t.Context(), s.world(), made.Add(keepFormerFor/2)))
	require.Equal(t, old.Spec, s.service("requorum-was-first").Spec)
	require.NoError(t, s.dropEndpoints(t.Context(), s.world(), made.Add(keepFormerFor)))
	require.True(t, isGone[corev1.Service](s.server, "requorum-was-first"))
}
