package kubernetes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
)

func (s shop) service(name string) *corev1.Service {
	service, err := s.services.get(s.t.Context(), name)
	require.NoError(s.t, err)
	require.NoError(s.t, s.services.store.Add(service))
	return service
}

func TestAClustersServiceHasNoEndpointsOfItsOwn(t *testing.T) {
	s := startShop(t, map[string]any{})
	s.Domain = ClusterDomain("nameserver 192.0.2.10\nsearch etcd.svc.harbor.test svc.harbor.test harbor.test\noptions ndots:5\n", "etcd")
	s.steps(2)
	spec := s.service("shop").Spec
	require.Equal(t, "requorum-gateway.etcd.svc.harbor.test", spec.ExternalName)
	require.Empty(t, spec.Selector)
}

func TestAServiceKeepsItsEndpointsForOldGatewaysAndItsAddressForOldCaches(t *testing.T) {
	gateway := pod("g", "gateway", "old")
	require.True(t, isOldGateway(gateway))
	gateway.Spec.Containers = []corev1.Container{{Ports: []corev1.ContainerPort{{Name: sharedPort}}}}
	require.False(t, isOldGateway(gateway))

	s := startShop(t, map[string]any{})
	s.oldGateways = true
	s.steps(2)
	old := s.service("shop")
	require.Equal(t, 20000, old.Spec.Ports[0].TargetPort.IntValue())
	old.UID, old.Spec.ClusterIP = "first", "192.0.2.7"
	require.NoError(t, s.services.update(t.Context(), old))
	require.NoError(t, s.dropEndpoints(t.Context(), time.Time{}))
	require.Equal(t, old.Spec, s.service("shop").Spec)

	s.oldGateways = false
	require.NoError(t, s.dropEndpoints(t.Context(), time.Time{}))
	s.steps(1)
	require.Equal(t, s.alias(), s.service("shop").Spec)
	made := s.service("requorum-was-first").CreationTimestamp
	require.NoError(t, s.dropEndpoints(t.Context(), made.Add(keepFormerFor/2)))
	require.Equal(t, old.Spec, s.service("requorum-was-first").Spec)
	require.NoError(t, s.dropEndpoints(t.Context(), made.Add(keepFormerFor)))
	_, err := s.services.get(t.Context(), "requorum-was-first")
	require.True(t, apierrors.IsNotFound(err))
}
