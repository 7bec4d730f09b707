package kubernetes

import (
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/dynamic/fake"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
)

func TestAGatewayTakesItsNodesZoneAndStartsWithoutIt(t *testing.T) {
	live := fake.NewSimpleDynamicClient(runtime.NewScheme())
	require.NoError(t, kindOf[corev1.Node](live, "", "", "v1", "nodes").create(t.Context(), &corev1.Node{
		TypeMeta: core("Node"), ObjectMeta: metav1.ObjectMeta{Name: "n1", Labels: map[string]string{corev1.LabelTopologyZone: "b"}},
	}))
	for client, want := range map[*fake.FakeDynamicClient]fleet.Zone{live: "b", deadServer(): ""} {
		site := hosts.Site(t.TempDir())
		require.NoError(t, site.Write(hosts.Part{Gateway: &hosts.Gateway{Name: "g"}}))
		require.NoError(t, NoteZone(t.Context(), client, site, "n1"))
		part, err := site.Read()
		require.NoError(t, err)
		require.Equal(t, hosts.Gateway{Name: "g", Zone: want}, *part.Gateway)
	}
}
