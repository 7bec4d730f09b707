package acceptance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/cli/review"
	"requorum/internal/core/message"
)

func TestAPauseOfTheFleetHidesNeitherItselfNorABlockedCluster(t *testing.T) {
	t.Parallel()
	began := time.Now()
	u := up(t, unmirroredShop)
	u.run("pause", "shop", "--for", "1ms", "--reason", "an earlier job")
	u.run("pause", "--fleet", "--reason", "firmware")
	u.eventually(func(t *assert.CollectT) {
		require.Contains(t, report[struct{ Conclusion string }](t, u, "plan", "shop").Conclusion, "firmware")
	})

	u.run("sim", "kill", "z0", "--volumes", "unreachable")
	u.await(message.Blocked, 1)
	u.eventually(func(t *assert.CollectT) { require.Len(t, report[[]shownPlan](t, u, "plan", "--blocked"), 1) })
	outages := report[[]review.Outage](t, u, "report")
	require.Len(t, outages, 1)
	require.WithinRange(t, outages[0].DownAt, began, time.Now())
	u.run("sim", "revive", "z0")
	u.await(message.Recovering, 1)
	require.Equal(t, outages, report[[]review.Outage](t, u, "report"), "it is still down, though no longer blocked")
	require.Contains(t, u.run("delete", "shop", "--destroy-data", "--no-backup"), "resume --fleet")
}
