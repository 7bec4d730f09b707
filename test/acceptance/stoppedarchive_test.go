package acceptance

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/wire/access"
)

// writeWithoutStore makes a write that every member knows to be committed, and keeps all out of the store.
// The result brings the store back, and returns once that write has been restored from it.
func (u user) writeWithoutStore(dir string) (awaitRestored func()) {
	etcd := u.etcd()
	u.awaitArchived(u.put(etcd, "first"))
	mark, away := filepath.Join(dir, "requorum-store.txt"), filepath.Join(u.t.TempDir(), "mark")
	require.NoError(u.t, os.Rename(mark, away))
	last, cluster := u.put(etcd, "last"), backup.Cluster{Name: "shop", UID: u.shopUID()}
	var past fleet.Index // each look commits an entry, so the goal is taken once
	u.eventually(func(t *assert.CollectT) {
		look := report[access.Explanation](t, u, "explain", "shop")
		require.GreaterOrEqual(t, int64(look.GuaranteedRevision), last)
		past, last = look.GuaranteedIndex, int64(look.GuaranteedRevision) // a put that timed out may have followed
	})
	u.eventually(func(t *assert.CollectT) {
		for _, line := range report[access.Explanation](t, u, "explain", "shop").Volumes {
			require.Greater(t, line.Last.Index, past+2)
		}
	})
	return func() {
		require.NoError(u.t, os.Rename(away, mark))
		store, err := backup.Open(u.t.Context(), dir)
		require.NoError(u.t, err)
		defer store.Close()
		u.eventually(func(t *assert.CollectT) {
			end, err := store.End(u.t.Context(), cluster)
			require.NoError(t, err)
			require.GreaterOrEqual(t, end.Index, past)
		})
		u.eventually(func(t *assert.CollectT) {
			out, _ := u.try("restore", "shop", "--latest", "--as", "copy", "--wait", "0")
			require.Contains(t, out, fmt.Sprint("revision ", last))
		})
	}
}

func (u user) killAtOnce(volumes string, members ...fleet.Member) {
	u.run("pause", "shop", "--reason", "so that none is replaced meanwhile")
	for _, m := range members {
		u.run("sim", "kill", string(m.Machine), "--volumes", volumes)
	}
	u.run("resume", "shop")
}

func TestADisputesLastWritesAreArchivedWithNoQuorum(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, siteOn(store)+"mirror: none\nworld: {volumes: local}\nclusters: [{name: shop}]")
	awaitRestored, etcd := u.writeWithoutStore(store), u.etcd()
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT, MemberID: 1}
	var record fleet.Cluster
	u.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(u.t.Context(), 5*time.Second)
		defer cancel()
		_, _ = pb.NewMaintenanceClient(etcd.ActiveConnection()).Alarm(ctx, alarm, grpc.WaitForReady(true)) // the gates may shut before it is answered
		record = report[access.Explanation](t, u, "explain", "shop").Record
		require.NotEmpty(t, record.Dispute)
	})
	u.killAtOnce("unreachable", record.Members[:2]...)
	u.eventually(func(t *assert.CollectT) {
		for _, line := range report[access.Explanation](t, u, "explain", "shop").Volumes {
			require.False(t, line.Leads)
		}
	})
	awaitRestored()
}

func TestTheLastWritesInALoneMirrorAreArchived(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, shopFleet+"backups: {url: 'file://"+store+"', every: 720h}\n")
	var lone fleet.Mirror
	u.eventually(func(t *assert.CollectT) {
		record := report[access.Explanation](t, u, "explain", "shop").Record
		inForce := record.InForce(record.Generation)
		require.Len(t, inForce, 1)
		lone = inForce[0]
	})
	awaitRestored := u.writeWithoutStore(store)
	u.killAtOnce("lose", report[access.Explanation](t, u, "explain", "shop").Record.Members...)
	u.await(message.Blocked, 1)
	record := report[access.Explanation](t, u, "explain", "shop").Record
	if now := record.Mirror(lone.ID); now == nil || now.State != fleet.InForce || slices.ContainsFunc(record.Members, func(m fleet.Member) bool { return m.Machine == lone.Keeper }) {
		t.Skip("no one mirror has both the store's last entry and the last write, as after a stall that replaced it")
	}
	awaitRestored()
}

func TestAnUnprovedClustersLastWritesAreArchived(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, siteOn(store)+"mirror: none\nworld: {volumes: local}\nclusters: [{name: shop}]")
	awaitRestored, members := u.writeWithoutStore(store), report[access.Explanation](t, u, "explain", "shop").Record.Members
	u.run("sim", "kill", "op0")
	require.NoError(t, os.RemoveAll(filepath.Join(u.dir, "operators", "op0", "ledger.held"))) // or it would take the ledger over
	u.run("sim", "kill", "op1", "--volumes", "lose")
	u.run("sim", "kill", "op2", "--volumes", "lose")
	for _, m := range members[:2] {
		u.run("sim", "kill", string(m.Machine), "--volumes", "unreachable")
	}
	for _, operator := range []string{"op0", "op1", "op2"} {
		u.run("sim", "revive", operator)
	}
	u.eventually(func(t *assert.CollectT) {
		u.mustRun(t, "ledger", "rebuild", "--accept-data-loss", "--reason", "its disks died")
	})
	u.eventually(func(t *assert.CollectT) {
		require.NotNil(t, report[access.Explanation](t, u, "explain", "shop").Record.Unproved)
	})
	awaitRestored()
	require.NotNil(t, report[access.Explanation](t, u, "explain", "shop").Record.Unproved)
}
