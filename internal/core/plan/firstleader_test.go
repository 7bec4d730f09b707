package plan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAFleetsFirstLeadersAreNotAllInOneZone(t *testing.T) {
	leaders := func(layout ...string) map[string]int {
		in := map[string]int{}
		for i := range 90 {
			s := healthy(3)
			s.Cluster.Spec.Name, s.Cluster.Spec.Layout, s.Policy.Clusters = fleet.ClusterName(fmt.Sprint("shop-", i)), layout, 90
			s.Cluster, s.Volumes = fleet.NewCluster("uid", s.Cluster.Spec), map[fleet.VolumeID]Seen{}
			s.next()
			in[s.Cluster.Member(s.Cluster.Origin.Source).Want]++
		}
		return in
	}
	require.InDeltaMapValues(t, map[string]int{"z0": 30, "z1": 30, "z2": 30}, leaders("z0", "z1", "z2"), 12)
	require.Equal(t, map[string]int{"z0": 90}, leaders("z0", "z0", "z1"))
	require.Equal(t, map[string]int{"z1": 90}, leaders("z0", "z1", "z1"))
}
