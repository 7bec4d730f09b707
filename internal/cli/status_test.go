package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func TestTheBannerSaysNoIncidentOnlyIfEveryClusterIsKnownToTakeWrites(t *testing.T) {
	banner := func(n api.Counts) string {
		var text strings.Builder
		n.Clusters, n.Healthy = 3, 2
		new(globals).showBanner(&text, api.Status{Operators: []fleet.OperatorID{"op0"}, Counts: n})
		return text.String()
	}
	require.Contains(t, banner(api.Counts{Degraded: 1}), "No incident")
	for _, n := range []api.Counts{{Unknown: 1}, {Full: 1}, {Disputed: 1}} {
		require.NotContains(t, banner(n), "No incident", n)
	}
	require.Contains(t, banner(api.Counts{Unknown: 1}), "1 cluster is unknown")
}
