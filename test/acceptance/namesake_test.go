package acceptance

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func (u user) put(etcd *clientv3.Client, key string) (revision int64) {
	u.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(u.t.Context(), 5*time.Second)
		defer cancel()
		reply, err := etcd.Put(ctx, key, "value")
		require.NoError(t, err)
		revision = reply.Header.Revision
	})
	return revision
}

func TestADeletionLeavesItsBackupsAndANamesakeNeverGoesBack(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, shopFleet+fmt.Sprintf("backups: {url: %q, every: 720h, keep: 2}\n", "file://"+store))
	type deletion struct {
		UID        string
		LastBackup *fleet.Backup
		Backups    []fleet.Backup
	}
	remove := func(flags ...string) deletion {
		d := report[deletion](t, u, append([]string{"delete", "shop", "--destroy-data"}, flags...)...)
		u.eventually(func(t *assert.CollectT) { require.Empty(t, report[[]message.Summary](t, u, "list")) })
		return d
	}
	requireMovedPast := func(seen int64) int64 {
		etcd := u.etcd()
		revision := u.put(etcd, "new")
		require.Greater(t, revision, seen)
		event := <-etcd.Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(seen+1))
		require.ErrorIs(t, event.Err(), rpctypes.ErrCompacted, "a watcher of the old cluster must list again")
		return revision
	}

	etcd := u.etcd()
	u.put(etcd, "good")
	good := report[fleet.Backup](t, u, "backup", "shop")
	u.put(etcd, "mistake")
	u.run("backup", "shop")
	seen := u.put(etcd, "last")

	require.NoError(t, os.Rename(store, store+".away"))
	require.NoError(t, os.WriteFile(store, nil, 0o600))
	out, err := u.try("delete", "shop", "--destroy-data")
	require.Error(t, err, "the store is down")
	require.Contains(t, out, "--no-backup")
	require.NoError(t, os.Remove(store))
	require.NoError(t, os.Rename(store+".away", store))

	first := remove()
	require.EqualValues(t, seen, first.LastBackup.Revision)
	require.Len(t, first.Backups, 3, "none made way for the last one")
	u.run("import", "shop", filepath.Join(store, good.Key))
	seen = requireMovedPast(seen)
	keys, err := u.etcd().Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(t, err)
	require.EqualValues(t, 2, keys.Count)
	u.run("audit")

	live := report[fleet.Backup](t, u, "backup", "shop")
	_, err = u.try("erase", "shop", "--uid", filepath.Base(filepath.Dir(live.Key)), "--destroy-data")
	require.Error(t, err, "it exists")
	_, err = u.try("erase", "shop", "--uid", "..", "--destroy-data")
	require.Error(t, err)

	second := remove("--no-backup")
	require.Nil(t, second.LastBackup)
	u.run("erase", "shop", "--uid", first.UID, "--destroy-data")
	u.run("erase", "shop", "--uid", second.UID, "--destroy-data")
	left, err := filepath.Glob(filepath.Join(store, "shop", "*", "*"))
	require.NoError(t, err)
	require.Empty(t, left)

	u.run("apply", "-f", u.file(shopFleet))
	u.await(message.Healthy, 1)
	requireMovedPast(seen)
}
