package acceptance

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// shownPlan is the part of `requorum plan` that these tests read.
type shownPlan struct {
	ID, Verdict         string
	NeedsConfirmStopped bool
	Leases              struct {
		fleet.TenantLeases
		Unlisted string
	}
}

func (u user) blockedPlan() (plan shownPlan) {
	u.eventually(func(t *assert.CollectT) {
		plan = report[shownPlan](t, u, "plan", "shop")
		require.Equal(t, "blocked", plan.Verdict)
	})
	return plan
}

// The holder's last renewal is answered just before the zone is lost, and the override itself waits only 2.2 s.
func TestAnOverrideRevokesALockAndOpensOnlyWhenItsHolderHasLostIt(t *testing.T) {
	t.Parallel()
	const lockLife = 20 * time.Second
	u := up(t, "lease: 2s\nclocks: may-stop\nmirror: none\nrebalance: false\nclusters: [{name: shop, layout: [z0, z0, z1]}]")
	etcd, ctx := u.etcd(), t.Context()
	hold := func(key string, ttl time.Duration) (id clientv3.LeaseID) {
		u.eventually(func(t *assert.CollectT) {
			lease, err := etcd.Grant(ctx, int64(ttl/time.Second))
			require.NoError(t, err)
			_, err = etcd.Put(ctx, key, "mine", clientv3.WithLease(lease.ID))
			require.NoError(t, err)
			id = lease.ID
		})
		return id
	}
	hold("secret/session", time.Hour)
	lock := hold("lock", lockLife)
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "verify") }) // so the survivor has both
	renewed := time.Now()
	_, err := etcd.KeepAliveOnce(ctx, lock)
	require.NoError(t, err)
	u.run("sim", "kill", "z0", "--volumes", "unreachable")

	plan := u.blockedPlan()
	require.True(t, plan.NeedsConfirmStopped)
	require.EqualValues(t, lockLife/time.Second, plan.Leases.LongestRevoked)
	text := u.run("plan", "shop")
	for _, want := range []string{`"secret/session"`, "--confirm-stopped", "Locks taken in lost writes are unknown"} {
		require.Contains(t, text, want)
	}
	viewer := user{t, u.binary, t.TempDir()}
	u.run("credentials", "val", "--role", "viewer", "--out", viewer.dir)
	require.NotContains(t, viewer.run("plan", "shop")+viewer.run("plan", "shop", "-o", "json")+viewer.run("plan", "--blocked"), "secret")

	override := []string{"override", "shop", "--plan", plan.ID, "--accept-data-loss", "--reason", "z0 burned down"}
	out, err := u.try(override...)
	require.ErrorContains(t, err, "exit status 3")
	require.Contains(t, out, "--confirm-stopped")
	u.run(append(override, "--confirm-stopped")...)

	var left *clientv3.GetResponse
	u.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		left, err = etcd.Get(ctx, "", clientv3.WithPrefix())
		require.NoError(t, err)
	})
	require.Greater(t, time.Since(renewed), lockLife, "another client could have taken the lock while its holder still had it")
	require.Len(t, left.Kvs, 1)
	require.Equal(t, "secret/session", string(left.Kvs[0].Key))
	u.await(message.Healthy, 2)
	u.run("verify")
	u.run("audit")
	require.Equal(t, fleet.CarriedOut, report[[]fleet.Override](t, u, "overrides")[0].Outcome)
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

	u.run("sim", "kill", "z0", "--volumes", "unreachable")
	u.run("resume", "shop")
	u.await(message.Blocked, 1)
	u.run("sim", "revive", "z0")
	u.await(message.Healthy, 2)
	require.Equal(t, "yes", strings.TrimSpace(must(t, etcdctl("get", "later", "--print-value-only"))))
}

func (u user) mustRun(t *assert.CollectT, args ...string) {
	out, err := u.try(args...)
	require.NoError(t, err, out)
}
