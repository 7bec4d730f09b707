package acceptance

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
)

// hold puts a key under a new lease, and returns the revision of that.
func (u user) hold(etcd *clientv3.Client, key string, ttl time.Duration) (id clientv3.LeaseID, revision int64) {
	u.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(u.t.Context(), 5*time.Second)
		defer cancel()
		lease, err := etcd.Grant(ctx, int64(ttl/time.Second))
		require.NoError(t, err)
		reply, err := etcd.Put(ctx, key, "mine", clientv3.WithLease(lease.ID))
		require.NoError(t, err)
		id, revision = lease.ID, reply.Header.Revision
	})
	return id, revision
}

func (u user) release(etcd *clientv3.Client, key string, id clientv3.LeaseID) {
	u.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(u.t.Context(), 5*time.Second)
		defer cancel()
		_, _ = etcd.Revoke(ctx, id) // an earlier try may have done it
		found, err := etcd.Get(ctx, key)
		require.NoError(t, err)
		require.Zero(t, found.Count)
	})
}

// grantOnce asks for a lease, and does not try again.
func (u user) grantOnce(etcd *clientv3.Client, ttl time.Duration) error {
	ctx, cancel := context.WithTimeout(u.t.Context(), 10*time.Second)
	defer cancel()
	_, err := pb.NewLeaseClient(etcd.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(ttl / time.Second)})
	return err
}

// refusesLeases waits until the cluster serves, and checks that its wait for old leases has at least that long to go.
func (u user) refusesLeases(etcd *clientv3.Client, left time.Duration) {
	u.put(etcd, "plain")
	u.eventually(func(t *assert.CollectT) {
		require.ErrorContains(t, u.grantOnce(etcd, time.Minute), "until every earlier lease has ended")
		require.Greater(t, report[access.Explanation](t, u, "explain", "shop").LeaseWait, left)
	})
}

// No copy shows the second lock, nor the first one's release, nor the key's move off its lease. The override itself waits only 2.2 s.
func TestAnOverrideWaitsForLeasesThatNoCopyShows(t *testing.T) {
	t.Parallel()
	u := up(t, "lease: 2s\nmirror: none\nrebalance: false\nclusters: [{name: shop, layout: [z0, z0, z1]}]")
	etcd := u.etcd()
	released, _ := u.hold(etcd, "moved", 10*time.Minute)
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "verify") }) // so the survivor has it
	u.run("sim", "pause", "z1")
	u.put(etcd, "moved")
	u.release(etcd, "no such key", released)
	u.hold(etcd, "lock", 3660*time.Second)
	u.run("sim", "kill", "z0", "--volumes", "lose")
	u.run("sim", "kill", "z1")
	u.run("sim", "revive", "z1")

	plan := u.blockedPlan()
	require.EqualValues(t, 4026, plan.Leases.Wait)
	require.Contains(t, u.run("plan", "shop"), "refused for 1h7m6s")
	u.eventually(func(t *assert.CollectT) {
		u.mustRun(t, "override", "shop", "--plan", u.blockedPlan().ID, "--accept-data-loss", "--confirm-stopped", "--reason", "z0 burned down")
	})
	u.refusesLeases(etcd, time.Hour)
	left, _ := u.contents("shop")
	require.Contains(t, left, "moved", "no key goes before its lease has run out")
	require.NotContains(t, left, "lock")
	u.run("audit")
}

func TestARestoreEndsALongLeaseThatWasReleased(t *testing.T) {
	t.Parallel()
	const shortened = 5 * time.Second
	u := up(t, "rebalance: false\nclusters: [{name: shop}]")
	etcd := u.etcd()
	lease, point := u.hold(etcd, "key", time.Hour)
	u.release(etcd, "key", lease)
	began := time.Now()
	out := u.run("restore", "shop", "--to-revision", fmt.Sprint(point), "--accept-data-loss", "--reason", "a mistake", "--revoke-leases", shortened.String())
	require.Contains(t, out, "may then have two holders")
	u.eventually(func(t *assert.CollectT) { require.NoError(t, u.grantOnce(etcd, time.Hour)) })
	require.Greater(t, time.Since(began), shortened)
	left, _ := u.contentsNow("shop")
	require.Empty(t, left)
	require.True(t, report[[]fleet.Override](t, u, "overrides")[0].ShortensWait)
}

func TestOnlyALongerLeaseThanAnyBeforeNeedsTheLedger(t *testing.T) {
	t.Parallel()
	u := up(t, "rebalance: false\nclusters: [{name: shop}]")
	etcd := u.etcd()
	u.hold(etcd, "key", 3590*time.Second)
	for _, operator := range []string{"op0", "op1", "op2"} {
		u.run("sim", "kill", operator)
	}
	u.hold(etcd, "short", time.Minute)
	u.hold(etcd, "as long", time.Hour)
	require.ErrorContains(t, u.grantOnce(etcd, 2*time.Hour), "must first be put on record")
}

func TestARestoreKeepsAShortLeasesKeysIfItIsToldTo(t *testing.T) {
	t.Parallel()
	u := up(t, "rebalance: false\nclusters: [{name: shop}]")
	_, point := u.hold(u.etcd(), "key", time.Minute)
	out := u.run("restore", "shop", "--to-revision", fmt.Sprint(point), "--accept-data-loss", "--reason", "a mistake", "--revoke-leases", "0s")
	require.Contains(t, out, "ends no lease")
	left, _ := u.contentsNow("shop")
	require.Equal(t, map[string]string{"key": "mine"}, left)
}
