package kubernetes

import (
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
)

func TestAGatewayTakesItsNodesZoneAndStartsWithoutIt(t *testing.T) {
	live := newServer(t, "")
	live.add(&corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "n1", Labels: map[string]string{corev1.LabelTopologyZone: "b"}}})
	for want, kube := range map[fleet.Zone]client.Reader{"b": live, "": deadServer()} {
		site := hosts.Site(t.TempDir())
		require.NoError(t, site.Write(hosts.Part{Gateway: &hosts.Gateway{Name: "g"}}))
		require.NoError(t, NoteZone(t.Context(), kube, site, "n1"))
		part, err := site.Read()
		require.NoError(t, err)
		require.Equal(t, hosts.Gateway{Name: "g", Zone: want}, *part.Gateway)
	}
}
