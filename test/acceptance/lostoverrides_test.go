package acceptance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestTheOverridesOutliveEveryOperatorsDisk(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 24000)
	h.create()
	h.run("backup", "shop")
	h.run("restore", "shop", "--latest", "--accept-data-loss", "--reason", "a mistaken delete")
	before := report[[]fleet.Override](t, h.user, "overrides")
	require.Len(t, before, 1)
	h.stop[h.operator]()
	h.rebuild()
	after := report[[]fleet.Override](t, h.user, "overrides")
	require.Len(t, after, 2)
	require.Equal(t, before[0], after[0])
}
