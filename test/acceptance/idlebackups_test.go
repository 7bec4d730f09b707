package acceptance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

func TestTheSnapshotsOfAnIdleClusterAreOneEra(t *testing.T) {
	t.Parallel()
	u := up(t, "backups: {every: 2s}\nclusters: [{name: shop}]")
	_, err := u.etcd().Put(t.Context(), "only", "write")
	require.NoError(t, err)
	idle := time.Now().Add(15 * time.Second) // the write is archived well before that
	u.eventually(func(t *assert.CollectT) {
		if !assert.True(t, time.Now().After(idle)) { // an earlier listing would archive the idle entries
			return
		}
		eras := report[struct{ Eras []fleet.Era }](t, u, "backups", "shop").Eras
		require.Len(t, eras, 1)
		require.True(t, eras[0].To.Time.After(idle))
	})
}

func TestAnIdleClustersArchiveReachesItsSnapshotsUnasked(t *testing.T) {
	t.Parallel()
	dir, ctx := t.TempDir(), t.Context()
	u := up(t, "backups: {url: 'file://"+dir+"', every: 2s}\nclusters: [{name: shop, retention: 1h}]")
	u.awaitArchived(u.put(u.etcd(), "only"))
	store, err := backup.Open(ctx, dir)
	require.NoError(t, err)
	defer store.Close()
	c := backup.Cluster{Name: "shop", UID: u.shopUID()}
	before, err := store.Segments(ctx, c)
	require.NoError(t, err)
	u.eventually(func(t *assert.CollectT) { // a few may come of elections and new mirrors
		now, err := store.Segments(ctx, c)
		require.NoError(t, err)
		require.Greater(t, len(now), len(before)+5)
	})
}
