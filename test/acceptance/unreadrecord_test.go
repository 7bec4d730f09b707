package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// makeUnreadable leaves an object that is listed, and that not even root can open.
func makeUnreadable(t *testing.T, path string) {
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mknod(path, syscall.S_IFSOCK|0o600, 0))
}

func TestAnOldRecordThatCannotBeReadStopsNoListingPlanOrRestore(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, storedIn(store, 5))
	for _, key := range []string{"first", "second"} {
		u.put(u.etcd(), key)
		u.run("backup", "shop")
	}
	last := u.put(u.etcd(), "third")
	u.awaitArchived(last)
	old := u.snapshotRecords(store)[0]
	makeUnreadable(t, old)

	require.Contains(t, u.run("backups", "shop"), filepath.Base(old))
	u.loseEveryVolume()
	u.eventually(func(t *assert.CollectT) {
		plan := report[weighedPlan](t, u, "plan", "shop")
		require.Equal(t, last, max(plan.ArchivedRevision, int64(plan.Block.GuaranteedRevision)))
	})
	u.run("restore", "shop", "--to-revision", fmt.Sprint(last), "--accept-data-loss", "--confirm-stopped", "--reason", "the volumes are gone")
	got, _ := u.contentsNow("shop")
	require.Equal(t, map[string]string{"first": "value", "second": "value", "third": "value"}, got)
}

func TestAnOverrideGoesOnFromTheBackupBeforeANewestThatCannotBeRead(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, storedIn(store, 5))
	for _, key := range []string{"first", "second"} {
		u.put(u.etcd(), key)
		u.run("backup", "shop")
	}
	records := u.snapshotRecords(store)
	makeUnreadable(t, records[len(records)-1])
	u.loseEveryVolume()
	u.eventually(func(t *assert.CollectT) {
		require.NotNil(t, report[weighedPlan](t, u, "plan", "shop").Block.Backup)
	})
	u.overrideShop()
	got, _ := u.contents("shop")
	require.Contains(t, got, "first")
}

func TestADeletedClustersUnreadableRecordLeavesItsNameFree(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 22000)
	h.create()
	last := h.put(h.members(), "old")
	h.run("delete", "shop", "--destroy-data")
	h.awaitNone()
	h.stop[h.operator]()
	makeUnreadable(t, h.snapshotRecords(h.store)[0])

	h.rebuild()
	h.awaitNone()
	h.create()
	require.Greater(t, h.put(h.members(), "new"), last+1e9, "a client of the deleted one must list again")
}
