package acceptance

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
)

func TestAPauseOfTheFleetHidesNeitherItselfNorABlockedCluster(t *testing.T) {
	t.Parallel()
	u := up(t, unmirroredShop)
	u.run("pause", "shop", "--for", "1ms", "--reason", "an earlier job")
	u.run("pause", "--fleet", "--reason", "firmware")
	u.eventually(func(t *assert.CollectT) {
		require.Contains(t, report[struct{ Conclusion string }](t, u, "plan", "shop").Conclusion, "firmware")
	})

	u.run("sim", "kill", "z0", "--volumes", "unreachable")
	u.await(message.Blocked, 1)
	u.eventually(func(t *assert.CollectT) { require.Len(t, report[[]shownPlan](t, u, "plan", "--blocked"), 1) })
	u.run("sim", "revive", "z0")
	u.await(message.Recovering, 1)
	require.Contains(t, u.run("delete", "shop", "--destroy-data", "--no-backup"), "resume --fleet")
}
