package acceptance

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
)

// restoredAndWritten takes shop back in place, and writes on once its leases have ended.
func restoredAndWritten(t *testing.T, mirror fleet.MirrorPolicy) user {
	u := up(t, fmt.Sprintf("lease: 2s\nmirror: %s\ntopology: {machinesPerRack: 3}\nrebalance: false\nbackups: {url: 'file://%s', every: 720h}\nclusters: [{name: shop}]", mirror, t.TempDir()))
	etcd := u.etcd()
	u.put(etcd, "first")
	released, _ := u.hold(etcd, "released", time.Hour)
	_, point := u.hold(etcd, "lock", 3*time.Second)
	u.release(etcd, "released", released)
	u.put(etcd, "mistake")
	u.run("restore", "shop", "--to-revision", fmt.Sprint(point), "--accept-data-loss", "--reason", "a mistake", "--revoke-leases", "2s")
	u.put(etcd, "since")
	u.eventually(func(c *assert.CollectT) { require.NoError(c, u.grantOnce(etcd, time.Minute)) })
	u.eventually(func(c *assert.CollectT) { // a replay must decide this as the members did
		_, err := etcd.Txn(t.Context()).If(clientv3.Compare(clientv3.CreateRevision("lock"), "=", 0)).Then(clientv3.OpPut("lock", "theirs")).Commit()
		require.NoError(c, err)
	})
	return u
}

func (u user) loseEveryVolume() {
	u.run("pause", "shop", "--reason", "so that they are lost at once")
	for _, m := range report[access.Explanation](u.t, u, "explain", "shop").Record.Members {
		u.run("sim", "kill", string(m.Machine), "--volumes", "lose")
	}
	u.run("resume", "shop")
}

func TestARestoredClusterIsRebuiltFromItsMirrorsBeforeItsFirstBackup(t *testing.T) {
	t.Parallel()
	u := restoredAndWritten(t, fleet.MirrorAll)
	u.eventually(func(c *assert.CollectT) {
		shop := report[access.Explanation](c, u, "explain", "shop")
		require.Equal(c, message.Healthy, shop.Summary.State)
		require.Len(c, shop.Record.InForce(shop.Record.Generation), 3)
	})
	last := u.put(u.etcd(), "last")
	u.loseEveryVolume()
	u.await(message.Healthy, 3)
	got, revision := u.contents("shop")
	require.Equal(t, map[string]string{"first": "value", "since": "value", "lock": "theirs", "last": "value"}, got)
	require.Equal(t, last, revision)
	require.Zero(t, report[access.Explanation](t, u, "explain", "shop").LeaseWait, "the replay has ended the wait too")
	u.run("audit")
}

func TestARestoredClusterIsRestoredFromItsArchiveBeforeItsFirstBackup(t *testing.T) {
	t.Parallel()
	u := restoredAndWritten(t, fleet.MirrorNone)
	want, revision := u.contents("shop")
	u.run("restore", "shop", "--to-revision", "2", "--as", "other") // which brings the archive up to date
	u.loseEveryVolume()
	u.blockedPlan()
	u.eventually(func(c *assert.CollectT) { // on a slow machine, the first backup may have them already
		plan := report[struct{ GuaranteedRevision, ArchivedRevision int64 }](c, u, "plan", "shop")
		require.Equal(c, revision, max(plan.GuaranteedRevision, plan.ArchivedRevision))
	})
	u.run("restore", "shop", "--to-revision", fmt.Sprint(revision), "--accept-data-loss", "--confirm-stopped", "--reason", "the volumes are gone")
	got, _ := u.contentsNow("shop")
	require.Equal(t, want, got)
	u.run("audit")
}
