package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/orchestrator"
)

func TestAnAddressPassesToAnotherCluster(t *testing.T) {
	const address = "127.0.0.1:0"
	g := &gateway{pools: map[string]*pool{}}
	for _, cluster := range []fleet.ClusterName{"deleted", "new"} {
		require.NoError(t, g.follow(t.Context(), t.Context(), orchestrator.Route{Cluster: cluster, Listen: address}))
		require.Equal(t, cluster, g.poolAt(address).cluster)
	}
	require.Len(t, g.pools, 1)
}
