package acceptance

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// shownPlan is the part of `requorum plan` that these tests read.
type shownPlan struct {
	ID, Verdict         string
	NeedsConfirmStopped bool
	Leases              struct {
		Bound, Wait       int64
		NeedsRevokeLeases bool
	}
}

func (u user) blockedPlan() (plan shownPlan) {
	u.eventually(func(t *assert.CollectT) {
		plan = report[shownPlan](t, u, "plan", "shop")
		require.Equal(t, "blocked", plan.Verdict)
	})
	return plan
}

func TestAnOverrideLapsesWhenItsPausedClusterServesAgain(t *testing.T) {
	t.Parallel()
	u := up(t, unmirroredShop)
	etcdctl := u.etcdctl()
	u.run("pause", "shop", "--reason", "waiting for z0")
	u.run("sim", "pause", "z0", "--volumes", "unreachable")
	u.eventually(func(t *assert.CollectT) {
		u.mustRun(t, "override", "shop", "--plan", report[shownPlan](t, u, "plan", "shop").ID, "--accept-data-loss", "--reason", "z0 seems gone")
	})
	require.Equal(t, fleet.Pending, report[[]fleet.Override](t, u, "overrides")[0].Outcome)

	u.run("sim", "resume", "z0")
	u.eventually(func(t *assert.CollectT) {
		require.Equal(t, fleet.Lapsed, report[[]fleet.Override](t, u, "overrides")[0].Outcome)
		require.NoError(t, etcdctl("put", "later", "yes").Run())
	})
	require.Regexp(t, `lapsed +nothing`, u.run("overrides"))
	u.await(message.Healthy, 1)

	u.run("sim", "kill", "z0", "--volumes", "unreachable")
	u.run("resume", "shop")
	u.await(message.Blocked, 1)
	u.run("sim", "revive", "z0")
	u.await(message.Healthy, 1)
	require.Equal(t, fleet.Lapsed, report[[]fleet.Override](t, u, "overrides")[0].Outcome)
	require.Equal(t, "yes", strings.TrimSpace(must(t, etcdctl("get", "later", "--print-value-only"))))
}

func (u user) mustRun(t *assert.CollectT, args ...string) {
	out, err := u.try(args...)
	require.NoError(t, err, out)
}
