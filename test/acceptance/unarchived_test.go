package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
)

// writesWhileTheStoreIsAway returns a fleet whose cluster shop has writes up to a revision that the store lacks.
func writesWhileTheStoreIsAway(t *testing.T, store string) (u user, revision int64, bringBack func()) {
	u = up(t, fmt.Sprintf("topology: {zones: 3, machinesPerRack: 2}\nrebalance: false\nbackups: {url: 'file://%s', every: 720h}\nclusters: [{name: shop, mirror: none}]\n", store))
	shop := u.client("shop")
	u.run("backup", "shop")
	mark := filepath.Join(store, "requorum-store.txt")
	require.NoError(t, os.Remove(mark))
	for i := range 20 {
		u.eventually(func(c *assert.CollectT) {
			reply, err := shop.Put(t.Context(), fmt.Sprint("key", i), "value")
			require.NoError(c, err)
			revision = reply.Header.Revision
		})
	}
	return u, revision, func() { require.NoError(t, os.WriteFile(mark, nil, 0o600)) }
}

func (u user) awaitUnbrokenArchive(through int64) {
	u.eventually(func(c *assert.CollectT) {
		eras := report[struct{ Eras []fleet.Era }](c, u, "backups", "shop").Eras
		require.Len(c, eras, 1)
		require.GreaterOrEqual(c, int64(eras[0].To.Revision), through)
	})
}

func TestTheArchiveHasNoGapThoughEveryMemberWasReplacedWhileTheStoreWasAway(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u, revision, bringBack := writesWhileTheStoreIsAway(t, store)
	want, _ := u.contents("shop")
	shop := u.client("shop")
	for range 18 { // a smaller cluster sends each new member its whole log
		u.eventually(func(c *assert.CollectT) {
			_, err := shop.Put(t.Context(), "ballast", strings.Repeat("v", 1<<20))
			require.NoError(c, err)
		})
	}
	for _, old := range report[access.Explanation](t, u, "explain", "shop").Record.Members {
		u.run("drain", string(old.Machine))
		u.eventually(func(c *assert.CollectT) {
			record := report[access.Explanation](c, u, "explain", "shop").Record
			require.True(c, record.Member(old.Volume) == nil && record.Settled() && record.IsVerified())
		})
	}
	bringBack()
	u.run("restore", "shop", "--to-revision", fmt.Sprint(revision), "--as", "then") // it waits for the operators to fill the gap
	u.awaitUnbrokenArchive(revision)
	u.eventually(func(c *assert.CollectT) {
		require.Empty(c, report[access.Explanation](c, u, "explain", "shop").Record.Retired)
	})
	got, _ := u.contentsNow("then")
	require.Equal(t, want, got)

	// No copy has the first entries any more, so only a snapshot closes this gap.
	for _, lost := range []string{"shop", "~log/shop"} {
		require.NoError(t, os.Rename(filepath.Join(store, lost), filepath.Join(t.TempDir(), "lost")))
	}
	u.eventually(func(c *assert.CollectT) {
		require.GreaterOrEqual(c, report[struct{ NewestRevision int64 }](c, u, "backups", "shop").NewestRevision, revision)
	})
}

func TestADisputedClustersLastWritesAreArchived(t *testing.T) {
	t.Parallel()
	u, revision, bringBack := writesWhileTheStoreIsAway(t, t.TempDir())
	alarms := pb.NewMaintenanceClient(u.client("shop").ActiveConnection())
	u.eventually(func(c *assert.CollectT) {
		_, _ = alarms.Alarm(t.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT}) // the gate may shut before the reply
		require.NotEmpty(c, report[access.Explanation](c, u, "explain", "shop").Record.Dispute)
	})
	bringBack()
	u.awaitUnbrokenArchive(revision)
}
