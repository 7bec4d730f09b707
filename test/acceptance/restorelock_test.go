package acceptance

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestARestoreWaitsForTheHolderOfALockThatItGivesUp(t *testing.T) {
	t.Parallel()
	const lockLife = 20 * time.Second
	u := up(t, "clusters: [{name: shop}]")
	etcd, ctx := u.etcd(), t.Context()
	before, err := etcd.Put(ctx, "before", "the lock")
	require.NoError(t, err)
	granted := time.Now()
	lease, err := etcd.Grant(ctx, int64(lockLife/time.Second))
	require.NoError(t, err)
	_, err = etcd.Put(ctx, "lock", "mine", clientv3.WithLease(lease.ID))
	require.NoError(t, err)

	u.run("restore", "shop", "--to-revision", strconv.FormatInt(before.Header.Revision, 10), "--accept-data-loss", "--reason", "a mistake")
	u.refusesLeases(etcd, lockLife-time.Since(granted))
	left, _ := u.contentsNow("shop")
	require.NotContains(t, left, "lock")
	u.run("audit")
}
